// Package brake runs programs that destroy files, and others that only seem to, against a real cluster.
package brake

import (
	"crypto/rand"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestMain(m *testing.M) { testbed.Main(m) }

func sh(t *testing.T, dir, script string, env ...string) {
	t.Helper()
	cmd := exec.Command("bash", "-ec", script)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), env...)
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s\n%s", script, output)
}

func braked(d testbed.Device) int {
	var status struct{ Braked int }
	d.Run("status", "--json").JSON(&status)
	return status.Braked
}

// harmed counts the files whose content is no longer under any name.
func harmed(before, after map[string]string) (n int) {
	left := map[string]int{}
	for _, content := range contents(after) {
		left[content]++
	}
	for _, content := range contents(before) {
		if left[content]--; left[content] < 0 {
			n++
		}
	}
	return n
}

func soon(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(50 * time.Millisecond) {
		require.Less(t, time.Since(began), testbed.Patience, what)
	}
}

func nameOf(i int) string { return fmt.Sprintf("docs/%d/note%d.txt", i%3, i) }

func fill(d testbed.Device, under string, n int) {
	for i := range n {
		d.Write(filepath.Join(under, nameOf(i)), strings.Repeat(fmt.Sprintln("This is note number", i), 20))
	}
}

// scramble waits after each few files, so that some get through.
func scramble(d testbed.Device, under string, from, to int) {
	for i := from; i < to; i++ {
		noise := make([]byte, 500)
		rand.Read(noise)
		if d.Write(filepath.Join(under, nameOf(i)), string(noise)); i%30 == 0 {
			d.WaitOrBrake()
		}
	}
	d.WaitOrBrake()
}

func TestScramblingIsStoppedThroughRestartsAndDiscarded(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	colleague, sick := bed.Device(1), bed.Device(2)
	fill(colleague, "", 150)
	before := bed.RequireSame()

	scramble(sick, "", 0, 60)
	require.Zero(t, braked(sick))
	bed.Resume(2)
	scramble(sick, "", 60, 150)
	sick.Write("new/work.txt", "real work")
	sh(t, sick.Path("."), "rm -r docs/2; mv docs/1 moved; mv docs/0/note0.txt new/")
	sick.Run("wait").Fails(1, "shared/docs/0/note147.txt: braked")
	require.Contains(t, sick.Run("status").OK(), "vouch approve")
	require.Zero(t, sick.Status().Pending)
	colleague.Write("news", "it still receives")
	bed.SyncOrBrake()
	require.Equal(t, "it still receives", sick.Read("news"))
	require.NoError(t, os.Remove(colleague.Path("news")))
	require.InDelta(t, 70, harmed(before, testbed.Tree(t, colleague.Path("."))), 10)
	bed.RunAdmin("cluster", "status").Fails(1, `dev2 is stopped by the brake in "shared" for replacing many files with what looks like scrambled`)

	bed.Kill("dev2")
	bed.Restart("dev2")
	sick.WaitOrBrake()
	require.Contains(t, sick.Run("discard", sick.Path("docs/2/note149.txt")).Stderr, "Still braked")
	sick.WaitOrBrake()
	require.Contains(t, sick.Read("docs/2/note149.txt"), "note number 149")
	sick.Run("discard", sick.Path("."), "--undo").OK()
	require.Equal(t, before, bed.RequireSame())
	require.Zero(t, braked(sick))

	var items []struct{ Path, File string }
	sick.Run("quarantine", "list", "--json").JSON(&items)
	kept := map[string]string{}
	for _, item := range items {
		content, err := os.ReadFile(item.File)
		require.NoError(t, err)
		kept[item.Path] = string(content)
	}
	require.Equal(t, "real work", kept["shared/new/work.txt"])
	require.NotContains(t, bed.RunAdmin("cluster", "status").Stderr, "brake")
	require.Regexp(t, `(?s)dev2 has discarded.*stop device dev2 in`, bed.RunAdmin("audit").OK())
	sick.Write("after", "it sends again")
	bed.Sync()
	require.Equal(t, "it sends again", colleague.Read("after"))
}

func TestUndoingOneDirectoryLeavesTheRestToApprove(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	colleague, d := bed.Device(1), bed.Device(2)
	fill(colleague, "t", 100)
	bed.Sync()
	before := testbed.Tree(t, colleague.Path("t"))
	d.Run("discard", d.Path("t"), "--undo").Fails(1, "nothing was undone")

	scramble(d, "t", 0, 10)
	d.Write("early.txt", "it got through")
	scramble(d, "t", 10, 100)
	d.Write("new.txt", "real work")
	bed.SyncOrBrake()
	require.NotZero(t, harmed(before, testbed.Tree(t, colleague.Path("t"))))

	require.Contains(t, d.Run("discard", d.Path("t/docs/0")).Stderr, "vouch rewind '"+d.Path("t/docs/0")+"' --device dev2 --to ")
	d.Run("pause").OK()
	d.Run("discard", d.Path("t"), "--undo").Fails(1, "nothing was undone")
	d.Run("resume").OK()
	d.WaitOrBrake()
	d.Run("discard", d.Path("t"), "--undo").OK()
	require.Equal(t, 1, braked(d))
	require.Contains(t, d.Run("approve", d.Path(".")).Stderr, "vouch rewind")
	bed.RequireSame()
	require.Equal(t, before, testbed.Tree(t, colleague.Path("t")))
	require.Equal(t, "it got through", colleague.Read("early.txt"))
	require.Equal(t, "real work", colleague.Read("new.txt"))
}

