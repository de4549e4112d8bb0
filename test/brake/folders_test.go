package brake

import (
	"os"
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
