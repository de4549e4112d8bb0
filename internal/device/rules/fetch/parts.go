package fetch

import (
	"context"
	"slices"
	"sync/atomic"

	"vouch/internal/device/rules/entry"
	"vouch/internal/splice"
	"vouch/internal/wire"
)

// Parts is servers that may give less than a whole block. After any failure, the whole one is asked for.
type Parts interface {
	Part(context.Context, *wire.PartRequest) (*wire.Part, error)
	Splice(context.Context, *wire.GetSpliceRequest) (*wire.Splice, error)
}

// drift is how far from where it is expected a block's bytes are looked for.
const drift = 64 << 10

// Shifted fetches the blocks of one revision as splices of the one before, in case bytes were inserted or removed. The zero value is ready.
type Shifted struct {
	shift  atomic.Int64 // How much later the last stretch that was found had been.
	misses splice.Misses
}

// Block returns bytes that match the hash, or nil. read returns a block of have.
func (s *Shifted) Block(ctx context.Context, servers Parts, folder uint64, have, want *wire.Content, hash wire.Hash, read func(wire.Hash) []byte) []byte {
	i := entry.IndexOfBlock(want, hash)
	if i < 0 || want.BlockLength(i) <= drift || !mayBeShifted(have, want, i) || !s.misses.Allows(i) {
		return nil
	}
	found, err := servers.Splice(ctx, &wire.GetSpliceRequest{Folder: folder, Hash: hash[:], Sources: wire.JoinHashes(s.sources(have, want, i))})
	var data []byte
	if err == nil {
		data, err = splice.Join(found, func(source *wire.SpliceSource) ([]byte, error) { return read(wire.Hash(source.Hash)), nil })
	}
	if !s.misses.Note(err == nil && wire.Sum(data) == hash) {
		return nil
	}
	at := int64(i) * wire.BlockSize
	for _, stretch := range found.Stretches {
		if stretch.Source != 0 {
			from := entry.IndexOfBlock(have, wire.Hash(found.Sources[stretch.Source-1].Hash))
			s.shift.Store(int64(from)*wire.BlockSize + int64(stretch.Offset) - at)
		}
		at += int64(stretch.Length)
	}
	return data
}

// mayBeShifted leaves out a revision of the same size, and what has been appended.
func mayBeShifted(have, want *wire.Content, block int) bool {
	if min(have.GetSize(), want.Size) <= wire.MaxInlineBlockBytes || have.Size == want.Size {
		return false
	}
	last := wire.BlockCount(have.Size) - 1
	return block <= last+1 || last > 0 && have.BlockHash(last-1) != want.BlockHash(last-1)
}

// sources tries the last shift, and the one that a single edit would have caused.
func (s *Shifted) sources(have, want *wire.Content, block int) (hashes []wire.Hash) {
	var blocks []int
	for _, shift := range []int64{s.shift.Load(), int64(have.Size) - int64(want.Size)} {
		start := int64(block)*wire.BlockSize + shift
		end := min(start+int64(want.BlockLength(block))+drift, int64(have.Size))
		for i := max(start-drift, 0) / wire.BlockSize; i*wire.BlockSize < end; i++ {
			blocks = append(blocks, int(i))
		}
	}
	slices.Sort(blocks)
	for _, i := range slices.Compact(blocks) {
		hashes = append(hashes, have.BlockHash(i))
	}
	return hashes
}
