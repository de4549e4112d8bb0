package backup_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/decisions"
	"vouch/internal/testbed"
	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

// beginRestoreWithoutDecisions leaves them to the devices, as when none had reached the backups.
func beginRestoreWithoutDecisions(t *testing.T, bed *testbed.Bed, archive string) {
	require.NoError(t, os.RemoveAll(filepath.Join(archive, decisions.Directory)))
	beginRestore(t, bed, archive)
}

func TestWhatWasDecidedAfterABackupOutlastsItsRestore(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 5), t.TempDir()
	stays, removed, frozen, absent, revoked := bed.Device(1), bed.Device(2), bed.Device(3), bed.Device(4), bed.Device(5)
	stays.Write("before", "moved later")
	bed.Sync()
	take(bed, archive)
	require.NoError(t, os.Rename(absent.Path("before"), absent.Path("after")))
	bed.Sync()
	bed.Shutdown(absent.Name)
	bed.Shutdown(removed.Name) // It never hears of that, so only a colleague can tell.
	bed.RunAdmin("member", "remove", "shared", removed.Name).OK()
	bed.RunAdmin("device", "freeze", frozen.Name).OK()
	bed.RunAdmin("device", "revoke", revoked.Name).OK()
	require.Eventually(t, func() bool {
		kept, _ := os.ReadFile(filepath.Join(stays.State, "restrictions"))
		return bytes.Contains(kept, []byte(revoked.Name))
	}, testbed.Patience, 10*time.Millisecond)
	bed.Shutdown(stays.Name)

	beginRestoreWithoutDecisions(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	bed.Restart("gateway1")
	comeBack(t, bed, removed)
	comeBack(t, bed, stays)
	stays.Write("secret", "for members")
	stays.Wait()
	removed.Run("wait")
	revoked.Run("wait", "--timeout", "3s")
	frozen.Wait()
	frozen.Write("harm", "scrambled")
	frozen.Run("wait", "--timeout", "3s")
	stays.Wait()

	require.NoFileExists(t, removed.Path("secret"))
	require.NoFileExists(t, revoked.Path("secret"))
	require.FileExists(t, frozen.Path("secret"))
	require.NoFileExists(t, stays.Path("harm"))
	bed.RunAdmin("device", "thaw", frozen.Name).OK()
	frozen.Wait()
	stays.Wait()
	require.FileExists(t, stays.Path("harm"))
	_, undone := os.Stat(stays.Path("after"))
	comeBack(t, bed, absent)
	absent.Wait()
	stays.Wait()
	require.NoFileExists(t, stays.Path("before"))
	require.Equal(t, "moved later", stays.Read("after"))
	known.Fails(t, "no such file", undone) // An absent author's move waits for it.
}

func TestMembersDoNotRepeatTheMovesOfADeviceThatIsFrozenForARestore(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 2), t.TempDir()
	healthy, sick := bed.Device(1), bed.Device(2)
	healthy.Write("doc", "work")
	bed.Sync()
	take(bed, archive)
	require.NoError(t, os.Rename(sick.Path("doc"), sick.Path("doc.locked")))
	bed.Sync()
	bed.Shutdown(healthy.Name)

	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	bed.RunAdmin("device", "freeze", sick.Name).OK()
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	bed.Restart("gateway1")
	comeBack(t, bed, healthy)
	healthy.Wait()
	require.Equal(t, "work", healthy.Read("doc"))
}

func TestAMemberWhoMissedLaterDecisionsBringsNoOldOnesBack(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 4), t.TempDir()
	away, thawed, readmitted, reader := bed.Device(1), bed.Device(2), bed.Device(3), bed.Device(4)
	kept := func(d testbed.Device) (all []*wire.Restriction) {
		var signed wire.SignedRestrictions
		var list wire.Restrictions
		data, _ := os.ReadFile(filepath.Join(d.State, "restrictions"))
		if signed.UnmarshalVT(data) != nil || list.UnmarshalVT(signed.Restrictions) != nil {
			return nil
		}
		return list.All
	}
	bed.Sync()
	take(bed, archive)
	bed.RunAdmin("device", "freeze", thawed.Name).OK()
	bed.RunAdmin("member", "remove", "shared", readmitted.Name).OK()
	bed.RunAdmin("member", "remove", "shared", reader.Name).OK()
	require.Eventually(t, func() bool { return len(kept(away)) == 3 }, testbed.Patience, 10*time.Millisecond)
	bed.Shutdown(away.Name)
	bed.RunAdmin("device", "thaw", thawed.Name).OK()
	bed.RunAdmin("member", "add", "shared", readmitted.Name).OK()
	bed.RunAdmin("member", "add", "shared", reader.Name, "--read-only").OK()
	for _, d := range []testbed.Device{thawed, readmitted, reader} {
		require.Eventually(t, func() bool {
			all := kept(d)
			return len(all) == 3 && !slices.ContainsFunc(all, func(r *wire.Restriction) bool { return r.Permission == wire.Permission_NONE })
		}, testbed.Patience, 10*time.Millisecond)
		bed.Shutdown(d.Name)
	}

	beginRestoreWithoutDecisions(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	bed.Restart("gateway1")
	for _, d := range []testbed.Device{away, thawed, readmitted} {
		comeBack(t, bed, d)
		d.Wait()
		d.Write(d.Name, "work")
		d.Wait()
	}
	comeBack(t, bed, reader)
	reader.Wait()
	require.FileExists(t, reader.Path(thawed.Name))
	require.FileExists(t, reader.Path(readmitted.Name))
	require.Error(t, os.WriteFile(reader.Path("no"), nil, 0o644))
}

func TestARemovalOutlastsTheRestoreOfABackupFromBeforeItsMember(t *testing.T) {
	t.Parallel()
	bed, older, newer := testbed.Start(t, 1), t.TempDir(), t.TempDir()
	stays := bed.Device(1)
	take(bed, older)
	bed.RunAdmin("device", "add", "guest", "--write", "shared").OK()
	take(bed, newer)
	bed.RunAdmin("member", "remove", "shared", "guest").OK()
	require.Eventually(t, func() bool {
		kept, _ := os.ReadFile(filepath.Join(stays.State, "restrictions"))
		return bytes.Contains(kept, []byte("guest"))
	}, testbed.Patience, 10*time.Millisecond)
	for _, archive := range []string{older, newer} {
		bed.Shutdown(stays.Name)
		beginRestoreWithoutDecisions(t, bed, archive)
		bed.RunAdmin("restore", "load", archive).OK()
		bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
		bed.Restart("gateway1")
		comeBack(t, bed, stays)
		stays.Wait()
	}
	require.NotContains(t, bed.RunAdmin("member", "list", "shared").OK(), "guest")
}

func comeBack(t *testing.T, bed *testbed.Bed, d testbed.Device) {
	bed.Restart(d.Name)
	require.Eventually(t, func() bool { return d.Run("status").Code == 0 }, testbed.Patience, 10*time.Millisecond)
}
