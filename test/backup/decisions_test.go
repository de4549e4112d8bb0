package backup_test

import (
	"context"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/cluster"
	"vouch/internal/testbed"
	"vouch/internal/wire"
)

func openRestored(t *testing.T, bed *testbed.Bed, devices ...testbed.Device) {
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	bed.Restart("gateway1")
	for _, d := range devices {
		comeBack(t, bed, d)
		d.Wait()
	}
}

func TestARestoreRepeatsDecisionsThatNoDeviceHeardOf(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 4), t.TempDir()
	stays, removed, frozen, revoked := bed.Device(1), bed.Device(2), bed.Device(3), bed.Device(4)
	stays.Write("doc", "draft")
	bed.Sync()
	tooEarly := time.Now()
	stays.Write("doc", "good")
	bed.Sync()
	moment := time.Now()
	frozen.Write("doc", frozen.Read("doc")+", scrambled")
	bed.Sync()
	take(bed, archive)
	for _, d := range bed.Devices {
		bed.Shutdown(d.Name)
	}
	rewindAsAdministrator(t, bed, tooEarly)
	rewindAsAdministrator(t, bed, moment)
	require.Empty(t, bed.RunAdmin("member", "remove", "shared", removed.Name).Stderr)
	bed.RunAdmin("device", "freeze", frozen.Name, stays.Name).OK()
	bed.RunAdmin("device", "thaw", stays.Name).OK()
	bed.RunAdmin("device", "revoke", revoked.Name).OK()

	beginRestore(t, bed, archive)
	require.Equal(t, 2, strings.Count(bed.RunAdmin("restore", "load", archive).Stderr, "Repeating order"))
	again := bed.RunAdmin("restore", "load", archive)
	again.OK()
	require.NotRegexp(t, "Repeat(ed|ing)", again.Stderr)
	admin, err := cluster.OpenAdmin(bed.Admin)
	require.NoError(t, err)
	defer admin.Close()
	access := func(d testbed.Device) *wire.AccessReply {
		reply, err := admin.Meta.Access(t.Context(), &wire.AccessRequest{Device: d.Name})
		require.NoError(t, err)
		return reply
	}
	require.Empty(t, access(removed).Grants)
	require.True(t, access(frozen).Frozen)
	require.False(t, access(stays).Frozen)
	require.True(t, access(revoked).Device.Revoked)
	openRestored(t, bed, stays)
	require.Equal(t, "good", stays.Read("doc"))
}

func TestARestoreEmptiesAgainAllButWhatWasLocked(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 1), t.TempDir()
	ana := bed.Device(1)
	ana.Write("junk", "content")
	ana.Write("locked", "old")
	ana.Wait()
	ana.Write("locked", "in use")
	ana.Wait()
	take(bed, archive)
	ana.Run("lock", ana.Path("locked")).OK()
	bed.RunAdmin("folder", "empty", "shared", "--yes")
	bed.Shutdown(ana.Name)

	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	openRestored(t, bed, ana)
	require.NoFileExists(t, ana.Path("junk"))
	require.Equal(t, "in use", ana.Read("locked"))
	require.Len(t, ana.History("locked"), 1)
	bed.RunAdmin("fsck").OK()
}

func TestARestoreCanUndoAMistakenOrder(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 1), t.TempDir()
	ana := bed.Device(1)
	ana.Write("doc", "work")
	ana.Wait()
	take(bed, archive)
	bed.RunAdmin("folder", "empty", "shared", "--yes").OK()
	ana.Wait()
	bed.Shutdown(ana.Name)

	beginRestore(t, bed, archive)
	var orders []struct{ Order, Action string }
	testbed.Run(t, "admin", "decisions", "list", archive, "--json").JSON(&orders)
	require.Len(t, orders, 1)
	require.Contains(t, orders[0].Action, `empty "shared"`)
	bed.RunAdmin("restore", "load", archive, "--except", "mistyped").Fails(1, "nothing was repeated")
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").Fails(1, "has not finished")
	bed.RunAdmin("restore", "load", archive, "--except", orders[0].Order).OK()
	bed.RunAdmin("decisions", "repeat", archive).OK()
	openRestored(t, bed, ana)
	require.Equal(t, "work", ana.Read("doc"))
}

func TestAnOrderThatWasRepeatedCanBeLeftOutOnlyByRestoringAgain(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 1), t.TempDir()
	ana := bed.Device(1)
	ana.Write("doc", "work")
	ana.Wait()
	take(bed, archive)
	bed.Shutdown(ana.Name)
	bed.RunAdmin("folder", "empty", "shared", "--yes").OK()

	advice := regexp.MustCompile(`to empty "shared".* (--except) (\w+)`).FindStringSubmatch(beginRestore(t, bed, archive))
	require.NotNil(t, advice)
	bed.RunAdmin("restore", "load", archive).OK()
	bed.RunAdmin("restore", "load", archive, advice[1], advice[2]).Fails(1, "already acted on")
	bed.RunAdmin("restore", "load", archive).OK()
	openRestored(t, bed)
	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive, advice[1], advice[2]).OK()
	bed.RunAdmin("restore", "load", archive, advice[1], advice[2]).OK()
	openRestored(t, bed, ana)
	require.Equal(t, "work", ana.Read("doc"))
}

