package backup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestALabelOutlastsARestoreAndTheOrderThatItRepeats(t *testing.T) {
	t.Parallel()
	bed, archive := testbed.Start(t, 1).WithoutVault(), t.TempDir()
	member := bed.Device(1)
	label := func(content string) {
		member.Write("master", content)
		member.Run("label", "add", member.Path(""), content).OK()
	}
	label("first")
	label("second")
	bed.RunAdmin("folder", "drop-history", "shared", "--yes").OK()
	member.Write("master", "third")
	member.Wait()
	take(bed, archive)
	bed.RunAdmin("folder", "empty", "shared", "--yes").OK()
	bed.Shutdown(member.Name)

	beginRestore(t, bed, archive)
	bed.RunAdmin("restore", "load", archive).OK()
	bed.RunAdmin("restore", "open", bed.Dir, "--none-revoked").OK()
	bed.Restart("gateway1")
	comeBack(t, bed, member)
	bed.RunAdmin("gc", "--grace", "0").OK()
	for _, name := range []string{"first", "second"} {
		require.Equal(t, name, member.Read(".vouchpast/"+name+"/master"))
	}
}
