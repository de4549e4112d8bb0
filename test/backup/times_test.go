package backup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestWorkThatIsSentAgainKeepsItsTime(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 1), t.TempDir()
	d := bed.Device(1)
	take(bed, archive)
	d.Write("acknowledged", "1")
	d.Wait()
	beginRestore(t, bed, archive)
	d.Write("in the outage", "2")
	bed.RunAdmin("restore", "load", archive).OK()
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	opened := time.Now()
	bed.Restart("gateway1")
	d.Wait()
	for _, name := range []string{"acknowledged", "in the outage"} {
		saved, err := time.Parse(time.RFC3339Nano, d.History(name)[0].Time)
		require.NoError(t, err)
		require.Less(t, saved, opened, name)
	}
}
