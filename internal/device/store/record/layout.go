package record

import (
	"encoding/binary"
	"iter"
	"maps"
	"slices"
)

// Source says where a page's bytes are.
type Source byte

// A draft has two files, each addressed like the draft itself. A page that was
// synced on one side is rewritten on the other, so a power cut cannot tear it.
const (
	Base Source = iota
	Zero
	SideA
	SideB
)

// SlotSize is what a page takes in Layout.Blocks: its source, then its sum.
const SlotSize = 1 + sumSize

// AppendPage adds a page to Change.Pages.
func AppendPage(pages []byte, side Source, sum uint32) []byte {
	return binary.LittleEndian.AppendUint32(append(pages, byte(side)), sum)
}

// Page returns where a page is and, if on a side, its sum. A nil layout is all zero.
func (l *Layout) Page(page int64) (Source, uint32) {
	return l.pageIn(l.GetBlocks()[page/PagesPerBlock], page)
}

func (l *Layout) pageIn(slots []byte, page int64) (Source, uint32) {
	if at := int(page%PagesPerBlock) * SlotSize; at < len(slots) && Source(slots[at]) != Base {
		return Source(slots[at]), binary.LittleEndian.Uint32(slots[at+1:])
	}
	if page*PageSize < l.GetInherited() {
		return Base, 0
	}
	return Zero, 0
}

// Run is a range of bytes from one source.
type Run struct {
	Source      Source
	Offset, End int64
}

// Runs divides the bytes from offset, a page boundary, up to end. No run on a
// side crosses a block boundary.
func (l *Layout) Runs(offset, end int64) iter.Seq[Run] {
	return func(yield func(Run) bool) {
		run := Run{Offset: offset, End: offset}
		for run.End < end {
			page := run.End / PageSize
			slots := l.Blocks[page/PagesPerBlock]
			source, _ := l.pageIn(slots, page)
			if run.End > run.Offset && (source != run.Source || source >= SideA && page%PagesPerBlock == 0) {
				if !yield(run) {
					return
				}
				run.Offset = run.End
			}
			next := page + 1
			if int(page%PagesPerBlock)*SlotSize >= len(slots) { // The rest of the block is unwritten.
				next = (page/PagesPerBlock + 1) * PagesPerBlock
				if source == Base {
					next = min(next, PageCount(l.Inherited))
				}
			}
			run.Source, run.End = source, min(next*PageSize, end)
		}
		if run.End > run.Offset {
			yield(run)
		}
	}
}

// Match reports whether data, read from a side at a page boundary, is what was written.
func (l *Layout) Match(offset int64, data []byte) bool {
	for i := range int(PageCount(int64(len(data)))) {
		if _, sum := l.Page(offset/PageSize + int64(i)); sum != Sum(PageOf(data, i)) {
			return false
		}
	}
	return true
}

// Only returns a copy that describes one block and is unaffected by later changes.
func (l *Layout) Only(block int64) *Layout {
	return &Layout{Size: l.Size, Inherited: l.Inherited, Blocks: map[int64][]byte{block: slices.Clone(l.Blocks[block])}}
}

// share copies a layout without its slots, which are copied when next changed.
func (l *Layout) share() *Layout {
	return &Layout{Size: l.Size, Inherited: l.Inherited, Intact: l.Intact, Blocks: maps.Clone(l.Blocks)}
}

// change leaves alone any slots that it shares with synced.
func (l *Layout) change(c *Change, synced *Layout) {
	if c.Size < l.Size {
		l.cut(PageCount(c.Size))
	}
	l.Size, l.Inherited, l.Intact = c.Size, min(l.Inherited, c.Size), min(l.Intact, c.Offset)
	page := c.Offset / PageSize
	for end := page + c.Holes; page < end; page++ {
		if source, _ := l.Page(page); source != Zero {
			l.slot(page, synced)[0] = byte(Zero)
		}
	}
	for slot := range slices.Chunk(c.Pages, SlotSize) {
		copy(l.slot(page, synced), slot)
		page++
	}
}

func (l *Layout) cut(pages int64) {
	for block, slots := range l.Blocks {
		if keep := (pages - block*PagesPerBlock) * SlotSize; keep <= 0 {
			delete(l.Blocks, block)
		} else if keep < int64(len(slots)) {
			l.Blocks[block] = slots[:keep]
		}
	}
}

func (l *Layout) slot(page int64, synced *Layout) []byte {
	block, at := page/PagesPerBlock, int(page%PagesPerBlock)*SlotSize
	slots := l.Blocks[block]
	if shared := synced.GetBlocks()[block]; len(slots) > 0 && len(shared) > 0 && &slots[0] == &shared[0] {
		slots = slices.Clone(slots)
	}
	if missing := at + SlotSize - len(slots); missing > 0 {
		slots = append(slots, make([]byte, missing)...)
	}
	if l.Blocks == nil {
		l.Blocks = map[int64][]byte{}
	}
	l.Blocks[block] = slots
	return slots[at : at+SlotSize]
}

// SameBlock reports whether two layouts have the same pages written in a block.
func (l *Layout) SameBlock(other *Layout, block int64) bool {
	return slices.Equal(l.Blocks[block], other.GetBlocks()[block])
}