func TestTheAlarmAboutBackupsThatArePutAwayIsClearedUntilTheyAreBack(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	archive := backUpElsewhere(t, bed)
	awaitStatus := func(code int) {
		require.Eventually(t, func() bool {
			status := bed.RunAdmin("cluster", "status")
			return status.Code == code && (code == 0 || strings.Contains(status.Stderr, "decisions clear"))
		}, testbed.Patience, 100*time.Millisecond)
	}
	decide := func() (warning string) {
		bed.RunAdmin("member", "add", "shared", "dev1").OK()
		return bed.RunAdmin("member", "remove", "shared", "dev1").Stderr
	}
	require.Contains(t, decide(), "decisions clear")
	awaitStatus(1)
	bed.RunAdmin("decisions", "clear").OK()
	require.Empty(t, decide())
	awaitStatus(0)

	take(bed, archive)
	require.NoError(t, os.RemoveAll(archive))
	require.Contains(t, decide(), "decisions clear")
	awaitStatus(1)
}

// backUpElsewhere leaves the backups under a path that administrators' commands do not find, as on another machine.
func backUpElsewhere(t *testing.T, bed *testbed.Bed) string {
	here, there := filepath.Join(t.TempDir(), "backups"), filepath.Join(t.TempDir(), "backups")
	take(bed, here)
	require.NoError(t, os.Rename(here, there))
	return there
}

func TestADecisionIsOverdueUntilTheBackupsMachineHasCopiedIt(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	archive := backUpElsewhere(t, bed)
	isOverdue := func() bool { return strings.Contains(bed.RunAdmin("cluster", "status").Stderr, "decisions keep") }
	require.False(t, isOverdue())
	removal := bed.RunAdmin("member", "remove", "shared", "dev1")
	removal.OK()
	require.Contains(t, removal.Stderr, "not yet beside the backups")
	require.Eventually(t, isOverdue, testbed.Patience, 100*time.Millisecond)

	admin, err := cluster.OpenAdmin(bed.Admin)
	require.NoError(t, err)
	defer admin.Close()
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan error, 1)
	go func() { stopped <- admin.FollowDecisions(ctx, archive) }()
	require.Eventually(t, func() bool { return !isOverdue() }, testbed.Patience, 100*time.Millisecond)
	_, err = admin.Meta.Change(ctx, &wire.Change{Memberships: []*wire.Membership{{Folder: "shared", Device: "dev2"}}}) // This copies nothing itself.
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		keeping, err := admin.Meta.Keeping(ctx, &wire.Keeping{})
		return err == nil && keeping.UnkeptNs == nil
	}, testbed.Patience, 100*time.Millisecond)
	stop()
	require.NoError(t, <-stopped)

	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	require.NotRegexp(t, "dev[12]", bed.RunAdmin("member", "list", "shared").OK())
}

func TestDecisionsRepeatedLateFromAnAdministratorsDirectoryLeaveNewWorkAlone(t *testing.T) {
	t.Parallel()
	bed, decider := testbed.Start(t, 2), filepath.Join(t.TempDir(), "decider")
	ana := bed.Device(1)
	bed.RunAdmin("add-admin", "decider", decider).OK()
	ana.Write("junk", "content")
	ana.Write("reused", "old")
	bed.Sync()
	archive := backUpElsewhere(t, bed)
	bed.Shutdown("dev1")
	bed.Shutdown("dev2")
	testbed.Run(t, "admin", "--admin", decider, "folder", "empty", "shared", "--yes").OK()
	testbed.Run(t, "admin", "--admin", decider, "member", "remove", "shared", "dev2").OK()

	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	openRestored(t, bed, ana)
	for _, text := range []string{"new", "newer"} {
		ana.Write("reused", text)
		ana.Wait()
	}
	bed.RunAdmin("decisions", "repeat", t.TempDir()).Fails(1, "neither")
	bed.RunAdmin("decisions", "repeat", decider).OK()
	ana.Wait()
	require.NoFileExists(t, ana.Path("junk"))
	require.Len(t, ana.History("reused"), 3)
	require.NotContains(t, bed.RunAdmin("member", "list", "shared").OK(), "dev2")
}

func rewindAsAdministrator(t *testing.T, bed *testbed.Bed, to time.Time) {
	admin, err := cluster.OpenAdmin(bed.Admin)
	require.NoError(t, err)
	defer admin.Close()
	folder, err := admin.Meta.Folder(t.Context(), "shared")
	require.NoError(t, err)
	request := &wire.RewindRequest{Folder: folder.Id, ToTimeNs: to.UnixNano()}
	plan, err := admin.PlanRewind(t.Context(), request)
	require.NoError(t, err)
	_, err = admin.Rewind(t.Context(), folder, request, plan, "in a test")
	require.NoError(t, err)
}
