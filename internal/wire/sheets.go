package wire

import (
	"bytes"
	"hash/maphash"
	"runtime"
	"slices"
	"sync"
	"weak"
)

// A device may hold thousands of unsent revisions of one huge file. So it folds their hashes into sheets,
// and keeps equal sheets once. Nothing folded is ever stored or sent.

// SheetBytes is the length of every sheet but a file's last.
const SheetBytes = 128 * HashSize

// Sheets finds those that are in memory already. Each has copies of its own, so a flipped bit harms only one.
type Sheets struct{ known sync.Map }

var sheetSeed = maphash.MakeSeed()

func (s *Sheets) share(sheet []byte) []byte {
	if len(sheet) < SheetBytes {
		return bytes.Clone(sheet) // Or it would keep the whole list.
	}
	key := maphash.Bytes(sheetSeed, sheet)
	if found, ok := s.known.Load(key); ok {
		if same := found.(weak.Pointer[[SheetBytes]byte]).Value(); same != nil && bytes.Equal(same[:], sheet) {
			return same[:]
		}
	}
	kept := new([SheetBytes]byte(sheet))
	pointer := weak.Make(kept)
	s.known.Store(key, pointer)
	runtime.AddCleanup(kept, func(key uint64) { s.known.CompareAndDelete(key, pointer) }, key)
	return kept[:]
}

// Fold returns the same content in sheets, if it has several blocks.
func (s *Sheets) Fold(c *Content) *Content {
	if len(c.GetHashes()) <= HashSize {
		return c
	}
	folded := &Content{Size: c.Size, Sheets: make([][]byte, 0, len(c.Hashes)/SheetBytes+1)}
	for sheet := range slices.Chunk(c.Hashes, SheetBytes) {
		folded.Sheets = append(folded.Sheets, s.share(sheet))
	}
	return folded
}

// IsFolded reports whether the hashes are in sheets.
func (c *Content) IsFolded() bool {
	return c.GetSize() > BlockSize && len(c.Hashes) == 0 && len(c.Sheets) > 0
}

// Unfolded returns the content as it is stored and sent.
func (c *Content) Unfolded() *Content {
	if !c.IsFolded() {
		return c
	}
	return &Content{Size: c.Size, Hashes: slices.Concat(c.Sheets...)}
}

// HashesFrom returns the hash of a block, and the rest of its sheet, whether or not the content is folded.
func (c *Content) HashesFrom(block int) []byte {
	at := block * HashSize
	if c.IsFolded() {
		return c.Sheets[at/SheetBytes][at%SheetBytes:]
	}
	return c.Hashes[at:min(len(c.Hashes), at-at%SheetBytes+SheetBytes)]
}

// SameHashes compares two contents, either of which may be folded.
func SameHashes(a, b *Content) bool {
	if !a.IsFolded() && !b.IsFolded() {
		return bytes.Equal(a.GetHashes(), b.GetHashes())
	}
	return slices.EqualFunc(a.inSheets(), b.inSheets(), bytes.Equal)
}

func (c *Content) inSheets() [][]byte {
	if c.IsFolded() {
		return c.Sheets
	}
	return slices.Collect(slices.Chunk(c.GetHashes(), SheetBytes))
}
