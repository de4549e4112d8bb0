package backup_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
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

func TestAnOfflineSaveAndADeletionKeepTheirTimesWhenSentAgain(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 2), t.TempDir()
	d, colleague := bed.Device(1), bed.Device(2)
	d.Write("deleted", "1")
	bed.Sync()
	take(bed, archive)
	require.NoError(t, os.Remove(d.Path("deleted")))
	d.Wait()
	d.Run("pause").OK()
	d.Write("offline", "2")
	time.Sleep(3 * time.Second)
	d.Run("resume").OK()
	d.Wait()
	newest := func(name string) (saved time.Time) {
		for _, revision := range d.History(name) {
			at, err := time.Parse(time.RFC3339Nano, revision.Time)
			require.NoError(t, err)
			if at.After(saved) {
				saved = at
			}
		}
		return saved
	}
	before := map[string]time.Time{"deleted": newest("deleted"), "offline": newest("offline")}
	bed.Shutdown(d.Name)

	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	bed.Restart("gateway1")
	colleague.Write("first", "after the restore")
	colleague.Wait()
	comeBack(t, bed, d)
	d.Wait()
	for name, saved := range before {
		assert.WithinDuration(t, saved, newest(name), 2*time.Second, name)
	}
}
