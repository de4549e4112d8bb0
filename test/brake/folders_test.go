package brake

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestHarmAddsUpAcrossFoldersThroughARestart(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	colleague, d := bed.Device(1), bed.Device(2)
	bed.RunAdmin("folder", "create", "other").OK()
	bed.RunAdmin("member", "add", "other", "dev1", "dev2").OK()
	soon(t, "it has the folder", func() bool { _, err := os.Stat(colleague.Path("../other")); return err == nil })
	fill(colleague, "", 60)
	fill(colleague, "../other", 60)
	bed.Sync()
	before := testbed.Tree(t, colleague.Mount)

	scramble(d, "", 0, 60)
	require.Zero(t, braked(d))
	bed.Resume(2)
	bed.Sync()
	scramble(d, "../other", 0, 60)
	bed.SyncOrBrake()
	require.LessOrEqual(t, harmed(before, testbed.Tree(t, colleague.Mount)), 81)

	d.Run("approve", d.Path("../other")).OK()
	bed.Sync()
	colleague.Write("later", "it may go")
	bed.Sync()
	require.NoError(t, os.Remove(d.Path("later")))
	require.NotContains(t, bed.RequireSame(), "later", "the stop that was approved no longer counts")
}

func TestADiscardNamesTheOtherFoldersThatTheHarmReached(t *testing.T) {
	t.Parallel()
	for _, by := range []string{"its person", "an administrator"} {
		t.Run(by, func(t *testing.T) {
			t.Parallel()
			bed := testbed.Start(t, 2)
			colleague, d := bed.Device(1), bed.Device(2)
			bed.RunAdmin("folder", "create", "other").OK()
			bed.RunAdmin("member", "add", "other", "dev1", "dev2").OK()
			soon(t, "it has the folder", func() bool { _, err := os.Stat(colleague.Path("../other")); return err == nil })
			fill(colleague, "", 60)
			fill(colleague, "../other", 60)
			bed.Sync()
			before := testbed.Tree(t, colleague.Mount)
			scramble(d, "../other", 0, 60)
			bed.Sync()
			scramble(d, "", 0, 60)
			bed.SyncOrBrake()

			var said testbed.Result
			if by == "its person" {
				said = d.Run("discard", d.Path("."), "--undo")
			} else {
				said = bed.RunAdmin("device", "discard", d.Name, "--undo")
			}
			said.Fails(1, `60 harmful changes got through in "other" too`)
			soon(t, "it has discarded", func() bool { return d.Run("wait").Code == 0 })
			bed.RunAdmin("cluster", "status").Fails(1, `in "other" the 60 changes that got through have not been undone`)

			since := regexp.MustCompile(`--device dev2 --to (\S+)`).FindAllStringSubmatch(said.Stderr, -1)
			require.NotEmpty(t, since)
			d.Run("rewind", d.Path("../other"), "--device", d.Name, "--to", since[len(since)-1][1], "--yes").OK()
			bed.Sync()
			require.Equal(t, before, testbed.Tree(t, colleague.Mount))
			require.NotContains(t, bed.RunAdmin("cluster", "status").Stderr, "brake")
		})
	}
}

func TestAnUndoThatLeavesALockedFileFails(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 2)
	bed.RunAdmin("folder", "threshold", "shared", "12").OK()
	fill(bed.Device(1), "proj", 6)
	bed.Sync()
	sick := bed.Device(2)
	sick.Run("lock", sick.Path("proj/docs/0/note0.txt")).OK()
	scramble(sick, "proj", 0, 2)
	bed.Sync()
	scramble(sick, "proj", 2, 6)
	sick.WaitOrBrake()
	bed.RunAdmin("device", "discard", sick.Name, "--undo").Fails(1, `1 files in "shared" are not as they were`)
}
