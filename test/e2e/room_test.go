package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device"
	"vouch/internal/health"
	"vouch/internal/testbed"
	"vouch/internal/usage"
)

func usageOf(bed *testbed.Bed, folder string) usage.Folder {
	var rows []usage.Folder
	bed.RunAdmin("folder", "usage", folder, "--json").JSON(&rows)
	return rows[0]
}

// addScratch gives both devices a second folder, which they reach as ../scratch.
func addScratch(bed *testbed.Bed, t *testing.T) {
	bed.RunAdmin("folder", "create", "scratch").OK()
	bed.RunAdmin("member", "add", "scratch", "dev1", "dev2").OK()
	for n := 1; n <= 2; n++ {
		soon(t, "the folder appears", func() bool { return exists(bed.Device(n).Path("../scratch")) })
	}
}

func awaitProblem(t *testing.T, dev testbed.Device, words string) {
	t.Helper()
	soon(t, "status says: "+words, func() bool { return strings.Contains(fmt.Sprint(dev.Status().Problems), words) })
}

func awaitSame(t *testing.T, bed *testbed.Bed, name string) {
	t.Helper()
	want := bed.Device(1).Read(name)
	soon(t, name+" arrives", func() bool {
		got, _ := os.ReadFile(bed.Device(2).Path(name))
		return string(got) == want
	})
}

// smallDisks mounts one for each block server of a cluster that is yet to start in dir.
func smallDisks(t *testing.T, dir, size string) (disks []string) {
	if os.Geteuid() != 0 {
		t.Skip("mounting small disks needs root")
	}
	for n := 1; n <= 4; n++ {
		disk := filepath.Join(dir, fmt.Sprint("block", n), "data")
		require.NoError(t, os.MkdirAll(disk, 0o700))
		require.NoError(t, syscall.Mount("tmpfs", disk, "tmpfs", 0, "size="+size))
		t.Cleanup(func() { require.NoError(t, syscall.Unmount(disk, syscall.MNT_DETACH)) })
		disks = append(disks, disk)
	}
	return disks
}

func usedBytes(t *testing.T, disks []string) (used uint64) {
	for _, disk := range disks {
		var stat syscall.Statfs_t
		require.NoError(t, syscall.Statfs(disk, &stat))
		used += (stat.Blocks - stat.Bfree) * uint64(stat.Bsize)
	}
	return used
}

