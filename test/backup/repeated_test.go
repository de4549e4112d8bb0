package backup_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/cluster"
	"vouch/internal/testbed"
	"vouch/internal/wire"
)

func TestARepeatedDropKeepsWhatAMemberHadBroughtBack(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 1), t.TempDir()
	ana := bed.Device(1)
	ana.Write("film", "the only copy")
	ana.Wait()
	require.NoError(t, os.Remove(ana.Path("film")))
	ana.Wait()
	take(bed, archive)
	ana.Run("restore", ana.Path("film")).OK()
	ana.Wait()
	bed.Shutdown(ana.Name)
	bed.RunAdmin("folder", "drop-history", "shared", "--yes").OK()

	beginRestore(t, bed, archive)
	require.Contains(t, bed.RunAdmin("restore", "load", archive).Stderr, "history is kept")
	var report struct{ Blocks int }
	bed.RunAdmin("fsck", "--json").JSON(&report)
	require.Equal(t, 1, report.Blocks)
}

func TestAnEmptyingThatIsRepeatedLateTakesWhatWasSentAgainMeanwhile(t *testing.T) {
	t.Parallel()
	bed, decider := testbed.Start(t, 1), filepath.Join(t.TempDir(), "decider")
	ana := bed.Device(1)
	bed.RunAdmin("add-admin", "decider", decider).OK()
	archive := backUpElsewhere(t, bed)
	ana.Write("junk", "content")
	ana.Wait()
	bed.Shutdown(ana.Name)
	testbed.Run(t, "admin", "--admin", decider, "folder", "empty", "shared", "--yes").OK()

	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	openRestored(t, bed, ana)
	ana.Write("new", "work")
	ana.Wait()
	require.FileExists(t, ana.Path("junk"))
	bed.RunAdmin("decisions", "repeat", decider).OK()
	ana.Wait()
	require.NoFileExists(t, ana.Path("junk"))
	require.Equal(t, "work", ana.Read("new"))
}

func storedBlocks(bed *testbed.Bed) int {
	var report struct{ Blocks int }
	bed.RunAdmin("fsck", "--json").JSON(&report)
	return report.Blocks
}

func TestARepeatedEmptyingAndTheDropAfterItKeepWhatMayHaveBeenCopiedOut(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 1), t.TempDir()
	ana := bed.Device(1)
	for _, text := range []string{"draft", "final"} {
		ana.Write("render", text)
		ana.Wait()
	}
	take(bed, archive)
	bed.Shutdown(ana.Name)
	bed.RunAdmin("folder", "empty", "shared", "--yes").OK()
	bed.RunAdmin("folder", "drop-history", "shared", "--yes").OK()

	beginRestore(t, bed, archive)
	load := bed.RunAdmin("restore", "load", archive)
	load.OK()
	require.Contains(t, load.Stderr, "history is kept")
	require.Equal(t, 1, storedBlocks(bed), "the draft goes, and the final one stays")
	openRestored(t, bed, ana)
	require.NoFileExists(t, ana.Path("render"))
	ana.Run("restore", ana.Path("render")).OK()
	require.Equal(t, "final", ana.Read("render"))
}

func TestAnEmptyingRepeatedAfterARollbackAndADropLeavesNewWork(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	ana := bed.Device(1)
	ana.Write("junk", "content")
	ana.Wait()
	rollBack := snapshotServers(t, bed, false)
	for _, text := range []string{"1", "2", "3", "4", "5"} {
		ana.Write("scratch", text)
		ana.Wait()
	}
	bed.RunAdmin("folder", "empty", "shared", "--yes").OK()
	ana.Wait()
	rollBack()
	ana.Wait()
	ana.Write("new", "work")
	ana.Wait()
	bed.RunAdmin("folder", "drop-history", "shared", "--yes").OK()
	bed.RunAdmin("decisions", "repeat").OK()
	ana.Wait()
	require.NoFileExists(t, ana.Path("junk"))
	require.Equal(t, "work", ana.Read("new"))
}

