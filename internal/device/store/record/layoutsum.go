package record

import "encoding/binary"

// A layout's sum is the XOR of one for its lengths and one for each block. So a change
// can update it from the blocks that it touches, and an earlier flip stays visible.

// Sum is the checksum of all that decides what a layout reads as.
func (l *Layout) Sum() uint32 {
	sum := l.lengthsSum()
	for block := range l.Blocks {
		sum ^= l.blockSum(block)
	}
	return sum
}

// SumOf is the part of Sum that comes from the lengths and the blocks from first to last.
func (l *Layout) SumOf(first, last int64) uint32 {
	sum := l.lengthsSum()
	for block := first; block <= last; block++ {
		sum ^= l.blockSum(block)
	}
	return sum
}

// BlocksTouched returns a range that holds every block which a change would alter.
func (l *Layout) BlocksTouched(c *Change) (first, last int64) {
	page := c.Offset / PageSize
	end := page + c.Holes + int64(len(c.Pages)/SlotSize)
	if c.Size < l.Size {
		end = max(end, PageCount(l.Size))
	}
	return page / PagesPerBlock, end / PagesPerBlock
}

func (l *Layout) lengthsSum() uint32 {
	var lengths [16]byte
	binary.LittleEndian.PutUint64(lengths[:], uint64(l.Size))
	binary.LittleEndian.PutUint64(lengths[8:], uint64(l.Inherited))
	return Sum(lengths[:])
}

func (l *Layout) blockSum(block int64) uint32 {
	slots := l.Blocks[block]
	if len(slots) == 0 {
		return 0
	}
	return ExtendSum(uint32(block), slots)
}
