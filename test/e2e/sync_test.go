// Package e2e drives real processes through real mounts and the command line.
package e2e

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestMain(m *testing.M) { testbed.Main(m) }

func shell(t *testing.T, dir, script string) {
	t.Helper()
	cmd := exec.Command("bash", "-ec", script)
	cmd.Dir = dir
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s\n%s", script, output)
}

func writeRandom(t *testing.T, path string, size int64, perm os.FileMode) {
	t.Helper()
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, perm)
	require.NoError(t, err)
	var seed [32]byte
	copy(seed[:], strconv.FormatUint(rand.Uint64(), 16))
	_, err = io.CopyN(file, rand.NewChaCha8(seed), size)
	require.NoError(t, err)
	require.NoError(t, file.Close())
}

// mixedTree makes files that are mostly small, with some empty, executable, linked or of several blocks.
func mixedTree(t *testing.T, files int) string {
	root := t.TempDir()
	for i := range files {
		path := filepath.Join(root, fmt.Sprintf("d%d/e %d/file-%d-é.bin", i%17, i%5, i))
		switch {
		case i%400 == 399:
			writeRandom(t, path, 4<<20+rand.Int64N(6<<20), 0o644)
		case i%100 == 99:
			require.NoError(t, os.Symlink(fmt.Sprint("../target", i), filepath.Join(root, fmt.Sprint("link", i))))
		case i%50 == 1:
			writeRandom(t, path, 0, 0o644)
		case i%10 == 2:
			writeRandom(t, path, rand.Int64N(600<<10), 0o755)
		default:
			writeRandom(t, path, rand.Int64N(16<<10), 0o644)
		}
	}
	require.NoError(t, os.Mkdir(filepath.Join(root, "empty"), 0o755))
	return root
}

func TestEveryKindOfChangeSyncs(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	plain := t.TempDir()
	for i, script := range []string{
		"echo one > a; mkdir -p d/e; echo two > d/e/b; : > empty; ln -s d/e/b link",
		"echo more >> a; chmod +x d/e/b",
		"printf X | dd of=a bs=1 seek=2 conv=notrunc status=none",
		"truncate -s 3 a; truncate -s 9000000 empty",
		"mv d moved; mv a moved/e/a",
		"echo three > tmp; mv tmp moved/e/b; ln -sfn elsewhere link",
		"truncate -s 0 empty; rm moved/e/a",
		"rm -r moved; echo file > moved",
	} {
		shell(t, plain, script)
		shell(t, bed.Device(1+i%2).Path("."), script)
		require.Equal(t, testbed.Tree(t, plain), bed.RequireSame(), script)
	}

	stamp := time.Date(2001, 2, 3, 4, 5, 6, 7, time.UTC)
	require.NoError(t, os.Chtimes(bed.Device(1).Path("moved"), stamp, stamp))
	bed.Sync()
	info, err := os.Stat(bed.Device(2).Path("moved"))
	require.NoError(t, err)
	require.Equal(t, stamp, info.ModTime().UTC())
	for n := 1; n <= 2; n++ {
		require.Equal(t, testbed.Tree(t, plain), testbed.Tree(t, bed.Device(n).Stored(".")))
		status := bed.Device(n).Status()
		require.Empty(t, status.Problems)
		require.Zero(t, status.Conflicts+status.Quarantined+status.Held+status.Pending)
	}
}

func peakMemory(t *testing.T, pid int) int {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(t, err)
	kib, err := strconv.Atoi(regexp.MustCompile(`VmHWM:\s+(\d+)`).FindStringSubmatch(string(status))[1])
	require.NoError(t, err)
	return kib << 10
}

func TestATreeAndAGibibyteFileArriveWhole(t *testing.T) {
	t.Parallel()
	const size = 1 << 30
	bed := testbed.Start(t, 3)
	source := mixedTree(t, 2000)
	writeRandom(t, filepath.Join(source, "large"), size, 0o644)
	shell(t, source, fmt.Sprintf("cp -a . %q", bed.Device(1).Path(".")))
	require.Equal(t, testbed.Tree(t, source), bed.RequireSame())
	if os.Getenv("VOUCH_TEST_RACE") == "" { // The race detector multiplies memory.
		for _, device := range bed.Devices {
			t.Logf("%s peaked at %d MiB", device.Name, peakMemory(t, device.PID)>>20)
			require.Less(t, peakMemory(t, device.PID), size/2, "%s holds too much of the file in memory", device.Name)
		}
	}
}

