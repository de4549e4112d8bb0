package apps

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

func TestADatabaseThatIsCopiedInMidTransactionWaitsForItsJournalHoweverLate(t *testing.T) {
	need(t, "sqlite3", "python3")
	if testbed.AsUser() {
		t.Skip("seeing a program's descriptors takes the right to trace")
	}
	bed, a, b := pair(t)
	from := t.TempDir()
	sql(t, a, `from=`+from+`; fill $from/db delete; cp $from/db whole; crash $from/db
		cp $from/db cp; cat $from/db >cat; python3 -c 'import shutil, sys; shutil.copy(sys.argv[1], "python")' $from/db`)
	bed.Sync()
	require.Len(t, contents(t, b), 1)
	require.Equal(t, 3, a.Status().Held)
	sh(t, a, `cp `+from+`/db-journal cp-journal`)
	require.Equal(t, "ok kept", sql(t, a, "rows cp"))
	a.Run("discard", a.Path("cat")).OK()
	a.Run("accept", a.Path("python")).OK()
	require.Len(t, settle(t, bed), 3)
	require.Equal(t, "ok kept", sql(t, b, "rows cp"))
}
