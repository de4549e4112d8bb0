package apps

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device"
	"vouch/internal/device/store/shm"
	"vouch/internal/identity"
	"vouch/internal/testbed"
)

func TestCommandsFindTheirDevice(t *testing.T) {
	bed, a, _ := pair(t)
	a.Write("dir/f", "one")
	bed.Sync()
	vouch := testbed.Program
	require.Contains(t, sh(t, a, vouch+" status"), "dev1: up to date")
	for _, command := range []string{
		"cd dir; vouch log f", "cd dir; vouch log shared/dir/f", "cd /; vouch log " + a.Path("dir/f"),
		"cd /; vouch log shared/dir/f --state " + a.State, "ln -s $PWD $OUTSIDE/link; cd $OUTSIDE; vouch log link/dir/f",
	} {
		require.Contains(t, sh(t, a, strings.Replace(command, "vouch ", vouch+" ", 1)), "shared/dir/f", command)
	}
	a.Run("log", "/etc/passwd").Fails(1, "not inside the mount")
	a.Run("log", a.Path("typo")).Fails(1, "no record")
	a.Run("cat", a.Path("dir/f")).Fails(2, "revision")
	a.Run("cat", a.Path("dir/f"), "--revision", "xyz").Fails(1, "no revision")
	a.Run("device").Fails(1, "already running")
	testbed.Run(t, "status", "--state", t.TempDir()).Fails(1, "no device is enrolled")
}

func TestDoctorNamesTheFault(t *testing.T) {
	bed, a, _ := pair(t)
	a.Run("doctor").OK()
	offline(a)
	a.Run("doctor").Fails(1, "vouch resume")
	a.Run("wait", "--timeout", "100ms").Fails(1, "paused")
	a.Run("log", a.Path(".")).Fails(1, "paused")
	online(a)
	bed.RunAdmin("device", "revoke", "dev1").OK()
	eventually(t, "doctor sees the revocation", func() bool { return strings.Contains(a.Run("doctor").Stderr, "refuses this device") })
	bed.Shutdown("dev1")
	a.Run("doctor").Fails(1, "not running")
}

func TestHistoryRestoresFilesAndTrees(t *testing.T) {
	bed, a, b := pair(t)
	for _, content := range []string{"one", "two"} {
		a.Write("project/sub/f", content)
		bed.Sync()
	}
	b.Run("restore", b.Path("project/sub/f"), "--revision", b.History("project/sub/f")[0].Revision[:10]).OK()
	require.Equal(t, "one", b.Read("project/sub/f"))
	sh(t, b, "echo g > project/g; ln -s g project/link; mkdir project/empty")
	whole := requireUntroubled(t, bed)
	require.Equal(t, []string{"one", "two", "one"}, versions(a, "project/sub/f"))

	sh(t, a, "rm -r project")
	bed.Sync()
	require.Regexp(t, `^REVISION.*\n.* deleted +shared/project\n$`, b.Run("log", b.Path("."), "--last", "1").OK())
	require.Regexp(t, `deleted +shared/project/sub/f`, b.Run("log", b.Path(".")).OK())
	require.Equal(t, "two", b.Run("cat", b.Path("project/sub/f"), "-r", b.History("project/sub/f")[1].Revision).OK())
	b.Run("restore", b.Path("project")).OK()
	require.Equal(t, whole, requireUntroubled(t, bed))
	b.Run("restore", b.Path("project")).Fails(2, "not deleted")
}

func TestRewindUndoesOneDevice(t *testing.T) {
	bed, a, b := pair(t)
	bed.RunAdmin("folder", "threshold", "shared", "100000").OK() // So that all of the damage spreads.
	sh(t, a, "mkdir d; for i in $(seq 1500); do echo $i > d/$i; done; echo 1 > moved; echo 1 > removed")
	bed.Sync()
	want, moment := contents(t, a), time.Now().Format(time.RFC3339Nano)
	sh(t, b, "for f in d/*; do echo encrypted > $f; done; mv moved moved.locked; rm removed; echo pay > README")
	a.Write("honest", "work")
	want["honest"] = "work"
	damaged, before := settle(t, bed), commits(a)
	var told struct{ Doubted, Held, Conflicts, Quarantined int }
	a.Run("status", "--json").JSON(&told)
	require.Equal(t, [2]int{1500, 0}, [2]int{told.Doubted, told.Held + told.Conflicts + told.Quarantined})
	require.Contains(t, a.Run("status").OK(), "shared/d: and 997 or more others like that")
	require.Empty(t, b.Status().Problems)

	rewind := []string{"rewind", "shared", "--to", moment, "--device", "dev2"}
	require.Contains(t, a.Run(append(rewind, "--dry-run")...).OK(), "shared/README")
	a.Run(rewind...).Fails(1, "nothing was changed")
	require.Equal(t, damaged, bed.RequireSame())
	a.Run(append(rewind, "--yes")...).OK()
	require.Equal(t, want, contents(t, a))
	requireUntroubled(t, bed)
	require.Greater(t, commits(a), before+1500)

	a.Run("rewind", "shared", "--to", moment, "--yes").OK()
	require.NoFileExists(t, a.Path("honest"))
	a.Run("rewind", "shared", "--to", "01/02/2027").Fails(2, "not a time")
}

