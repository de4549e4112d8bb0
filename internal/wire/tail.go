package wire

import "google.golang.org/protobuf/encoding/protowire"

const blockDataField = 2

// SplitTail implements rpc.Tailed, so that every member fetching a cached
// block is served from the one copy.
func (b *Block) SplitTail() (head, tail []byte) {
	if len(b.GetData()) == 0 {
		head, _ = b.MarshalVT() // Fails only on a buffer that is too small.
		return head, nil
	}
	head, _ = (&Block{Hash: b.Hash, Compressed: b.Compressed, Patch: b.Patch}).MarshalVT()
	head = protowire.AppendTag(head, blockDataField, protowire.BytesType)
	return protowire.AppendVarint(head, uint64(len(b.Data))), b.Data
}