func TestARepeatedDropKeepsWhatARepeatedRewindCouldNotBringBack(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	ana := bed.Device(1)
	ana.Write("film", "good")
	ana.Wait()
	before := time.Now()
	ana.Write("film", "spoilt")
	ana.Wait()
	rollBack := snapshotServers(t, bed, false)
	bed.Shutdown(ana.Name)
	rewindAsAdministrator(t, bed, before)
	bed.RunAdmin("folder", "drop-history", "shared", "--yes").OK()
	rollBack()
	comeBack(t, bed, ana)
	ana.Wait()
	ana.Run("lock", ana.Path("film")).OK()
	said := bed.RunAdmin("decisions", "repeat").Stderr
	require.Len(t, ana.History("film"), 2)
	require.Contains(t, said, `"film" is left`)
	require.Contains(t, said, "history is kept")
}

func TestARepeatedRewindLeavesTheFileThatTheFirstLeft(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 1), t.TempDir()
	ana := bed.Device(1)
	ana.Write("film", "good")
	ana.Write("locked", "old")
	ana.Wait()
	before := time.Now()
	ana.Write("film", "spoilt")
	ana.Write("locked", "in use")
	ana.Wait()
	take(bed, archive)
	ana.Run("lock", ana.Path("locked")).OK()
	bed.Shutdown(ana.Name)
	rewindAsAdministrator(t, bed, before)

	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	openRestored(t, bed, ana)
	require.Equal(t, "good", ana.Read("film"))
	require.Equal(t, "in use", ana.Read("locked"))
	require.Len(t, ana.History("locked"), 2)
}

func TestARepeatedPurgeLeavesAFileThatWasSavedSinceAndNamesIt(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	ana := bed.Device(1)
	ana.Write("report", "secret 1")
	ana.Write("key", "secret 2")
	ana.Wait()
	rollBack := snapshotServers(t, bed, false)
	bed.RunAdmin("purge", "shared/report", "--yes").OK()
	bed.RunAdmin("purge", "shared/key", "--yes").OK()
	ana.Wait()
	rollBack()
	ana.Wait()
	require.Equal(t, "secret 1", ana.Read("report"))
	ana.Write("report", "new work")
	require.NoError(t, os.Rename(ana.Path("key"), ana.Path("moved")))
	ana.Wait()
	bed.RunAdmin("decisions", "repeat").Fails(1, `"report" is not purged`)
	ana.Wait()
	require.Equal(t, "new work", ana.Read("report"))
	require.NoFileExists(t, ana.Path("moved"))
	bed.RunAdmin("purge", "shared/report", "--yes").OK()
	bed.RunAdmin("decisions", "repeat").OK()
}

func TestRepeatedRewindsKnowEachOtherByTheirFirstAuthorAndTime(t *testing.T) {
	t.Parallel()
	bed, archive, home := testbed.Start(t, 1), t.TempDir(), filepath.Join(t.TempDir(), "console")
	bed.RunAdmin("add-admin", "console", home).OK()
	admin, err := cluster.OpenAdmin(home)
	require.NoError(t, err)
	defer admin.Close()
	folder, err := admin.Meta.Folder(t.Context(), "shared")
	require.NoError(t, err)
	rewind := func(toNs int64, device string) (madeNs int64) {
		request := &wire.RewindRequest{Folder: folder.Id, ToTimeNs: toNs, Device: device}
		plan, err := admin.PlanRewind(t.Context(), request)
		require.NoError(t, err)
		_, err = admin.Rewind(t.Context(), folder, request, plan, "in a test")
		require.NoError(t, err)
		page, err := admin.Meta.Snapshot(t.Context(), &wire.SnapshotRequest{Folder: folder.Id})
		require.NoError(t, err)
		return page.Cursor.TimeNs
	}
	ana := bed.Device(1)
	ana.Write("scene", "good")
	ana.Write("keys", "secret")
	ana.Wait()
	healthy := time.Now()
	ana.Write("scene", "spoilt")
	ana.Write("keys", "spoilt too")
	ana.Wait()
	spoilt := time.Now()
	take(bed, archive)
	bed.Shutdown(ana.Name)
	mended := rewind(healthy.UnixNano(), "")
	rewind(spoilt.UnixNano(), "") // A mistake, which the next takes back.
	rewind(mended, "console"+wire.AdministratorSuffix)
	bed.RunAdmin("folder", "drop-history", "shared", "--yes").OK()
	bed.RunAdmin("purge", "shared/keys", "--yes").OK()

	beginRestore(t, bed, archive)
	time.Sleep(time.Second) // No repeated revision is dated nearer than that.
	bed.RunAdmin("restore", "load", archive).OK()
	openRestored(t, bed, ana)
	require.Equal(t, "good", ana.Read("scene"))
	require.NoFileExists(t, ana.Path("keys"))
}
