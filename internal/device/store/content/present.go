package content

import (
	"slices"

	"vouch/internal/device/store/record"
	"vouch/internal/wire"
)

// Page sums find damage in a block that is there. They do not show that it is there, since a gap can have the same sums.

// found is what was last seen at a position in a body.
type found struct {
	hash      wire.Hash
	evictions uint64
	showsGaps bool
}

// isWhole reports whether the body should have every block, and this one in its place.
func (v *Version) isWhole(block int) bool {
	v.body.mu.RLock()
	defer v.body.mu.RUnlock()
	return !v.body.partial.Load() && hasBlock(v.body.current, block, v.content.BlockHash(block))
}

// presence reports whether a block has been found in the body since it has had so many evictions, and whether its sums would show a gap.
func (v *Version) presence(block int, evictions uint64) (isPresent, showsGaps bool) {
	value, _ := v.body.present.Load(block)
	noted, _ := value.(found)
	isPresent = noted.hash == v.content.BlockHash(block) && noted.evictions == evictions
	return isPresent, isPresent && noted.showsGaps
}

// notePresent records a block that was hashed or written. evictions is from before that.
func (v *Version) notePresent(block int, data []byte, evictions uint64) {
	v.body.present.Store(block, found{v.content.BlockHash(block), evictions, !anyPage(data, sumsAsGap)})
}

func anyPage(data []byte, is func(page []byte) bool) bool {
	for page := range slices.Chunk(data, pageSize) {
		if is(page) {
			return true
		}
	}
	return false
}

// sumsAsGap reports a page whose loss its sum would not show.
func sumsAsGap(page []byte) bool {
	return record.Sum(page) == record.Sum(zeroPage[:len(page)]) && !isZero(page)
}