func TestADeletionIsApprovedOnceAndACheckoutNeedsNoApproval(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	colleague, d := bed.Device(1), bed.Device(2)
	bed.RunAdmin("folder", "threshold", "shared", "0").Fails(2, "neither")
	bed.RunAdmin("folder", "threshold", "shared", "20").OK()
	require.Equal(t, "20\n", bed.RunAdmin("folder", "threshold", "shared").OK())
	for _, under := range []string{"a", "b", "c", "repo"} {
		fill(colleague, under, 30)
	}
	git := "git -c user.name=a -c user.email=a@example.com "
	sh(t, colleague.Path("repo"), "git init -q -b main; "+git+"commit -q --allow-empty -m none; git branch empty; git add .; "+git+"commit -qm all")
	bed.Sync()

	sh(t, d.Path("repo"), "git checkout -q empty")
	require.NotContains(t, bed.RequireSame(), "repo/docs")
	require.Contains(t, d.Run("approve", d.Path(".")).Stderr, "nothing is braked")

	sh(t, d.Path("."), "rm -r a")
	d.Run("approve", d.Path("a")).Fails(1, "whole folder")
	require.Contains(t, d.Run("approve", d.Path(".")).Stderr, "approved")
	require.NotContains(t, bed.RequireSame(), "a")

	sh(t, d.Path("."), "rm -r b")
	d.WaitOrBrake()
	require.NotZero(t, braked(d))
	bed.RunAdmin("device", "approve", "dev1").Fails(1, "has not stopped")
	bed.RunAdmin("device", "approve", "dev2").OK()
	soon(t, "it is told", func() bool { _, err := os.Stat(colleague.Path("b")); return err != nil })
	before := bed.RequireSame()

	sh(t, d.Path("."), "rm -r c/docs/0; vouch wait; rm -r c", "VOUCH_STATE="+d.State, "PATH="+filepath.Dir(testbed.Program)+":"+os.Getenv("PATH"))
	d.WaitOrBrake()
	d.Run("pause").OK()
	require.Contains(t, bed.RunAdmin("device", "discard", "dev2", "shared", "--undo").Stderr, "got through")
	bed.RunAdmin("cluster", "status").Fails(1, "yet to discard")
	d.Run("resume").OK()
	require.Equal(t, before, bed.RequireSame())
}

func TestHarmAddsUpAcrossFoldersAndAFrozenDeviceKeepsItsWork(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	colleague, d := bed.Device(1), bed.Device(2)
	folders := []string{"../one", "../two", "../three"}
	for _, folder := range folders {
		bed.RunAdmin("folder", "create", filepath.Base(folder)).OK()
		bed.RunAdmin("member", "add", filepath.Base(folder), "dev1", "dev2").OK()
		soon(t, "both have it", func() bool {
			_, err := os.Stat(colleague.Path(folder))
			_, other := os.Stat(d.Path(folder))
			return err == nil && other == nil
		})
		fill(colleague, folder, 60)
	}
	bed.Sync()
	before := testbed.Tree(t, colleague.Mount)
	for _, folder := range folders {
		scramble(d, folder, 0, 60)
	}
	bed.SyncOrBrake()
	require.InDelta(t, 70, harmed(before, testbed.Tree(t, colleague.Mount)), 10)

	bed.RunAdmin("device", "freeze", "typo").Fails(1, "no device")
	bed.RunAdmin("device", "freeze", "dev1").OK()
	saves := 0
	soon(t, "it is frozen", func() bool {
		saves++
		colleague.Write(fmt.Sprint("work", saves), "kept")
		return strings.Contains(colleague.Run("status").OK(), "has frozen this device")
	})
	colleague.Write("last", "kept")
	colleague.Run("wait", "--timeout", "1s").Fails(1, "frozen")
	bed.RunAdmin("cluster", "status").Fails(1, "dev1 is frozen")
	d.WaitOrBrake()
	require.NoFileExists(t, d.Path("last"))
	bed.RunAdmin("device", "thaw", "dev1").OK()
	bed.SyncOrBrake()
	require.Equal(t, "kept", d.Read("last"))
	require.Zero(t, colleague.Status().Quarantined)
}
