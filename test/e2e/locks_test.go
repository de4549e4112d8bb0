package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// holders maps each locked path to its device.
func holders(result testbed.Result) map[string]string {
	var locks []struct{ Path, Device string }
	result.JSON(&locks)
	held := map[string]string{}
	for _, lock := range locks {
		held[strings.TrimPrefix(lock.Path, "shared/")] = lock.Device
	}
	return held
}

func locksOn(d testbed.Device) map[string]string { return holders(d.Run("locks", "--json")) }

func eventually(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testbed.Patience, 10*time.Millisecond)
}

// showsLocked waits for a device to hear, without being asked, of another's lock or of its end.
func showsLocked(t *testing.T, d testbed.Device, name string, locked bool) {
	t.Helper()
	eventually(t, func() bool {
		info, err := os.Stat(d.Path(name))
		return err == nil && (info.Mode()&0o222 == 0) == locked
	})
}

func conflictCopyOf(t *testing.T, d testbed.Device, stem string) string {
	t.Helper()
	copies, _ := filepath.Glob(d.Path(stem + " (conflict*"))
	require.Len(t, copies, 1)
	content, err := os.ReadFile(copies[0])
	require.NoError(t, err)
	return string(content)
}

// holdOpen has another process open a file for writing. finish has it write and close.
func holdOpen(t *testing.T, path string) (finish func(content string)) {
	cmd := exec.Command("bash", "-ec", `exec 3<>"$0"; echo open; read -r text; printf %s "$text" >&3; exec 3>&-`, path)
	in, _ := cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	require.NoError(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Process.Kill() })
	_, err := out.Read(make([]byte, 1))
	require.NoError(t, err, "it could not open %s", path)
	return func(content string) {
		fmt.Fprintln(in, content)
		require.NoError(t, cmd.Wait())
	}
}

func TestALockKeepsOtherDevicesOut(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	one, two := bed.Device(1), bed.Device(2)
	one.Write("art/a.psd", "first")
	one.Write("art/.a.psd.swp", "ignored")
	one.Write("other", "other")
	one.Run("lock", one.Path("art/a.psd")).OK()
	showsLocked(t, two, "art/a.psd", true)

	two.Run("lock", two.Path("art/a.psd")).Fails(1, "locked by dev1")
	two.Run("unlock", two.Path("art/a.psd")).Fails(1, "locked by dev1")
	two.Run("restore", two.Path("art/a.psd"), "--revision", two.History("art/a.psd")[0].Revision).Fails(1, "locked by dev1")
	one.Run("lock", one.Path("typo/a.psd")).Fails(1, "no such file")
	one.Run("lock", one.Path("art/.a.psd.swp")).Fails(1, "only on this device")
	bed.Sync()
	a := two.Path("art/a.psd")
	for what, err := range map[string]error{
		"write": os.WriteFile(a, nil, 0o644), "truncate": os.Truncate(a, 1), "delete": os.Remove(a), "chmod": os.Chmod(a, 0o666),
		"move": os.Rename(a, two.Path("b")), "replace": os.Rename(two.Path("other"), a), "move its directory": os.Rename(two.Path("art"), two.Path("x")),
	} {
		require.ErrorIs(t, err, syscall.EACCES, what)
	}
	require.Equal(t, "first", two.Read("art/a.psd"))
	require.Contains(t, two.Run("status").OK(), "shared/art/a.psd, by dev1")
	require.Len(t, two.History("art/a.psd"), 1, "a lock is no revision")

	// Its holder's saves, fast and slow, and moves.
	for _, script := range []string{
		"echo 1 > tmp; mv tmp art/a.psd",
		"mv art/a.psd art/a.psd~; echo 2 > art/a.psd; rm art/a.psd~",
		"mv art/a.psd art/a.psd1; $VOUCH wait; echo 3 > art/a.psd",
		"rm art/a.psd; $VOUCH wait; echo 4 > art/a.psd",
		"mv art/a.psd art/b.psd; $VOUCH wait; mv art x; $VOUCH wait; mv x art; mv art/b.psd art/a.psd",
	} {
		shell(t, one.Path("."), "VOUCH="+testbed.Program+"; "+script)
		one.Wait()
		require.Equal(t, map[string]string{"art/a.psd": "dev1"}, locksOn(two), script)
	}

	// A crash of its holder and of each metadata server, and a restart of the other device while offline.
	for _, name := range []string{"dev1", "meta1", "meta2", "meta3"} {
		bed.Kill(name)
		if bed.Restart(name); name != "dev1" {
			bed.AwaitReady(name)
		}
	}
	bed.Sync()
	two.Run("pause", "--persist").OK()
	bed.Shutdown("dev2")
	bed.Restart("dev2")
	showsLocked(t, two, "art/a.psd", true)
	require.Contains(t, two.Run("locks").Stderr, "as last heard of")
	two.Run("lock", two.Path("other")).Fails(1, "paused")
	two.Run("resume").OK()

	// The next holder starts from the last save, with no wait in between.
	writeRandom(t, one.Path("art/a.psd"), 20<<20, 0o644)
	one.Run("unlock", one.Path("art/a.psd")).OK()
	two.Run("lock", a).OK()
	require.True(t, one.Read("art/a.psd") == two.Read("art/a.psd"))
	two.Write("art/a.psd", "second")
	showsLocked(t, one, "art/a.psd", true)

	// An administrator breaks it, and revoking a device ends its locks.
	require.Equal(t, map[string]string{"art/a.psd": "dev2"}, holders(bed.RunAdmin("lock", "list", "--json")))
	bed.RunAdmin("lock", "break", "shared/art").Fails(1, "directory")
	bed.RunAdmin("lock", "break", "shared/art/a.psd").OK()
	require.Contains(t, bed.RunAdmin("audit").OK(), `done: break the lock of dev2 on "shared/art/a.psd"`)
	bed.Sync()
	require.Contains(t, two.Run("status").OK(), "an administrator broke it")
	require.Zero(t, two.Status().Conflicts)
	two.Run("lock", a).OK()
	showsLocked(t, one, "art/a.psd", true)
	bed.RunAdmin("device", "revoke", "dev2").OK()
	showsLocked(t, one, "art/a.psd", false)
}

