package vault

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/vault/bucket"
)

func TestWhatOnlyALabelKeepsOutlastsEveryServer(t *testing.T) {
	t.Parallel()
	b, at := start(t), bucket.Address{Place: t.TempDir()}
	b.keepAt(at)
	ana, master := b.Device(1), random(5<<20)
	ana.Write("master", master)
	ana.Run("label", "add", ana.Path(""), "delivered").OK()
	b.RunAdmin("folder", "empty", "shared", "--yes").OK()
	b.RunAdmin("gc", "--grace", "0").OK()
	ana.Wait()
	b.RunAdmin("backup").OK()
	b.destroy(at.Place)
	b.load(at.Place)
	ana.Wait()
	require.True(t, master == ana.Read(".vouchpast/delivered/master"))
}
