package wire

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"vouch/internal/rpc"
)

func TestAMessageInPartsDecodesAsItselfAndSharesItsData(t *testing.T) {
	data := make([]byte, 5000)
	blocks := []*Block{{Hash: []byte("h"), Data: data, Compressed: true, Patch: &Patch{Size: 1}}, {}, {Data: []byte("d")}}
	for _, message := range []proto.Message{
		blocks[0],
		&ReadBlockReply{Data: data, Large: true},
		&StoreBlocksRequest{Blocks: []*StampedBlock{{Key: []byte("k"), Stamp: 1, Data: data}, {Stamp: 2}}},
		&PutBlockRequest{Folder: 1, Blocks: blocks, Upload: 2, Index: 3},
		&Update{Folder: 1, Revisions: []*Revision{{Seq: 2}}, Blocks: blocks, After: &Cursor{Seq: 1}, More: true},
		&Relay{Folder: 1, Blocks: blocks},
		&Carry{Folder: 1, Blocks: blocks, BytesEach: 2, Wait: true},
	} {
		parts, decoded := message.(rpc.Parted).Parts(), message.ProtoReflect().New().Interface()
		require.NoError(t, proto.Unmarshal(slices.Concat(parts...), decoded))
		require.True(t, proto.Equal(message, decoded), "%T", message)
		require.True(t, slices.ContainsFunc(parts, func(part []byte) bool { return len(part) > 0 && &part[0] == &data[0] }), "%T", message)
	}
}
