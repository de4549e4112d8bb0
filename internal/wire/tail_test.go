package wire

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"vouch/internal/rpc"
)

func TestATailedMessageDecodesAsItself(t *testing.T) {
	data := make([]byte, 5000)
	for message, fields := range map[proto.Message]int{
		&Block{Hash: []byte("h"), Data: data, Compressed: true, Patch: &Patch{Size: 1}}:                     4,
		&ReadBlockReply{Data: data, Large: true}:                                                            2,
		&StoreBlocksRequest{Blocks: []*StampedBlock{{Key: []byte("k"), Stamp: 1, Data: data}}}:              1,
		&PutBlockRequest{Folder: 1, Blocks: []*Block{{Hash: []byte("h"), Data: data}}, Upload: 2, Index: 3}: 4,
	} {
		require.Equal(t, fields, message.ProtoReflect().Descriptor().Fields().Len(), "SplitTail must copy each new field")
		decoded := message.ProtoReflect().New().Interface()
		require.NoError(t, proto.Unmarshal(slices.Concat(message.(rpc.Tailed).SplitTail()), decoded))
		require.True(t, proto.Equal(message, decoded))
	}
	require.Equal(t, 3, new(StampedBlock).ProtoReflect().Descriptor().Fields().Len(), "SplitTail must copy each new field")
}
