// Package splice describes a block by the blocks that its receiver has, so that only its new bytes travel.
// Nothing here is trusted: whoever joins a splice checks the result against the block's hash.
package splice

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"vouch/internal/blockcodec"
	"vouch/internal/wire"
)

// These bound what one splice can cost its receiver.
const (
	MaxSources = 32
	// MaxBlocks is how many full blocks its sources may add up to.
	MaxBlocks    = 8
	maxStretches = 4096
	readsAtOnce  = 4
)

// ErrMalformed marks a splice that makes no block.
var ErrMalformed = errors.New("malformed splice")

// Check reads no source.
func Check(s *wire.Splice) error {
	if len(s.Sources) > MaxSources || len(s.Stretches) > maxStretches {
		return fmt.Errorf("%w: over %d sources or %d stretches", ErrMalformed, MaxSources, maxStretches)
	}
	for _, source := range s.Sources {
		if len(source.GetHash()) != wire.HashSize {
			return fmt.Errorf("%w: a hash must be %d bytes", ErrMalformed, wire.HashSize)
		}
	}
	for _, stretch := range s.Stretches {
		if int(stretch.Source) > len(s.Sources) {
			return fmt.Errorf("%w: it has no source %d", ErrMalformed, stretch.Source)
		}
	}
	if length := Length(s); length == 0 || length > wire.BlockSize {
		return fmt.Errorf("%w: no block has %d bytes", ErrMalformed, length)
	}
	return nil
}

// Length is that of the block which a splice makes.
func Length(s *wire.Splice) (length int) {
	for _, stretch := range s.GetStretches() {
		length += int(stretch.Length)
	}
	return length
}

// Patched returns the source that has most of a splice's bytes in the places that they keep, or nil if none has any.
func Patched(s *wire.Splice) (source *wire.SpliceSource) {
	inPlace, most, at := map[uint32]int{}, 0, 0
	for _, stretch := range s.Stretches {
		if stretch.Source > 0 && int(stretch.Source) <= len(s.Sources) && int(stretch.Offset) == at {
			if inPlace[stretch.Source] += int(stretch.Length); inPlace[stretch.Source] > most {
				source, most = s.Sources[stretch.Source-1], inPlace[stretch.Source]
			}
		}
		at += int(stretch.Length)
	}
	return source
}

// Join returns a splice's bytes, unchecked. It reads each source once, and several at a time.
func Join(s *wire.Splice, read func(*wire.SpliceSource) ([]byte, error)) ([]byte, error) {
	if err := Check(s); err != nil {
		return nil, err
	}
	fresh, err := blockcodec.Unwrap(&wire.Block{Hash: s.Hash, Data: s.Data, Compressed: s.Compressed})
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	block := make([]byte, Length(s))
	var reads errgroup.Group
	var total atomic.Int64
	reads.SetLimit(readsAtOnce)
	for i, source := range s.Sources {
		reads.Go(func() error {
			if total.Load() >= MaxBlocks*wire.BlockSize {
				return fmt.Errorf("%w: its sources are larger than %d blocks", ErrMalformed, MaxBlocks)
			}
			data, err := read(source)
			if total.Add(int64(len(data))); err != nil {
				return err
			}
			return fill(block, s.Stretches, uint32(i+1), data)
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	return block, fill(block, s.Stretches, 0, fresh)
}

func fill(block []byte, stretches []*wire.Stretch, source uint32, data []byte) error {
	for _, s := range stretches {
		if s.Source == source {
			if int(s.Offset)+int(s.Length) > len(data) {
				return fmt.Errorf("%w: a stretch passes the end of its source", ErrMalformed)
			}
			copy(block, data[s.Offset:][:s.Length])
		}
		block = block[s.Length:]
	}
	return nil
}

// FromFolder returns the splice that copies a whole block from another folder.
func FromFolder(folder uint64, hash wire.Hash, length int) *wire.Splice {
	return &wire.Splice{
		Hash:      hash[:],
		Sources:   []*wire.SpliceSource{{Hash: hash[:], Folder: folder}},
		Stretches: []*wire.Stretch{{Source: 1, Length: uint32(length)}},
	}
}

// FromPatch returns the splice that makes a block, whose bytes are given, as a patch does. It is nil if there is no patch, or it has too many ranges.
func FromPatch(hash wire.Hash, patch *wire.Patch, block []byte) *wire.Splice {
	if patch == nil || 2*len(patch.Ranges) >= maxStretches {
		return nil
	}
	s, at := &wire.Splice{Hash: hash[:], Sources: []*wire.SpliceSource{{Hash: patch.Base}}}, uint32(0)
	var fresh []byte
	for _, r := range append(slices.Clip(patch.Ranges), &wire.Range{Offset: uint32(len(block))}) {
		if r.Offset > at {
			s.Stretches = append(s.Stretches, &wire.Stretch{Source: 1, Offset: at, Length: r.Offset - at})
		}
		if at = r.Offset + r.Length; r.Length > 0 {
			s.Stretches = append(s.Stretches, &wire.Stretch{Offset: uint32(len(fresh)), Length: r.Length})
			fresh = append(fresh, block[r.Offset:at]...)
		}
	}
	packed := blockcodec.Encode(hash, fresh)
	s.Data, s.Compressed = packed.Data, packed.Compressed
	return s
}
