package wire

import "google.golang.org/protobuf/encoding/protowire"

// The messages that carry one block implement rpc.Tailed. Every member fetching
// a block, and each of its three servers, is then served from one copy.
// Marshalling fails only on a buffer that is too small, so cannot here.

// SplitTail implements rpc.Tailed.
func (b *Block) SplitTail() (head, tail []byte) {
	head, _ = (&Block{Hash: b.Hash, Compressed: b.Compressed, Patch: b.Patch}).MarshalVT()
	return openField(head, 2, len(b.Data)), b.Data
}

// SplitTail implements rpc.Tailed.
func (r *ReadBlockReply) SplitTail() (head, tail []byte) {
	head, _ = (&ReadBlockReply{Large: r.Large}).MarshalVT()
	return openField(head, 1, len(r.Data)), r.Data
}

// SplitTail implements rpc.Tailed.
func (r *StoreBlocksRequest) SplitTail() (head, tail []byte) {
	if len(r.Blocks) != 1 {
		return nil, nil
	}
	only := r.Blocks[0]
	inner, _ := (&StampedBlock{Key: only.Key, Stamp: only.Stamp}).MarshalVT()
	inner = openField(inner, 3, len(only.Data))
	return append(openField(nil, 1, len(inner)+len(only.Data)), inner...), only.Data
}

// SplitTail implements rpc.Tailed.
func (r *PutBlockRequest) SplitTail() (head, tail []byte) {
	if len(r.Blocks) != 1 {
		return nil, nil
	}
	head, _ = (&PutBlockRequest{Folder: r.Folder, Upload: r.Upload, Index: r.Index}).MarshalVT()
	inner, tail := r.Blocks[0].SplitTail()
	return append(openField(head, 2, len(inner)+len(tail)), inner...), tail
}

// openField appends the start of a field whose length bytes will follow.
func openField(head []byte, number protowire.Number, length int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(head, number, protowire.BytesType), uint64(length))
}
