package e2e

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestRewindAndRestoreDoNotHangBehindASaveThatCannotLeave(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	addScratch(bed, t)
	d := bed.Device(1)
	for _, name := range []string{"gone", "../scratch/gone", "../scratch/kept"} {
		d.Write(name, "text of "+name)
	}
	d.Wait()
	require.NoError(t, os.Remove(d.Path("gone")))
	require.NoError(t, os.Remove(d.Path("../scratch/gone")))
	d.Wait()

	bed.RunAdmin("folder", "quota", "scratch", "1MiB").OK()
	writeRandom(t, d.Path("../scratch/large"), 3<<20, 0o644)
	awaitProblem(t, d, "quota")
	d.Run("rewind", d.Path("../scratch"), "--to", "1h", "--dry-run").Fails(1, "quota")
	for _, name := range []string{"gone", "../scratch/gone"} {
		d.Run("restore", d.Path(name)).OK()
		require.Equal(t, "text of "+name, d.Read(name))
	}
	d.Run("discard", d.Path("../scratch/large")).OK()
	d.Wait()

	bed.RunAdmin("device", "freeze", "dev1").OK()
	soon(t, "it is frozen", func() bool {
		d.Write("work", "kept")
		return strings.Contains(d.Run("status").OK(), "has frozen this device")
	})
	d.Run("rewind", d.Path("."), "--to", "1h", "--yes").Fails(1, "frozen")
	d.Run("restore", d.Path("gone"), "--revision", d.History("gone")[0].Revision).Fails(1, "frozen")
	require.Contains(t, d.Run("rewind", d.Path("../scratch"), "--to", "1h", "--dry-run").OK(), "kept")
	d.Run("rewind", d.Path("../scratch"), "--to", "1h", "--yes").Fails(1, "frozen")

	waited := d.Run("wait", "--timeout", "1s")
	waited.Fails(1, "frozen")
	require.NotContains(t, waited.Stderr, "discarded")
}

func TestLocksKeepOddNamesIntact(t *testing.T) {
	t.Parallel()
	d := testbed.Start(t, 1).Device(1)
	d.Write("a\xff", "text")
	d.Run("lock", d.Path("a\xff")).OK()
	var rows []struct {
		Path []byte `json:"path_base64"`
	}
	d.Run("locks", "--json").JSON(&rows)
	require.Equal(t, "shared/a\xff", string(rows[0].Path))
	d.Run("lock", d.Path("no\nsuch/a")).Fails(1, `lock "shared/no\nsuch/a": `)
}

func TestALockBehindAnUploadIsOfAPathThatTheServersKnow(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	a, b := bed.Device(1), bed.Device(2)
	for name, text := range map[string]string{".vouchlocks": "*.psd", "draft": "", "old/shot": "", "still": "", "old.psd": "base"} {
		a.Write(name, text)
	}
	bed.Sync()
	a.Run("limit", "--upload", "10KiB").OK()
	writeRandom(t, a.Path("film"), 20<<20, 0o644)
	for from, to := range map[string]string{"draft": "final", "old": "new", "old.psd": "new.psd"} {
		require.NoError(t, os.Rename(a.Path(from), a.Path(to)))
	}
	locked := make(chan testbed.Result, 2)
	for _, name := range []string{"final", "new/shot"} {
		go func() { locked <- a.Run("lock", a.Path(name)) }()
	}
	a.Run("lock", a.Path("still")).OK()

	b.Write("old.psd", "newest")
	soon(t, "the colleague's save shows", func() bool { return a.Read("new.psd") == "newest" && len(locksOn(b)) == 1 })
	a.Write("new.psd", "made from the newest")

	for _, name := range []string{"final", "new/shot"} {
		b.Write(name, "theirs")
		b.Run("lock", b.Path(name)).OK()
	}
	require.Empty(t, locked)
	a.Run("limit", "--upload", "1GiB").OK()
	for range 2 {
		(<-locked).Fails(1, "locked by dev2")
	}
	bed.RequireSame()
	require.Equal(t, "made from the newest", b.Read("new.psd"))
}
