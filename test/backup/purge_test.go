package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestAPurgeOutlastsARestoreThoughTheFilesAuthorNeverHeardOfIt(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 2), t.TempDir()
	author, colleague := bed.Device(1), bed.Device(2)
	author.Write("backed up", "secret 1")
	bed.Sync()
	take(bed, archive)
	author.Write("later", "secret 2")
	author.Write("work", "kept")
	bed.Sync()
	bed.Shutdown(author.Name)
	for _, name := range []string{"backed up", "later"} {
		require.Contains(t, bed.RunAdmin("purge", "shared/"+name, "--yes").OK(), archive)
	}
	colleague.Wait()
	bed.Shutdown(colleague.Name) // If it were back first, it would set aside the work that is yet to be sent again.

	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	bed.Restart("gateway1")
	comeBack(t, bed, author)
	author.Wait()
	comeBack(t, bed, colleague)
	bed.Sync()
	require.Len(t, bed.RequireSame(), 1)
	require.Equal(t, "kept", colleague.Read("work"))
	require.Len(t, colleague.History(""), 1)
	require.Empty(t, append(author.Status().Problems, colleague.Status().Problems...))
}