func TestConflictsAreListedAndResolved(t *testing.T) {
	bed, a, b := pair(t)
	sh(t, a, "echo base | tee x.txt y.txt z.txt")
	bed.Sync()
	offline(b)
	sh(t, a, "echo a | tee x.txt y.txt z.txt")
	sh(t, b, "echo b | tee x.txt y.txt z.txt")
	online(a, b)
	bed.Sync()
	var conflicts []struct{ Path, Original string }
	a.Run("conflicts", "--json").JSON(&conflicts)
	require.Len(t, conflicts, 3)
	require.Equal(t, 3, b.Status().Conflicts)
	a.Run("conflicts", "resolve", a.Path("x.txt"), "--keep", "original").OK()
	a.Run("conflicts", "resolve", a.Path("y.txt"), "--keep", "copy").OK()
	sh(t, a, "mv z*conflict* both.txt")
	requireUntroubled(t, bed)
	require.Equal(t, map[string]string{"x.txt": "a\n", "y.txt": "b\n", "z.txt": "a\n", "both.txt": "b\n"}, contents(t, b))
	require.Equal(t, []string{"base\n", "a\n", "b\n"}, versions(b, "y.txt"))
}

func TestAConflictBetweenAFileAndADirectoryIsResolved(t *testing.T) {
	bed, a, b := pair(t)
	offline(b)
	sh(t, a, "echo file > x")
	sh(t, b, "mkdir x; echo inside > x/f")
	online(a, b)
	bed.Sync()
	a.Run("conflicts", "resolve", a.Path("x"), "--keep", "original").Fails(1, "with files in it")
	a.Run("conflicts", "resolve", a.Path("x"), "--keep", "copy").OK()
	requireUntroubled(t, bed)
	require.Equal(t, map[string]string{"x/f": "inside\n"}, contents(t, b))
}

func TestQuarantineNeverRestoresAFragmentOverItsFile(t *testing.T) {
	bed, a, _ := pair(t)
	content := strings.Repeat(random(4<<20), 17)
	a.Write("large", content)
	bed.Sync()
	overwrite(t, a.Stored("large"), 100, []byte("rot"))
	a.Run("scrub").OK()
	id := quarantine(a)[0].ID
	a.Run("quarantine", "restore", id).Fails(1, "--to")
	a.Run("quarantine", "restore", id, "--to", a.Path("large")).Fails(1, "exists")
	outside := t.TempDir() + "/evidence"
	a.Run("quarantine", "restore", id, "--to", outside).OK()
	require.Equal(t, "rot", sh(t, a, "dd status=none bs=1 skip=100 count=3 if="+outside))
	a.Run("quarantine", "drop", id).OK()
	a.Run("quarantine", "drop", id).Fails(1, "no such item")
	settle(t, bed)
	require.Empty(t, a.Status().Problems)
	require.Equal(t, 1, a.Status().Repaired)
	require.True(t, content == a.Read("large"))
}

