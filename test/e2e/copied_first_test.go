package e2e

import (
	"fmt"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/health"
	"vouch/internal/testbed"
)

func TestAFewCopiesHideNoMassDeletion(t *testing.T) {
	t.Parallel()
	for _, deleter := range []int{1, 2} {
		t.Run(fmt.Sprint("by dev", deleter), func(t *testing.T) {
			bed := testbed.Start(t, 2)
			bed.RunAdmin("folder", "create", "other").OK()
			bed.RunAdmin("member", "add", "other", "dev1", "dev2").OK()
			for i := range health.MassFiles * 3 / 2 {
				bed.Device(1).Write(fmt.Sprint("all/", i), fmt.Sprint("the text of ", i))
			}
			bed.Sync()
			d := bed.Device(deleter)
			require.NoError(t, exec.CommandContext(t.Context(), "sh", "-c", `cd "$0" && cp all/*[05]0 ../other && rm -r all`, d.Path(".")).Run())
			if deleter == 1 {
				d.Wait()
				require.NoError(t, raised(bed, "dev1 changed"))
			} else {
				d.Run("wait", "--timeout", testbed.Patience.String()).Fails(1, "braked")
			}
		})
	}
}
