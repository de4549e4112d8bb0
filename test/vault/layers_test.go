package vault

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/vault/bucket"
	"vouch/internal/wire"
)

func TestAPatchedFileComesBackFromTheVault(t *testing.T) {
	t.Parallel()
	b, at := start(t), bucket.Address{Place: t.TempDir()}
	b.keepAt(at)
	ana, text := b.Device(1), random(300_000)
	ana.Write("log", text)
	b.soon("a block is kept in layers", func() bool {
		ana.Append("log", "a line\n")
		ana.Wait()
		text += "a line\n"
		hash := wire.Sum([]byte(text))
		reply, _ := b.admin.Meta.Layered(t.Context(), &wire.LayeredRequest{Folder: b.folder, Hashes: hash[:]})
		return len(reply.GetBlocks()) > 0
	})
	b.flush()
	b.RunAdmin("backup").OK()
	b.Shutdown(ana.Name)
	b.destroy(at.Place)
	b.load(at.Place)
	data, err := b.admin.Blocks.Get(t.Context(), b.folder, wire.Sum([]byte(text)))
	require.NoError(t, err)
	require.True(t, text == string(data))
}
