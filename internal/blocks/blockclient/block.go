package blockclient

import (
	"slices"

	"vouch/internal/blockcodec"
	"vouch/internal/wire"
)

// Block is a block's plain bytes and their hash.
type Block struct {
	Hash wire.Hash
	Data []byte
	// Compressed, if set, is Data in zstd. It is sent and stored instead, if it is smaller.
	Compressed []byte
}

// Smallest returns the form to send.
func (b Block) Smallest() (data []byte, compressed bool) {
	if b.Compressed != nil && len(b.Compressed) < len(b.Data) { // Quotas count plain bytes.
		return b.Compressed, true
	}
	return b.Data, false
}

// Decoded returns the block that arrived, given the bytes that it decodes to.
func Decoded(arrived *wire.Block, data []byte) Block {
	block := Block{Hash: wire.Hash(arrived.Hash), Data: data}
	if arrived.Compressed && arrived.Patch == nil {
		block.Compressed = arrived.Data
	}
	return block
}

// Encode is blockcodec.Encode, without compressing again what is stored compressed.
func (b Block) Encode() *wire.Block {
	if data, compressed := b.Smallest(); compressed {
		return &wire.Block{Hash: slices.Clone(b.Hash[:]), Data: data, Compressed: true} // The hash must not keep b.Data alive.
	}
	return blockcodec.Encode(b.Hash, b.Data)
}

func (b Block) leastBytes() int {
	data, _ := b.Smallest()
	return len(data)
}
