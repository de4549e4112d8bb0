// Package blockcodec turns a block's bytes into the form that travels, and
// back. Decoding always checks the hash, so nothing else needs to.
package blockcodec

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress"
	"github.com/klauspost/compress/zstd"

	"vouch/internal/spare"
	"vouch/internal/wire"
)

// ErrCorrupt marks a block that is malformed or does not match its hash.
var ErrCorrupt = errors.New("corrupt block")

// Encode wraps a whole block, compressed if that pays. It may alias data.
func Encode(hash wire.Hash, data []byte) *wire.Block {
	block := &wire.Block{Hash: hash[:]}
	block.Data, block.Compressed = shrink(data)
	return block
}

// Decode returns a block's bytes once they match its hash. base is the content
// of block.Patch.Base, and is ignored for a whole block. The result may alias
// block.Data, never base.
func Decode(block *wire.Block, base []byte) ([]byte, error) {
	if err := Check(block); err != nil {
		return nil, err
	}
	data, err := expand(block)
	if err == nil && block.Patch != nil {
		data, err = apply(block.Patch, base, data, nil)
	}
	if err != nil {
		return nil, fmt.Errorf("%w %x: %w", ErrCorrupt, block.Hash, err)
	}
	if got := wire.Sum(data); got != wire.Hash(block.Hash) {
		return nil, fmt.Errorf("%w %x: its bytes hash to %s", ErrCorrupt, block.Hash, got)
	}
	return data, nil
}

// Unwrap returns a whole block's bytes unchecked, for a caller that hashes them itself.
func Unwrap(block *wire.Block) ([]byte, error) {
	if err := Check(block); err != nil {
		return nil, err
	}
	return expand(block)
}

// Check reports a malformed block without reading its data.
func Check(block *wire.Block) error {
	switch {
	case len(block.GetHash()) != wire.HashSize, block.Patch != nil && len(block.Patch.Base) != wire.HashSize:
		return fmt.Errorf("%w: a hash must be %d bytes", ErrCorrupt, wire.HashSize)
	case len(block.Data) > wire.BlockSize, block.Patch.GetSize() > wire.BlockSize:
		return fmt.Errorf("%w %x: over the limit of %d bytes", ErrCorrupt, block.Hash, wire.BlockSize)
	case len(block.Proof) > 0:
		return fmt.Errorf("%w %x: it is only a part", ErrCorrupt, block.Hash)
	}
	return nil
}

// LengthBound returns at least the length that block decodes to.
func LengthBound(block *wire.Block) int {
	if block.Patch == nil && !block.Compressed {
		return len(block.Data)
	}
	return wire.BlockSize
}

// Find returns the block with this hash, or nil.
func Find(blocks []*wire.Block, hash wire.Hash) *wire.Block {
	for _, block := range blocks {
		if bytes.Equal(block.GetHash(), hash[:]) {
			return block
		}
	}
	return nil
}

// UnwrapInline returns the bytes that blocks give for a hash and a size, or nil. The caller checks them against it.
// readBase returns the block that a patch applies to, or nil.
func UnwrapInline(blocks []*wire.Block, hash wire.Hash, size int, scratch *spare.Scratch, readBase func(wire.Hash) []byte) []byte {
	block := Find(blocks, hash)
	if block == nil || Check(block) != nil {
		return nil
	}
	data, err := block.Data, error(nil)
	if block.Compressed {
		data, err = Decompress(data, scratch.Take(size))
	}
	if err == nil && block.Patch != nil {
		data, err = apply(block.Patch, readBase(wire.Hash(block.Patch.Base)), data, scratch)
	}
	if err != nil {
		return nil
	}
	return data
}

// The options are constant, so the constructors cannot fail. The frame's own
// checksum is off because the block's hash covers it.
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(1<<20), zstd.WithLowerEncoderMem(true))
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(wire.BlockSize))
		return d
	})
)

// shrink compresses data if that saves at least an eighth.
func shrink(data []byte) ([]byte, bool) {
	if !looksCompressible(data) {
		return data, false
	}
	packed := encoder().EncodeAll(data, make([]byte, 0, len(data)/2))
	if len(packed) > len(data)-len(data)/8 {
		return data, false
	}
	return packed, true
}

// looksCompressible samples data, because most large files are compressed already.
func looksCompressible(data []byte) bool {
	const sample, maxSamples, noiseBitsPerByte = 1024, 8, 7
	if len(data) < sample {
		return false // It fits one packet anyway.
	}
	for at := 0; at+sample <= len(data); at += max(8*sample, len(data)/maxSamples) {
		if compress.ShannonEntropyBits(data[at:at+sample]) < noiseBitsPerByte*sample {
			return true
		}
	}
	return false
}

func expand(block *wire.Block) ([]byte, error) {
	if !block.Compressed {
		return block.Data, nil
	}
	return Decompress(block.Data, nil)
}

// Decompress returns a compressed block's bytes unchecked, in buffer if that is big enough.
func Decompress(compressed, buffer []byte) ([]byte, error) {
	return decoder().DecodeAll(compressed, buffer[:0])
}
