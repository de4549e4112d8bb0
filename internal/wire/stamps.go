package wire

// MaxStampLead is how far ahead of its shard's epoch a block may be stamped.
const MaxStampLead = 63
