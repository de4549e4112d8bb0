package apps

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
	"vouch/internal/testbed/known"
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

func TestACopyOfADatabaseHereThatIsInMidTransactionIsHeld(t *testing.T) {
	need(t, "sqlite3")
	bed, a, b := pair(t)
	sh(t, a, `sqlite3 db 'create table t(x); insert into t select randomblob(1000) from generate_series(1, 300)'; cp db backup`)
	bed.Sync()
	whole := b.Read("backup")
	sh(t, a, `cp db $OUTSIDE/earlier; printf '%s\n' 'pragma cache_size=10; begin; update t set x = randomblob(1200);' \
		'.shell cp $OUTSIDE/earlier earlier; cp db backup' 'commit;' | sqlite3 db; cp db later`)
	bed.Sync()
	require.True(t, b.Read("backup") == whole && b.Read("earlier") == whole && b.Read("later") == a.Read("db"))
	require.Equal(t, 1, a.Status().Held)
}

func TestADiscardedDatabaseIsRestoredWithItsJournal(t *testing.T) {
	need(t, "sqlite3")
	bed, a, b := pair(t)
	sql(t, a, "fill one delete; fill two delete; fill log wal")
	bed.Sync()
	before := contents(t, b)
	sql(t, a, "crash one; crash two; crash log")
	bed.Sync()
	a.Run("discard", a.Path(".")).OK()
	bed.Sync()
	ids := map[string]string{}
	for _, item := range quarantine(a) {
		ids[filepath.Base(item.Path)] = item.ID
	}
	for _, restored := range []string{"one", "two-journal", "log"} {
		a.Run("quarantine", "restore", ids[restored]).OK()
	}
	a.Run("quarantine", "restore", ids["one"], "--to", a.Path("copy")).OK()
	bed.Sync()
	require.Equal(t, 4, a.Status().Held)
	require.True(t, maps.Equal(before, contents(t, b)))
	a.Run("quarantine", "restore", ids["one-journal"]).OK()
	for _, name := range []string{"one", "two", "log", "copy"} {
		require.Equal(t, "ok kept", sql(t, a, "rows "+name), name)
		bed.Sync()
		require.Equal(t, "ok kept", sql(t, b, "rows "+name), name)
	}
}

func TestADatabaseInMidTransactionIsHeldFromAContainersOwnDisk(t *testing.T) {
	need(t, "sqlite3", "unshare")
	if os.Geteuid() != 0 {
		t.Skip("mounting a disk takes root")
	}
	bed, a, b := pair(t)
	sql(t, a, `fill $OUTSIDE/db delete; mkdir $OUTSIDE/own; cp $OUTSIDE/db $OUTSIDE/whole; crash $OUTSIDE/db
		for name in whole db; do
			unshare --mount sh -c 'mount -t tmpfs own $OUTSIDE/own; cp $OUTSIDE/$0* $OUTSIDE/own; exec cp $OUTSIDE/own/$0 .' $name
		done`)
	bed.Sync()
	require.Len(t, contents(t, b), 1)
	require.Equal(t, 1, a.Status().Held)
}

func TestADatabaseInMidTransactionIsHeldFromAnotherFUSEMount(t *testing.T) {
	need(t, "sqlite3")
	bed, a, b := pair(t)
	b.Write(".vouchignore", "/source\n")
	sql(t, b, `mkdir source; fill $OUTSIDE/db delete; crash $OUTSIDE/db; cp $OUTSIDE/db* source`)
	sh(t, a, fmt.Sprintf("cp %q .", b.Path("source/db")))
	bed.Sync()
	var fault error
	if _, hasLeft := contents(t, b)["db"]; hasLeft && markOn(b, "db") == "" {
		fault = errors.New("half a transaction has left, unmarked")
	}
	known.Fails(t, "half a transaction", fault)
}