func TestFilesOnDemand(t *testing.T) {
	bed, a, b := pair(t)
	const size = 32 << 20
	b.Run("limit", "--disk", "40MiB").OK()
	content := map[string]string{}
	for i := range 4 {
		name := fmt.Sprint("reel", i)
		content[name] = random(size)
		a.Write(name, content[name])
	}
	bed.Sync()
	require.LessOrEqual(t, count(b).Stored, 40<<20)

	b.Run("evict", b.Path(".")).OK()
	require.Zero(t, count(b).Stored)
	received := count(b).Received
	reel, part := open(t, b, "reel0", os.O_RDONLY), make([]byte, 10)
	_, err := reel.ReadAt(part, size/2)
	require.NoError(t, errors.Join(err, reel.Close()))
	require.Equal(t, content["reel0"][size/2:][:10], string(part))
	require.Less(t, count(b).Received-received, size/2, "a small read fetched most of the file")

	b.Run("pin", b.Path("reel1")).OK()
	offline(b)
	b.Write("unsaved", "mine")
	b.Run("evict", b.Path(".")).OK()
	require.True(t, content["reel1"] == b.Read("reel1"))
	require.Equal(t, "mine", b.Read("unsaved"))
	_, err = os.ReadFile(b.Path("reel2"))
	require.ErrorIs(t, err, syscall.EIO)
	online(b)

	overwrite(t, b.Path("reel3"), 5<<20, []byte("edit"))
	settle(t, bed)
	require.True(t, content["reel3"][:5<<20]+"edit"+content["reel3"][5<<20+4:] == a.Read("reel3"))
	b.Run("unpin", b.Path("reel1")).OK()
	b.Run("evict", b.Path(".")).OK()
	require.Zero(t, count(b).Stored)
}

func TestPlayingAFileLargerThanTheBudgetEvictsNothingElse(t *testing.T) {
	bed, a, b := pair(t)
	const size = 200 << 20
	b.Run("limit", "--disk", "8MiB").OK()
	film := random(size)
	a.Write("notes", "kept")
	a.Write("film", film)
	bed.Sync()
	received, player, frames := count(b).Received, open(t, b, "film", os.O_RDONLY), make([]byte, 4<<20)
	for offset := 0; offset < size; offset += len(frames) {
		_, err := io.ReadFull(player, frames)
		require.NoError(t, err)
		require.True(t, film[offset:][:len(frames)] == string(frames))
		require.FileExists(t, b.Stored("notes"))
		time.Sleep(150 * time.Millisecond)
	}
	require.NoError(t, player.Close())
	require.Less(t, count(b).Received-received, size*3/2, "evictions threw its read-ahead away")
	eventually(t, "the budget holds", func() bool { return count(b).Stored <= 8<<20 })
}

func TestAFiveTerabyteFolderIsUsableWithinASmallBudget(t *testing.T) {
	bed, a, b := pair(t)
	b.Run("limit", "--disk", "100MiB").OK()
	sh(t, a, "for i in 1 2 3 4 5; do echo reel $i | dd of=$i bs=1G seek=1000; truncate -s 1T $i; done")
	bed.Sync()
	require.Equal(t, "reel 3", sh(t, b, "dd if=3 bs=1 skip=1000G count=7 status=none"))
	sh(t, b, "printf cut | dd of=2 bs=1 seek=1000G conv=notrunc")
	bed.Sync()
	require.Equal(t, "cutl 2", sh(t, a, "dd if=2 bs=1 skip=1000G count=7 status=none"))
	require.Less(t, count(b).Received, 32<<20)
	require.Equal(t, "1", sh(t, b, "echo $(($(du -sm "+b.State+" | cut -f1) < 300))"))
}

func TestAReadOnDemandFailsRatherThanHangs(t *testing.T) {
	bed, a, _ := pair(t)
	content := random(2 << 20)
	a.Write("f", content)
	bed.Sync()
	a.Run("evict", a.Path("f")).OK()
	bed.Resume(2) // This empties the gateways' caches.
	blockServers := []string{"block1", "block2", "block3", "block4"}
	for _, name := range blockServers {
		bed.Kill(name)
	}
	_, err := open(t, a, "f", os.O_RDONLY|syscall.O_DIRECT).Read(make([]byte, 4096))
	require.ErrorIs(t, err, syscall.EIO)
	for _, name := range blockServers {
		bed.Restart(name)
	}
	eventually(t, "it can be read", func() bool {
		got, err := os.ReadFile(a.Path("f"))
		return err == nil && string(got) == content
	})
}

