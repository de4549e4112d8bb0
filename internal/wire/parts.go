package wire

import (
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// The messages that carry blocks implement rpc.Parted. Every member, and each of a
// block's three servers, is then served from one copy, which must never change.

// Parts implements rpc.Parted.
func (b *Block) Parts() [][]byte {
	rest := shallow(b)
	rest.Data = nil
	return withBytes(rest, 2, b.Data)
}

// Parts implements rpc.Parted.
func (b *StampedBlock) Parts() [][]byte {
	rest := shallow(b)
	rest.Data = nil
	return withBytes(rest, 3, b.Data)
}

// Parts implements rpc.Parted.
func (r *ReadBlockReply) Parts() [][]byte {
	rest := shallow(r)
	rest.Data = nil
	return withBytes(rest, 1, r.Data)
}

// Parts implements rpc.Parted.
func (r *StoreBlocksRequest) Parts() [][]byte {
	rest := shallow(r)
	rest.Blocks = nil
	return withMessages(rest, 1, r.Blocks)
}

// Parts implements rpc.Parted.
func (r *PutBlockRequest) Parts() [][]byte {
	rest := shallow(r)
	rest.Blocks = nil
	return withMessages(rest, 2, r.Blocks)
}

// Parts implements rpc.Parted.
func (u *Update) Parts() [][]byte {
	rest := shallow(u)
	rest.Blocks = nil
	return withMessages(rest, 3, u.Blocks)
}

// Parts implements rpc.Parted.
func (r *Relay) Parts() [][]byte {
	rest := shallow(r)
	rest.Blocks = nil
	return withMessages(rest, 2, r.Blocks)
}

// Parts implements rpc.Parted.
func (c *Carry) Parts() [][]byte {
	rest := shallow(c)
	rest.Blocks = nil
	return withMessages(rest, 2, c.Blocks)
}

// HeldFor returns a copy that says how long a gateway took over it, which is never no time.
func (b *Block) HeldFor(took time.Duration) *Block {
	held := shallow(b)
	held.HeldNs = int64(max(took, 1))
	return held
}

// shallow copies a message, which other goroutines may be reading, but nothing that it points to.
func shallow[M any](m *M) *M { return new(*m) }

type marshaler interface{ MarshalVT() ([]byte, error) }

// withBytes encodes rest, and then one more field.
func withBytes(rest marshaler, field protowire.Number, data []byte) [][]byte {
	head, _ := rest.MarshalVT() // Fails only on a buffer that is too small.
	return [][]byte{openField(head, field, len(data)), data}
}

// withMessages encodes rest, and then one more repeated field.
func withMessages[M interface{ Parts() [][]byte }](rest marshaler, field protowire.Number, messages []M) [][]byte {
	head, _ := rest.MarshalVT() // Fails only on a buffer that is too small.
	parts := append(make([][]byte, 0, 1+3*len(messages)), head)
	for _, m := range messages {
		inner, length := m.Parts(), 0
		for _, part := range inner {
			length += len(part)
		}
		parts = append(append(parts, openField(nil, field, length)), inner...)
	}
	return parts
}

// openField appends the start of a field whose length bytes will follow.
func openField(head []byte, number protowire.Number, length int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(head, number, protowire.BytesType), uint64(length))
}
