package wire

import "bytes"

// Cursor returns the position just after the revision. It shares no memory with it.
func (r *Revision) Cursor() *Cursor {
	return &Cursor{Seq: r.Seq, Revision: bytes.Clone(r.Id), TimeNs: r.TimeNs}
}

// Matches reports whether two cursors are one position of one history. Nil is the start of the log.
func (c *Cursor) Matches(other *Cursor) bool {
	ours, theirs := c.GetTimeNs(), other.GetTimeNs()
	return c.GetSeq() == other.GetSeq() && bytes.Equal(c.GetRevision(), other.GetRevision()) && (ours == theirs || ours == 0 || theirs == 0)
}
