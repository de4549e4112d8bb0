package meta_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestARewindBringsBackLargeFilesWhole(t *testing.T) {
	inCluster(t, 1, func(t *testing.T, c *cluster) {
		folder := c.newFolder("shared")
		const blocks = 1 << 15
		want := map[uint64]*wire.Content{}
		for _, name := range []string{"a", "b", "c"} {
			op := create(name, name)
			op.Content = &wire.Content{Size: blocks * wire.BlockSize, Hashes: bytes.Repeat(op.Content.Hashes, blocks)}
			c.commit(folder, op)
			gone := write(op, "")
			gone.Verb, gone.Content = wire.Op_DELETE, nil
			c.commit(folder, gone)
			want[op.File] = op.Content
		}
		for request := (&wire.RewindRequest{Folder: folder}); len(want) > 0; {
			page, err := c.admin.Rewind(c.ctx, request)
			require.NoError(t, err)
			require.Len(t, page.Steps, 1, "each fills a page")
			op := page.Steps[0].Ops[0]
			require.True(t, want[op.File].EqualVT(op.Content))
			delete(want, op.File)
			request = &wire.RewindRequest{Folder: folder, Page: page.NextPage}
		}
	})
}
