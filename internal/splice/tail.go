package splice

import (
	"io"
	"sort"

	"vouch/internal/wire"
)

// Tail is the blocks at the end of an old file that a new one of another size also ends with.
// Finding it takes only their hashes, so it serves when the old bytes are gone.
type Tail struct {
	old         *wire.Content
	from, shift int64 // Where it begins in the old file, and how much later in the new.
}

// FindTail hashes a few blocks' worth of the new file, and takes those between them on trust.
func FindTail(old *wire.Content, file io.ReaderAt, size uint64) Tail {
	t, buffer := Tail{old: old, from: int64(old.Size), shift: int64(size) - int64(old.Size)}, make([]byte, wire.BlockSize)
	has := func(block int) bool {
		data, at := buffer[:old.BlockLength(block)], int64(block)*wire.BlockSize+t.shift
		n, _ := file.ReadAt(data, max(at, 0))
		return at >= 0 && wire.Sum(data[:n]) == old.BlockHash(block)
	}
	if last := wire.BlockCount(old.Size) - 1; has(last) {
		t.from = int64(sort.Search(last, has)) * wire.BlockSize
	}
	return t
}

// Splice returns nil unless some of a block of the new file is in the tail.
func (t Tail) Splice(index int, hash wire.Hash, data []byte) *wire.Splice {
	start := int64(index)*wire.BlockSize - t.shift
	at, end := max(start, t.from), start+int64(len(data))
	if t.old == nil || at >= end {
		return nil
	}
	s := &wire.Splice{Hash: hash[:], Data: data[:at-start], Stretches: []*wire.Stretch{{Length: uint32(at - start)}}}
	for at < end {
		source, length := t.old.BlockHash(int(at/wire.BlockSize)), min(end-at, wire.BlockSize-at%wire.BlockSize)
		s.Sources = append(s.Sources, &wire.SpliceSource{Hash: source[:]})
		s.Stretches = append(s.Stretches, &wire.Stretch{Source: uint32(len(s.Sources)), Offset: uint32(at % wire.BlockSize), Length: uint32(length)})
		at += length
	}
	return s
}
