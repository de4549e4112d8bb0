package folder

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// hugeFile makes a file whose hashes take a mebibyte.
func (w *world) hugeFile(name string) *wire.Revision {
	const blocks = 1 << 20 / wire.HashSize
	op := w.create(w.place(name), name)
	op.Content = &wire.Content{Size: blocks * wire.BlockSize, Hashes: bytes.Repeat(op.Content.Hashes, blocks)}
	return w.apply(op)
}

func TestAResultKeepsOnlySoMuchOfWhatItsCommandWrote(t *testing.T) {
	w := newWorld(t)
	file, commit := w.hugeFile("disk.img"), &wire.ShardCommit{Folder: testFolder, Device: "dev1", Epoch: 1}
	for parent := file; len(commit.Ops) < 64; parent = queued(commit.Ops[len(commit.Ops)-1]) {
		commit.Ops = append(commit.Ops, w.on(parent, wire.Op_SET_ATTRIBUTES))
	}
	result, kept := w.Apply(&wire.ShardCommand{Commits: []*wire.ShardCommit{commit}}), 0
	for _, part := range result.Commits {
		kept += part.SizeVT()
	}
	require.True(t, result.Abridged())
	require.Less(t, kept, 33<<20)
	for seq := range uint64(65) {
		require.True(t, file.Content.EqualVT(view{w.View(), testFolder}.entry(seq+1).Revision.Content))
	}
}

func TestARewindReadsListsOfBlocksAsItsPagesLeave(t *testing.T) {
	w := newWorld(t)
	file := w.hugeFile("disk.img")
	w.remove("disk.img")
	plan, err := PlanRewind(w.View(), &wire.RewindRequest{Folder: testFolder}, wire.ID(w.id()), Effort{Files: 1, Revisions: 1})
	require.NoError(t, err)
	_, err = plan.Page(NewMemory().View(), 0)
	require.ErrorContains(t, err, "has expired")
	page, err := plan.Page(w.View(), 0)
	require.NoError(t, err)
	require.True(t, file.Content.EqualVT(page.Steps[0].Ops[0].Content))
}