func TestAReusedNameHoldsNoLock(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	one, two := bed.Device(1), bed.Device(2)
	two.Write("theirs", "x")
	two.Run("lock", two.Path("theirs")).OK()
	one.Write("ours", "x")
	one.Run("lock", one.Path("ours")).OK()
	bed.Shutdown("dev1")
	bed.RunAdmin("device", "revoke", "dev1").OK()
	bed.RunAdmin("device", "add", "dev1", "--write", "shared").OK()
	require.Equal(t, map[string]string{"theirs": "dev2"}, holders(bed.RunAdmin("lock", "list", "--json")))
}

func TestWorkDoneWithoutALockIsKept(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 3)
	one, two := bed.Device(1), bed.Device(2)
	names := []string{"edited", "replaced", "deleted", "moved", "d/inside"}
	for _, name := range names {
		one.Write(name, name)
	}
	bed.Sync()
	two.Run("pause").OK()
	for _, name := range names {
		one.Run("lock", one.Path(name)).OK()
	}
	shell(t, two.Path("."), "printf one > edited; printf two > edited; printf new > tmp; mv tmp replaced; rm deleted; mv moved away; mv d e; printf kept > e/new")
	two.Run("resume").OK()
	require.Len(t, bed.RequireSame(), len(names)+4)
	for _, name := range names {
		require.Equal(t, name, two.Read(name))
		require.Len(t, two.History(name), 1)
	}
	require.Equal(t, []string{"two", "new", "kept"}, []string{conflictCopyOf(t, one, "edited"), conflictCopyOf(t, one, "replaced"), one.Read("d/new")})

	// Devices that race for a lock take turns, and each adds to what the last one saved.
	const rounds = 4
	one.Write("count", "")
	bed.Sync()
	var racers sync.WaitGroup
	for n := 1; n <= 3; n++ {
		racers.Go(func() {
			shell(t, bed.Device(n).Path("."), fmt.Sprintf(`for i in $(seq %d); do
				until said=$(%[2]s lock count 2>&1); do [[ $said = *"locked by dev"* ]]; done
				{ cat count; printf x; } > .next-%d; mv .next-%[3]d count; %[2]s unlock count
			done`, rounds, testbed.Program, n))
		})
	}
	racers.Wait()
	bed.RequireSame()
	require.Equal(t, strings.Repeat("x", 3*rounds), one.Read("count"))
	require.Equal(t, 2, one.Status().Conflicts)
}

func TestOpeningAListedFileTakesItsLock(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	one, two := bed.Device(1), bed.Device(2)
	one.Write(".vouchlocks", "\ufeff# Cannot be merged\r\n*.psd \r\n")
	one.Write("A.PSD", "")
	one.Write("notes.txt", "")
	bed.Sync()

	unlisted, finish := holdOpen(t, one.Path("notes.txt")), holdOpen(t, one.Path("A.PSD"))
	require.ErrorIs(t, os.WriteFile(two.Path("A.PSD"), nil, 0o644), syscall.EACCES)
	one.Wait()
	require.Equal(t, map[string]string{"A.PSD": "dev1"}, locksOn(two))
	unlisted("")
	finish("one")
	showsLocked(t, two, "A.PSD", false)

	// Each open gets the last holder's save, however slowly that arrives.
	two.Run("limit", "--download", "2MB").OK()
	writeRandom(t, one.Path("A.PSD"), 5<<20, 0o644)
	one.Wait()
	showsLocked(t, two, "A.PSD", false)
	shell(t, two.Path("."), "printf more >> A.PSD")
	bed.RequireSame()
	require.Equal(t, []int{5<<20 + 4, 0}, []int{len(one.Read("A.PSD")), one.Status().Conflicts})
	require.Empty(t, locksOn(one))

	// Offline the open goes ahead, and the lock follows with the connection.
	two.Run("pause").OK()
	finish = holdOpen(t, two.Path("A.PSD"))
	require.Contains(t, two.Run("status").OK(), "open for writing without its lock")
	two.Run("resume").OK()
	showsLocked(t, one, "A.PSD", true)
	finish("two")
	showsLocked(t, one, "A.PSD", false)

	// A crash closes the file.
	holdOpen(t, two.Path("A.PSD"))
	showsLocked(t, one, "A.PSD", true)
	bed.Kill("dev2")
	bed.Restart("dev2")
	showsLocked(t, one, "A.PSD", false)

	one.Write(".vouchlocks", "*\x00.\x00")
	require.Contains(t, one.Run("status").OK(), "save it as UTF-8")
}