func TestIgnoredFilesStayLocal(t *testing.T) {
	bed, a, b := pair(t)
	a.Write(".vouchignore", "\ufeffbuild/\r\n*.o\r\n")
	bed.Sync()
	sh(t, a, "mkdir -p build/deep; echo a | tee build/deep/out main.o main.c")
	sh(t, b, "echo b > main.o")
	bed.Sync()
	bed.Kill("dev1")
	bed.Restart("dev1")
	bed.Sync()
	a.Run("scrub").OK()
	require.Empty(t, quarantine(a))
	require.Equal(t, "a\na", sh(t, a, "cat build/deep/out main.o"))
	require.Equal(t, "main.c\nmain.o\nb", sh(t, b, "ls; cat main.o"))

	sh(t, a, "mv build/deep released; rm main.o")
	bed.Sync()
	require.Equal(t, "a\nb", sh(t, b, "cat released/out main.o"))
	sh(t, a, "echo kept > build/log; echo '*.o' > .vouchignore")
	bed.Sync()
	require.NoDirExists(t, b.Path("build"))
	require.Contains(t, a.Run("status").OK(), "shared/build/log")
	a.Run("accept", a.Path("build")).OK()
	bed.Sync()
	require.Equal(t, "kept\n", b.Read("build/log"))
}

func TestReadersAndRemovedMembers(t *testing.T) {
	bed, a, b := pair(t)
	a.Write("f", "shared")
	bed.Sync()
	bed.RunAdmin("member", "add", "shared", "dev2", "--read-only").OK()
	eventually(t, "writes are refused", func() bool { return os.Chmod(b.Path("f"), 0o644) != nil })
	for _, err := range []error{
		os.WriteFile(b.Path("f"), nil, 0o644), os.WriteFile(b.Path("new"), nil, 0o644),
		os.Remove(b.Path("f")), os.Mkdir(b.Path("d"), 0o755), os.Rename(b.Path("f"), b.Path("g")),
	} {
		require.ErrorIs(t, err, syscall.EROFS)
	}
	a.Write("f", "newer")
	bed.Sync()
	require.Equal(t, "newer", b.Read("f"))

	bed.RunAdmin("member", "add", "shared", "dev2").OK()
	eventually(t, "writes are allowed", func() bool { return os.Chmod(b.Path("f"), 0o644) == nil })
	offline(b)
	b.Write("unsaved", "real work")
	bed.RunAdmin("member", "remove", "shared", "dev2").OK()
	b.Run("resume").OK()
	eventually(t, "the removal is reported", func() bool { return reports(b, "shared") })
	require.Equal(t, "real work", b.Read("unsaved"))
	a.Wait()
	require.NoFileExists(t, a.Path("unsaved"))
	bed.RunAdmin("member", "add", "shared", "dev2").OK()
	eventually(t, "the work arrives", func() bool {
		content, _ := os.ReadFile(a.Path("unsaved"))
		return string(content) == "real work"
	})
}

// otherFolder gives both devices a second folder, and returns the way to it. Within one folder, saves keep their order.
func otherFolder(t *testing.T, bed *testbed.Bed, a, b testbed.Device) string {
	bed.RunAdmin("folder", "create", "other").OK()
	bed.RunAdmin("member", "add", "other", a.Name, b.Name).OK()
	eventually(t, "the folder appears", func() bool { _, err := os.Stat(a.Path("../other")); return err == nil })
	return "../other/"
}

func TestASlowLinkSendsEachBlockOnceAndTakesTurns(t *testing.T) {
	bed, a, b := pair(t)
	other := otherFolder(t, bed, a, b)
	const size = 128 << 20
	a.Run("limit", "--upload", "4MiB").OK()
	a.Write("large", random(size))
	a.Write(other+"medium", random(1100<<10))
	eventually(t, "the medium file arrives", func() bool { return sizeOf(b.Path(other+"medium")) > 0 })
	require.NoFileExists(t, b.Path("large"))
	a.Run("limit", "--upload", "0").OK()
	requireUntroubled(t, bed)
	require.Less(t, count(a).Sent, size+8<<20)
}

func TestALimitedUploadDoesNotHoldUpOtherFolders(t *testing.T) {
	bed, a, b := pair(t)
	other := otherFolder(t, bed, a, b)
	a.Run("limit", "--upload", "16KiB").OK()
	a.Write("large", random(40<<20))
	a.Write(other+"small", "quick")
	eventually(t, "the small file arrives", func() bool {
		content, _ := os.ReadFile(b.Path(other + "small"))
		return string(content) == "quick"
	})
	require.NoFileExists(t, b.Path("large"))
	bed.Shutdown("dev1")
	bed.Restart("dev1")
	eventually(t, "the device is back", func() bool { return a.Run("status").Code == 0 })
	require.Contains(t, a.Run("limit").OK(), "16 KiB/s")
	require.Contains(t, a.Run("status").OK(), "uploading 1 save")
	a.Run("limit", "--upload", "0").OK()
	requireUntroubled(t, bed)
}