func TestTwentyRacersLeaveOneChainWhicheverServerDies(t *testing.T) {
	t.Parallel()
	const racers = 20
	bed := testbed.Start(t, racers)
	for round, victim := range []string{"", "meta1", "block2", "gateway1", "meta3", "gateway2"} {
		dir := fmt.Sprint("round", round)
		bed.Device(1).Write(dir+"/cover.psd", "original")
		bed.Sync()
		var want []string
		for n := 1; n <= racers; n++ {
			bed.Device(n).Run("pause").OK()
			want = append(want, fmt.Sprint("by dev", n, " in round ", round))
			bed.Device(n).Write(dir+"/cover.psd", want[n-1])
		}
		var resuming sync.WaitGroup
		for n := 1; n <= racers; n++ {
			resuming.Go(func() { bed.Device(n).Run("resume") })
			if n == racers/2 && victim != "" {
				resuming.Wait()
				bed.Kill(victim)
			}
		}
		resuming.Wait()
		bed.RequireSame()

		reader := bed.Device(racers)
		entries, err := os.ReadDir(reader.Path(dir))
		require.NoError(t, err)
		var got []string
		for _, entry := range entries {
			require.Regexp(t, `^cover( \(conflict from dev\d+ .*\))?\.psd$`, entry.Name())
			got = append(got, reader.Read(dir+"/"+entry.Name()))
		}
		require.ElementsMatch(t, want, got, "with %q killed", victim)
		chain := reader.History(dir + "/cover.psd")
		require.Len(t, chain, 2)
		require.Equal(t, []string{"", chain[0].Revision}, []string{chain[0].Parent, chain[1].Parent})
		if victim != "" {
			bed.Restart(victim)
			bed.AwaitReady(victim)
		}
	}
}

func TestKillingAnyServerDuringACopyLosesNothing(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 3)
	want := t.TempDir()
	for _, server := range bed.Servers {
		source := mixedTree(t, 400)
		shell(t, want, fmt.Sprintf("cp -a %q %s", source, server.Name))
		copying := exec.Command("cp", "-a", source, bed.Device(1).Path(server.Name))
		require.NoError(t, copying.Start())
		require.Eventually(t, func() bool {
			entries, _ := os.ReadDir(bed.Device(2).Path(server.Name))
			return len(entries) > 0
		}, testbed.Patience, time.Millisecond)
		bed.Kill(server.Name)
		require.NoError(t, copying.Wait())
		bed.Sync()
		bed.Restart(server.Name)
		bed.AwaitReady(server.Name)
	}
	bed.Resume(4) // The new device has only the servers to learn from.
	require.Equal(t, testbed.Tree(t, want), bed.RequireSame())
}

func TestAnOfflineDeviceRestartsWithItsQueueAndCatchesUp(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	a, b := bed.Device(1), bed.Device(2)
	a.Write("old", "old")
	bed.Sync()
	b.Run("pause").OK()
	a.Write("from a", "a")
	b.Write("from b", "b")
	require.Equal(t, "old", b.Read("old"))
	b.Run("wait", "--timeout", "200ms").Fails(1, "")
	status := b.Status()
	require.False(t, status.Connected)
	require.Equal(t, 1, status.Pending)

	bed.Shutdown("dev2")
	bed.Restart("dev2")
	require.Eventually(t, func() bool { return b.Run("resume").Code == 0 }, testbed.Patience, 20*time.Millisecond)
	require.Len(t, bed.RequireSame(), 3)
	require.Equal(t, "b", a.Read("from b"))
	require.Len(t, a.History("from b"), 1)
}

func TestAnyRevisionCanBeReadAndRestored(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	a, b := bed.Device(1), bed.Device(2)
	versions := []string{"first", strings.Repeat("second", 1<<20), "third"}
	for _, content := range versions {
		a.Write("notes", content)
		a.Wait()
	}
	b.Wait()
	chain := b.History("notes")
	require.Len(t, chain, len(versions))
	for i, revision := range chain {
		require.Equal(t, "dev1", revision.Device)
		require.True(t, versions[i] == b.Run("cat", b.Path("notes"), "--revision", revision.Revision).OK(), "revision %d", i)
	}
	b.Run("restore", b.Path("notes"), "--revision", chain[0].Revision).OK()
	require.Len(t, bed.RequireSame(), 1)
	require.Equal(t, "first", a.Read("notes"))
	require.Equal(t, chain[2].Revision, a.History("notes")[3].Parent)
}
