package gateway

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/replica"
	"vouch/internal/wire"
)

func fileOf(reel byte, blocks uint64) *wire.Op {
	content := &wire.Content{Size: blocks * wire.BlockSize}
	for i := range blocks {
		hash := wire.Hash{reel}
		binary.BigEndian.PutUint64(hash[1:], i)
		content.Hashes = append(content.Hashes, hash[:]...)
	}
	return &wire.Op{Id: make([]byte, wire.IDSize), File: 2, Place: &wire.Place{Directory: wire.RootDirectory, Name: []byte("a")}, Content: content}
}

func noReceipt(wire.Hash) bool { return false }

func sorted(request *wire.CommitRequest) evidence {
	return sortBlocks(request, blockLengths(request.Ops), nil, noReceipt)
}

func TestWhatAnUploadHasConfirmedIsNotReadAgain(t *testing.T) {
	uploaded, other := fileOf(1, 3), fileOf(2, 2)
	e := sorted(&wire.CommitRequest{Ops: []*wire.Op{other, uploaded}, Uploaded: []uint32{1}})
	require.ElementsMatch(t, wire.SplitHashes(uploaded.Content.Hashes), e.receipted)
	require.ElementsMatch(t, wire.SplitHashes(other.Content.Hashes), e.unknown)
}

func TestACollectionHasNoInheritedBlockReadAgain(t *testing.T) {
	op := fileOf(1, 3)
	e := sorted(&wire.CommitRequest{Ops: []*wire.Op{op}, Inherited: op.Content.Hashes})
	require.Empty(t, e.again(true, noReceipt).unknown)
	require.Len(t, e.again(true, noReceipt).inherited, 3)
	require.Len(t, e.again(false, noReceipt).unknown, 3, "no revision names them after all")
}

func TestAnEditOfTheLargestFileFitsOneCommand(t *testing.T) {
	op := fileOf(1, wire.MaxFileSize/wire.BlockSize)
	e := sorted(&wire.CommitRequest{Ops: []*wire.Op{op}, Inherited: op.Content.Hashes[wire.HashSize:], Uploaded: []uint32{0}})
	require.Empty(t, e.unknown)
	commit := &wire.ShardCommit{Ops: []*wire.Op{op}, Unstamped: wire.JoinHashes(e.inherited)}
	require.Less(t, commit.SizeVT(), replica.MaxCommand)
}

func TestStampsOutrunCollectionsThatKeepOvertakingThem(t *testing.T) {
	require.Zero(t, lead(1), "one collection is no race")
	const floorsInOneTry = 20
	require.Greater(t, lead(8), uint64(floorsInOneTry))
}

func TestACommitHasTimeToLookUpEachOfItsBlocks(t *testing.T) {
	require.Equal(t, workTimeout, timeFor(&wire.HeadsRequest{}))
	require.Greater(t, timeFor(&wire.CommitRequest{Ops: []*wire.Op{fileOf(1, wire.MaxFileSize/wire.BlockSize)}}), 10*workTimeout)
}
