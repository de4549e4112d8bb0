package apps

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWaitFailsWhileSavesCannotLeave(t *testing.T) {
	bed, a, b := pair(t)
	for _, change := range [][]string{{"add", "shared", "dev2", "--read-only"}, {"remove", "shared", "dev2"}} {
		offline(b)
		b.Write("unsent", "real work")
		bed.RunAdmin(append([]string{"member"}, change...)...).OK()
		b.Run("resume").OK()
		eventually(t, "the change is reported", func() bool { return reports(b, "shared") })
		b.Run("wait").Fails(1, "shared/unsent: this device may no longer write there")

		b.Run("discard", b.Path(".")).OK()
		b.Wait()
		require.Contains(t, b.Run("quarantine", "list").OK(), "shared/unsent")
		bed.RunAdmin("member", "add", "shared", "dev2").OK()
		eventually(t, "writes are allowed", func() bool { return os.WriteFile(b.Path("allowed"), nil, 0o644) == nil })
		require.NotContains(t, bed.RequireSame(), "unsent")
	}

	a.Write(".vouchignore", "*\x00.\x00o\x00\n\x00")
	bed.Sync()
	b.Write("new", "real work")
	b.Run("wait").Fails(1, "shared/new: its folder's ignore rules cannot be read")
	require.NoError(t, os.Remove(a.Path(".vouchignore")))
	a.Wait()
	eventually(t, "it leaves", func() bool { return b.Run("wait").Code == 0 })
	a.Wait()
	require.Equal(t, "real work", a.Read("new"))
}
