package brake

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// stopped has dev2 scramble dev1's files under proj, until the brake stops it.
func stopped(t *testing.T) (bed *testbed.Bed, before map[string]string) {
	bed = testbed.Start(t, 2)
	bed.RunAdmin("folder", "threshold", "shared", "1").OK()
	fill(bed.Device(1), "proj", 6)
	before = bed.RequireSame()
	scramble(bed.Device(2), "proj", 0, 6)
	bed.Device(2).Write("notes", "mine")
	bed.Device(2).WaitOrBrake()
	return bed, before
}

func approveTheRest(t *testing.T, bed *testbed.Bed) map[string]string {
	bed.Device(2).Run("approve", "shared").OK()
	after := bed.RequireSame()
	require.Contains(t, after, "notes")
	delete(after, "notes")
	return after
}

func TestADiscardWorksAfterARestartOffline(t *testing.T) {
	t.Parallel()
	bed, before := stopped(t)
	sick := bed.Device(2)
	sick.Run("pause", "--persist").OK()
	bed.Shutdown("dev2")
	bed.Restart("dev2")
	soon(t, "it starts", func() bool { return sick.Run("status").Code == 0 })
	require.Equal(t, 7, braked(sick))
	sick.Run("discard", "shared/proj").OK()
	sick.Run("resume").OK()
	sick.WaitOrBrake()
	require.Equal(t, before, approveTheRest(t, bed))
}

func TestAnOrderToDiscardTakesNothingThatIsSavedAfterTheDeviceIsBack(t *testing.T) {
	t.Parallel()
	for _, orderedFirst := range []bool{true, false} {
		t.Run(fmt.Sprint("it is ordered first: ", orderedFirst), func(t *testing.T) {
			t.Parallel()
			bed, want := stopped(t)
			sick := bed.Device(2)
			sick.Run("pause").OK()
			sick.Run("discard", "shared").Fails(1, "the brake is still on")
			if orderedFirst {
				bed.RunAdmin("device", "discard", sick.Name).OK()
			}
			sick.Run("resume").OK()
			if sick.Wait(); !orderedFirst {
				bed.RunAdmin("device", "discard", sick.Name).OK()
			}
			sick.Write("thesis", "good work")
			soon(t, "the order is over", func() bool { return sick.Run("wait").Code == 0 })
			after := bed.RequireSame()
			require.Contains(t, after, "thesis")
			delete(after, "thesis")
			require.Equal(t, want, after)
		})
	}
}

func TestADiscardFailsWhileTheServersHaveYetToJudge(t *testing.T) {
	t.Parallel()
	bed := testbed.Start(t, 1)
	d := bed.Device(1)
	d.Write("proj/a", "old")
	d.Wait()
	d.Run("pause").OK()
	require.Contains(t, d.Run("discard", "shared/proj").Stderr, "nothing there is held or braked")
	d.Write("proj/a", "new")
	d.Run("discard", "shared/proj").Fails(1, "They will be sent")
}

func TestADiscardFindsSavesInADirectoryThatWasRemade(t *testing.T) {
	t.Parallel()
	bed, _ := stopped(t)
	colleague, sick := bed.Device(1), bed.Device(2)
	require.NoError(t, os.RemoveAll(colleague.Path("proj/docs/1")))
	colleague.Wait()
	require.NoError(t, os.Mkdir(colleague.Path("proj/docs/1"), 0o755))
	bed.SyncOrBrake()
	before := testbed.Tree(t, colleague.Path("."))
	sick.Run("wait").Fails(1, "shared/"+"proj/"+nameOf(1)+": braked")
	sick.Run("discard", "shared/proj").OK()
	require.Equal(t, before, approveTheRest(t, bed))
}

func TestAReusedNameHasNoStop(t *testing.T) {
	t.Parallel()
	bed, _ := stopped(t)
	bed.Shutdown("dev2")
	bed.RunAdmin("device", "add", "dev2").Fails(1, "dev2")
	bed.RunAdmin("device", "discard", "dev2").OK()
	bed.RunAdmin("device", "revoke", "dev2").OK()
	bed.RunAdmin("device", "add", "dev2").OK()
	bed.RunAdmin("device", "approve", "dev2", "shared").Fails(1, "has not stopped")
}

func TestAnOrderToDiscardTakesNoOfflineSaveOfADeviceThatWasBack(t *testing.T) {
	t.Parallel()
	bed, _ := stopped(t)
	sick := bed.Device(2)
	sick.Run("pause").OK()
	sick.Run("discard", "shared").Fails(1, "the brake is still on")
	sick.Run("resume").OK()
	sick.Wait()
	sick.Run("pause").OK()
	bed.RunAdmin("device", "discard", sick.Name).OK()
	sick.Write("thesis", "good work")
	sick.Run("resume").OK()
	soon(t, "the order is over", func() bool { return sick.Run("wait").Code == 0 })
	require.Contains(t, bed.RequireSame(), "thesis")
}

func TestAnOrderToDiscardEndsWhenADeviceReturnsInstalledAnew(t *testing.T) {
	t.Parallel()
	bed, _ := stopped(t)
	sick := bed.Device(2)
	bed.Shutdown("dev2")
	require.NoError(t, os.RemoveAll(sick.State))
	bed.RunAdmin("device", "discard", sick.Name).OK()
	sick.Run("enrol", strings.TrimSpace(bed.RunAdmin("device", "add", sick.Name, "--keep").OK()), "--mount", sick.Mount).OK()
	bed.Restart("dev2")
	sick.Wait()
	soon(t, "the order is over", func() bool { return !strings.Contains(bed.RunAdmin("cluster", "status").Stderr, "yet to discard") })
	sick.Run("pause", "--persist").OK()
	sick.Write("thesis", "good work")
	bed.Shutdown("dev2")
	bed.Restart("dev2")
	soon(t, "it resumes", func() bool { return sick.Run("resume").Code == 0 })
	require.Contains(t, bed.RequireSame(), "thesis")
}