func TestAScratchFolderThatFillsTheDisksStopsAloneAndCanBeFreed(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	disks := smallDisks(t, dir, "256m")
	bed := testbed.StartIn(t, dir, 2)
	addScratch(bed, t)
	writer := bed.Device(1)

	// The disks hold about 290 MiB with three copies, and all but the last of this becomes history.
	const renders, render = 22, 16 << 20
	for range renders {
		writeRandom(t, writer.Path("../scratch/render"), render, 0o644)
		soon(t, "it is saved or stopped", func() bool {
			status := writer.Status()
			return status.Open+status.Pending == 0 || len(status.Problems) > 0
		})
	}
	awaitProblem(t, writer, "this folder has had its share of the last room")
	counted(t, bed, health.StoppedFolders, 1)
	bed.RunAdmin("cluster", "status").Fails(1, `"scratch" has had its share`)

	for i := range 20 {
		writer.Write(fmt.Sprint("note", i), strings.Repeat(fmt.Sprint(i), 4000))
	}
	writeRandom(t, writer.Path("picture"), 1<<20, 0o644)
	awaitSame(t, bed, "note19")
	awaitSame(t, bed, "picture")
	require.Positive(t, writer.Status().Pending)

	bed.RunAdmin("folder", "drop-history", "scratch").Fails(1, "nothing was changed")
	full := usedBytes(t, disks)
	require.Greater(t, usageOf(bed, "scratch").StoredBytes, uint64(200<<20))
	writer.Run("pause").OK()
	for _, disk := range disks[:2] { // Another program takes even what is kept for rewriting packs.
		require.ErrorIs(t, os.WriteFile(disk+"/other", make([]byte, 128<<20), 0o600), syscall.ENOSPC)
	}
	bed.RunAdmin("folder", "drop-history", "scratch", "--yes").OK()
	require.NoError(t, errors.Join(os.Remove(disks[0]+"/other"), os.Remove(disks[1]+"/other")))
	require.Equal(t, usage.Folder{Name: "scratch", Files: 1, FileBytes: render, StoredBytes: render}, usageOf(bed, "scratch"))
	t.Logf("the disks held %d MiB, and now %d", full>>20, usedBytes(t, disks)>>20)
	require.Less(t, usedBytes(t, disks), uint64(4*render+16<<20))
	counted(t, bed, health.InReserve, 0)
	writer.Run("resume").OK()
	awaitSame(t, bed, "../scratch/render")

	writer.Write("../scratch/deep/er/file", "scratch")
	bed.Sync()
	away := bed.Device(2)
	away.Run("pause").OK()
	away.Write("../scratch/deep/er/file", "edited offline")
	bed.RunAdmin("folder", "empty", "scratch", "--yes").OK()
	require.Equal(t, usage.Folder{Name: "scratch"}, usageOf(bed, "scratch"))
	require.Less(t, usedBytes(t, disks), uint64(24<<20))
	writer.Wait()
	require.Empty(t, testbed.Tree(t, writer.Path("../scratch")))
	away.Run("resume").OK()
	require.Len(t, bed.RequireSame(), 21)
	for _, dev := range []testbed.Device{writer, away} {
		require.Len(t, testbed.Tree(t, dev.Path("../scratch")), 3)
		require.Equal(t, "edited offline", dev.Read("../scratch/deep/er/file"))
		require.Zero(t, dev.Status().Quarantined)
		require.Empty(t, dev.Status().Problems)
	}
	audit := bed.RunAdmin("audit").OK()
	require.Contains(t, audit, `done: drop the history of "scratch"`)
	require.Contains(t, audit, `done: empty "scratch" and drop its history: 4 files and directories deleted`)
	soon(t, "every block has three copies", func() bool { return bed.RunAdmin("fsck").Code == 0 })
}

func TestAQuotaKeepsSavesOnTheirDeviceUntilTheyFit(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	addScratch(bed, t)
	writer := bed.Device(1)
	bed.RunAdmin("folder", "quota", "scratch", "1,5GiB").Fails(2, "ambiguous")
	bed.RunAdmin("folder", "quota", "nowhere", "1GiB").Fails(1, "no folder")
	bed.RunAdmin("folder", "quota", "scratch", "20MiB").OK()
	writeRandom(t, writer.Path("../scratch/old"), 19<<20, 0o644)
	bed.Sync()
	want := usage.Folder{Name: "scratch", Files: 1, FileBytes: 19 << 20, StoredBytes: 19 << 20, QuotaBytes: 20 << 20, NearQuota: true}
	require.Equal(t, want, usageOf(bed, "scratch"))
	counted(t, bed, health.NearQuota, 1)
	soon(t, "the metrics name the folder", func() bool {
		response, err := http.Get(strings.TrimSuffix(bed.Server("meta1").Ready, "ready") + "metrics")
		require.NoError(t, err)
		defer response.Body.Close()
		metrics, _ := io.ReadAll(response.Body)
		return strings.Contains(string(metrics), fmt.Sprintf(`vouch_folder_stored_bytes{folder="scratch"} %g`, float64(19<<20)))
	})
	var seen []usage.Folder
	bed.Device(2).Run("usage", "--json").JSON(&seen)
	require.Equal(t, []usage.Folder{want, {Name: "shared"}}, seen)

	writeRandom(t, writer.Path("../scratch/new"), 12<<20, 0o644)
	awaitProblem(t, writer, "does not fit the folder's quota of 20 MiB")
	counted(t, bed, health.OverQuota, 1)
	require.Contains(t, bed.RunAdmin("cluster", "status").Stderr, `"scratch" has saves that do not fit its quota`)
	require.Equal(t, want, usageOf(bed, "scratch"))
	writer.Write("elsewhere", "goes on")
	awaitSame(t, bed, "elsewhere")
	require.NoError(t, os.Remove(writer.Path("../scratch/old")))
	require.NoError(t, os.Remove(writer.Path("elsewhere")))
	soon(t, "a later deletion elsewhere goes on", func() bool { return !exists(bed.Device(2).Path("elsewhere")) })

	bed.Kill("dev1")
	bed.Restart("dev1")
	soon(t, "it is mounted", func() bool { return writer.Run("status").Code == 0 })
	awaitProblem(t, writer, "quota")
	require.NoFileExists(t, bed.Device(2).Path("../scratch/new"))
	require.NoError(t, os.Remove(bed.Device(2).Path("../scratch/old")), "its deletion waits behind the save")
	bed.Device(2).Wait()
	bed.RunAdmin("folder", "drop-history", "scratch", "--yes").OK()
	awaitSame(t, bed, "../scratch/new")
	counted(t, bed, health.NearQuota, 0)
	require.Contains(t, bed.RunAdmin("audit").OK(), `done: set the quota of "scratch" to 20 MiB`)
}

