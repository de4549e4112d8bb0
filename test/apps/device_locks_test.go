package apps

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALockIsOnTheFileThatHasThePathOnTheServers(t *testing.T) {
	bed, a, b := pair(t)
	a.Write("shot", "one")
	bed.Sync()
	offline(b)
	for i := range 3000 { // A backlog, so that the lock is asked for before the device knows of the move.
		require.NoError(t, os.Mkdir(a.Path(fmt.Sprint(i)), 0o755))
	}
	require.NoError(t, os.Rename(a.Path("shot"), a.Path("shot-v1")))
	a.Wait()
	a.Write("shot", "two")
	a.Wait()
	b.Run("resume").OK()
	b.Run("lock", b.Path("shot")).OK()
	require.Equal(t, "two", b.Read("shot"))
	a.Run("lock", a.Path("shot")).Fails(1, b.Name)
	a.Run("lock", a.Path("shot-v1")).OK()
}

func TestALinkCannotBeLocked(t *testing.T) {
	bed, a, _ := pair(t)
	sh(t, a, "echo artwork > v3; ln -s v3 latest")
	bed.Sync()
	a.Run("lock", a.Path("latest")).Fails(1, "symbolic link")
}

func TestAnOversizedListOfLocksLeavesThePreviousOneThroughARestart(t *testing.T) {
	bed, a, _ := pair(t)
	sh(t, a, "echo '*.psd' > .vouchlocks; echo x > cover.psd")
	bed.Sync()
	a.Status()
	a.Write(".vouchlocks", strings.Repeat("#", 300<<10))
	bed.Sync()
	bed.Shutdown(a.Name)
	bed.Restart(a.Name)
	a.Wait()
	file, err := os.OpenFile(a.Path("cover.psd"), os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	require.Contains(t, a.Run("locks").OK(), "cover.psd")
}

func TestEachHolderOfADatabasesLockStartsFromTheLastOnesCommits(t *testing.T) {
	need(t, "sqlite3")
	bed, a, b := pair(t)
	sql(t, a, "fill db wal")
	bed.Sync()

	a.Run("lock", a.Path("db")).OK()
	writer := sqlite(t, a, "db")
	require.Equal(t, "501", writer.do("insert into t values('ours', 0); select count(*) from t;"))
	a.Run("unlock", a.Path("db")).Fails(1, "stays locked")
	writer.quit(".quit")
	a.Run("unlock", a.Path("db")).OK()

	a.Write(".vouchlocks", "db\n")
	bed.Sync()
	viewer := sqlite(t, a, "-readonly db")
	require.Equal(t, "501", viewer.do("select count(*) from t;"))
	sh(t, b, `sqlite3 db "insert into t values('theirs', 0)"`)
	bed.Sync()
	sh(t, a, `sqlite3 db "insert into t values('next', 0)"`)
	viewer.quit(".quit")
	bed.Sync()
	require.Equal(t, "ok ours theirs next", sql(t, b, "rows db"))
	require.Zero(t, a.Status().Conflicts)
}
