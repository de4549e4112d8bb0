package content

import "vouch/internal/wire"

// Page sums find damage in a block that is there. They do not show that it is there, since a gap can have the same sums.

// placed is a block at its position in a body.
type placed struct {
	block int
	hash  wire.Hash
}

// isPresent reports whether a block is known to be in the body, as long as that has had so many evictions.
func (v *Version) isPresent(block int, evictions uint64) bool {
	b, hash := v.body, v.content.BlockHash(block)
	b.mu.RLock()
	defer b.mu.RUnlock()
	if !b.partial.Load() && !b.hollow && hasBlock(b.current, block, hash) {
		return true
	}
	noted, _ := b.present.Load(placed{block, hash})
	return noted == evictions
}

// notePresent records a block that was hashed or written. evictions is from before that.
func (v *Version) notePresent(block int, evictions uint64) {
	v.body.present.Store(placed{block, v.content.BlockHash(block)}, evictions)
}