func TestBlocksThatAreNeverCommittedCountAgainstAQuota(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	writer := bed.Device(1)
	bed.RunAdmin("folder", "quota", "shared", "16MiB").OK()
	writeRandom(t, writer.Path("too large"), 100<<20, 0o644)
	awaitProblem(t, writer, "quota")
	require.Zero(t, usageOf(bed, "shared").StoredBytes)
	require.LessOrEqual(t, usageOf(bed, "shared").UploadBytes, uint64(16<<20))
	var report struct{ Servers []health.Server }
	require.NoError(t, json.Unmarshal([]byte(bed.RunAdmin("cluster", "status", "--json").Stdout), &report))
	for _, server := range report.Servers {
		require.LessOrEqual(t, server.Block.GetCopies(), uint64(4), server.Name)
	}
	bed.RunAdmin("gc", "--grace", "0").OK()
	require.Zero(t, usageOf(bed, "shared").UploadBytes)

	writer.Write("behind it", "fits")
	require.NoError(t, os.Remove(writer.Path("too large")))
	awaitProblem(t, writer, "shared/too large this is the first save that waits for room")
	writer.Run("discard", writer.Path("too large")).OK()
	writer.Wait()
	require.Equal(t, 1, writer.Status().Quarantined)
	require.Equal(t, usage.Folder{Name: "shared", Files: 1, FileBytes: 4, StoredBytes: 4, QuotaBytes: 16 << 20}, usageOf(bed, "shared"))
}

func TestDiscardingAHeldFileKeepsItsSaveThatWaitsForRoom(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	writer := bed.Device(1)
	writer.Write("doc", "one")
	writer.Wait()
	bed.RunAdmin("folder", "quota", "shared", "1MiB").OK()
	whole := strings.Repeat("two", 1<<20)
	writer.Write("doc", whole)
	awaitProblem(t, writer, "quota")
	require.Error(t, exec.Command("sh", "-c", `exec >"$0"; echo half; exit 143`, writer.Path("doc")).Run())
	awaitProblem(t, writer, "held")
	writer.Run("discard", writer.Path("doc")).OK()
	bed.RunAdmin("folder", "quota", "shared", "none").OK()
	bed.Sync()
	require.True(t, writer.Read("doc") == whole)
}

func TestADeviceIsEnrolledWithADiskBudget(t *testing.T) {
	t.Parallel()
	bed, home := testbed.Start(t, 1), t.TempDir()
	token := strings.TrimSpace(bed.RunAdmin("device", "add", "laptop").OK())
	enrol := []string{"enrol", token, "--state", home + "/state", "--mount", home + "/mount", "--disk"}
	testbed.Run(t, append(enrol, "plenty")...).Fails(2, "not a size")
	testbed.Run(t, append(enrol, "200GiB")...).OK()
	testbed.Run(t, "enrol", strings.TrimSpace(bed.RunAdmin("device", "add", "laptop", "--keep").OK()), "--state", home+"/state").OK()
	settings, err := device.LoadSettings(home + "/state")
	require.NoError(t, err)
	require.Equal(t, uint64(200<<30), settings.DiskBudget.Bytes)
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}
