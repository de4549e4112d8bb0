package backup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestARestoreEndsAsAnOrderDidThoughAnAuthorMissedIt(t *testing.T) {
	for name, c := range map[string]struct {
		order func(*testing.T, *testbed.Bed, time.Time)
		stays []string
	}{
		"rewind": {rewindAsAdministrator, []string{"early", "late"}},
		"empty":  {func(_ *testing.T, bed *testbed.Bed, _ time.Time) { bed.RunAdmin("folder", "empty", "shared", "--yes") }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			bed, archive := testbed.Start(t, 2), t.TempDir()
			away, witness := bed.Device(1), bed.Device(2)
			write := func(text string, names ...string) {
				for _, name := range names {
					away.Write(name, text)
				}
				bed.Sync()
			}
			write("good", "early", "late", "locked early", "locked late")
			moment := time.Now()
			write("changed", "early", "locked early")
			take(bed, archive)
			write("changed", "late", "locked late", "new")
			away.Run("lock", away.Path("locked early"), away.Path("locked late")).OK()
			bed.Shutdown(away.Name)
			c.order(t, bed, moment)
			witness.Wait()
			witness.Write("since", "work")
			witness.Wait()
			bed.Shutdown(witness.Name)

			beginRestore(t, bed, archive)
			bed.RunAdmin("restore", "load", archive).OK()
			openRestored(t, bed, away, witness)
			bed.Sync()
			for _, name := range c.stays {
				require.Equal(t, "good", witness.Read(name), name)
			}
			for name, text := range map[string]string{"locked early": "changed", "locked late": "changed", "since": "work"} {
				require.Equal(t, text, witness.Read(name), name)
			}
			require.Len(t, bed.RequireSame(), 3+len(c.stays))
		})
	}
}