func TestEveryRevisionThatALogListsCanBeHadByItsPath(t *testing.T) {
	bed, a, b := pair(t)
	for _, step := range []string{"mkdir d; echo 1 > d/reused; echo 2 > d/moved", "rm d/reused; mv d/moved d/elsewhere", "echo 3 > d/reused"} {
		sh(t, a, step)
		bed.Sync()
	}
	var log []struct{ Revision, Path, Change string }
	b.Run("log", b.Path("d"), "--json").JSON(&log)
	for name, want := range map[string]string{"d/reused": "1\n", "d/moved": "2\n"} {
		first := log[slices.IndexFunc(log, func(v struct{ Revision, Path, Change string }) bool { return v.Path == "shared/"+name })].Revision
		require.Equal(t, want, b.Run("cat", b.Path(name), "-r", first).OK())
		b.Run("restore", b.Path(name), "-r", first).OK()
		b.Run("cat", b.Path("d/typo"), "-r", first).Fails(1, "no revision")
	}
	requireUntroubled(t, bed)
	require.Equal(t, map[string]string{"d/reused": "1\n", "d/moved": "2\n", "d/elsewhere": "2\n"}, contents(t, a))
	require.Equal(t, []string{"3\n", "1\n"}, versions(a, "d/reused"))
}

func TestAMistakeIsNeverTakenForNothingToDo(t *testing.T) {
	bed, a, _ := pair(t)
	a.Write("f", "one")
	bed.Sync()
	require.Contains(t, sh(t, a, testbed.Program+" rewind shared --to 1h --dry-run"), "shared/f")
	a.Run("rewind", a.Path("typo"), "--to", "1h").Fails(1, "no record")
	a.Run("rewind", "shared", "--to", "2200-01-01").Fails(2, "future")
	a.Run("restore", a.Path("f"), "--revision", "").Fails(2, "empty")
	require.Contains(t, sh(t, a, testbed.Program+" __complete cat f -r ''"), a.History("f")[0].Revision[:12])
}

func TestAPauseEndsOnlyWithTheMachineUnlessItPersists(t *testing.T) {
	bed, a, b := pair(t)
	restart := func(signal syscall.Signal, losesMemory bool) {
		if bed.End("dev1", signal); losesMemory {
			require.NoError(t, device.FreeMemory(a.State))
		}
		bed.Restart("dev1")
		eventually(t, "the device is back", func() bool { return a.Run("status").Code == 0 })
	}
	a.Run("pause", "--persist").OK()
	restart(syscall.SIGTERM, true)
	a.Write("f", "queued")
	a.Run("wait", "--timeout", "1s").Fails(1, "paused")
	require.NoFileExists(t, b.Path("f"))
	online(a)
	offline(a)
	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGHUP, syscall.SIGTERM} {
		restart(signal, false)
		a.Write("g", signal.String())
		a.Run("wait", "--timeout", "1s").Fails(1, "paused")
	}
	credentials, err := identity.LoadCredentials(a.State)
	require.NoError(t, err)
	memory, err := shm.For(a.State, credentials.Peer().Name+string(credentials.Cluster())).Directory()
	require.NoError(t, err)
	require.NoError(t, os.Remove(filepath.Join(memory, "paused")), "as a last logout does")
	restart(syscall.SIGTERM, false)
	a.Run("wait", "--timeout", "1s").Fails(1, "paused")
	restart(syscall.SIGTERM, true)
	requireUntroubled(t, bed)
	require.Equal(t, "queued", b.Read("f"))
}

func TestPinningShowsProgressWithinOneFile(t *testing.T) {
	bed, a, b := pair(t)
	const size = 24 << 20
	b.Run("evict", b.Mount).OK()
	a.Write("reel", random(size))
	bed.Sync()
	usage := func() string { return strings.Join(strings.Fields(b.Run("du", b.Path("reel")).OK())[5:], " ") }
	require.Equal(t, "1 24 MiB 0 B 0 B shared/reel", usage())
	b.Run("limit", "--download", "3MiB/s").OK()
	pinned := make(chan testbed.Result)
	go func() { pinned <- b.Run("pin", b.Path("reel")) }()
	eventually(t, "status shows the download", func() bool { return strings.Contains(b.Run("status").OK(), "downloading 1 file") })
	result := <-pinned
	result.OK()
	require.Regexp(t, `[1-9]\S* MiB of 24 MiB .*/s, .* left`, result.Stderr)
	require.Equal(t, "1 24 MiB 24 MiB 24 MiB shared/reel", usage())
}
