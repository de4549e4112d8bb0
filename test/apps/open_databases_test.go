package apps

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

var journalModes = []string{"delete", "truncate", "persist", "wal", "memory", "off"}

const listRows = "pragma shrink_memory; pragma integrity_check; select n from t where n not null;"

// openInEveryMode returns a program for each journal mode, which has a database of that name open since before a colleague added the row "theirs".
func openInEveryMode(t *testing.T, first string) (bed *testbed.Bed, a, b testbed.Device, programs map[string]*session) {
	need(t, "sqlite3")
	bed, a, b = pair(t)
	programs = map[string]*session{}
	for _, mode := range journalModes {
		sql(t, b, "fill "+mode+" "+mode)
	}
	bed.Sync()
	for _, mode := range journalModes {
		programs[mode] = sqlite(t, a, mode)
		programs[mode].do(strings.ReplaceAll(first, "MODE", mode))
		sql(t, b, `sqlite3 `+mode+` "insert into t values('theirs', 0); vacuum"`)
	}
	bed.Sync()
	for _, mode := range journalModes {
		require.Equal(t, "ok theirs", sql(t, a, "rows "+mode), mode)
	}
	return bed, a, b, programs
}

var waysToBeOpen = map[string]string{
	"unread":           "",
	"idle":             "pragma journal_mode=MODE; select count(*) from t;",
	"in a transaction": "pragma journal_mode=MODE; begin; select count(*) from t;",
}

func TestAnOpenDatabaseKeepsNoRevisionFromOtherPrograms(t *testing.T) {
	for name, first := range waysToBeOpen {
		t.Run(name, func(t *testing.T) {
			bed, a, b, programs := openInEveryMode(t, ".open MODE\n"+first)
			sql(t, a, `sqlite3 wal "insert into t values('newer', 0)"`)
			bed.Sync()
			require.Equal(t, "ok theirs newer", sql(t, b, "rows wal"))
			for mode, program := range programs {
				require.Equal(t, "ok", program.do(listRows), mode)
				program.quit(".quit")
				sql(t, a, "rows "+mode) // Only the last to close a database deletes its log.
			}
			require.Len(t, requireUntroubled(t, bed), len(programs))
		})
	}
}

func TestCommitsToAnOlderOpenDatabaseAreAConflictCopy(t *testing.T) {
	for name, first := range waysToBeOpen {
		t.Run(name, func(t *testing.T) {
			bed, a, b, programs := openInEveryMode(t, ".open MODE\n"+first)
			for mode, older := range programs {
				newer := sqlite(t, a, mode)
				newer.do("pragma journal_mode=" + mode + ";")
				if older.do("insert into t values('older', 0);"); strings.Contains(first, "begin") {
					older.do("commit;")
				}
				newer.do("insert into t values('newer', 0);")
				require.Equal(t, "ok\nolder\nagain", older.do("insert into t values('again', 0);"+listRows), mode)
				older.quit(".quit")
				require.Equal(t, "ok\ntheirs\nnewer", newer.do(listRows), mode)
				newer.quit(".quit")
			}
			bed.Sync()
			for _, d := range []testbed.Device{a, b} {
				for _, mode := range journalModes {
					require.Equal(t, "ok theirs newer\nok older again", sql(t, d, fmt.Sprintf("rows %s; rows %[1]s*conflict*", mode)), mode)
				}
				require.NotContains(t, sh(t, d, "ls"), "still open")
				require.Empty(t, quarantine(d))
			}
		})
	}
}

func TestCommitsToAnOlderOpenDatabaseOutlastACrash(t *testing.T) {
	bed, a, b, programs := openInEveryMode(t, waysToBeOpen["idle"])
	for mode := range journals {
		programs[mode].do("pragma cache_size=2; insert into t values('kept', 0); begin; update t set n = 'undone', v = randomblob(400);")
	}
	bed.Kill(a.Name)
	bed.Restart(a.Name)
	bed.Sync()
	require.Equal(t, len(journals), a.Status().Held)
	for mode := range journals {
		require.Equal(t, "ok theirs\nok kept", sql(t, a, fmt.Sprintf("rows %s; rows '%[1]s (still open)'", mode)), mode)
		bed.Sync()
		require.Equal(t, "ok theirs\nok kept", sql(t, b, fmt.Sprintf("rows %s; rows %[1]s*conflict*", mode)), mode)
	}
	require.NotContains(t, sh(t, a, "ls"), "still open")
}

func TestOpenLMDBKeepsNoRevisionFromOtherPrograms(t *testing.T) {
	need(t, "/usr/bin/python3")
	bed, a, b := pair(t)
	needLMDB(t)
	open := func(d testbed.Device, path string) *session {
		s := startSession(t, d, `/usr/bin/python3 -uc '
import lmdb, os, sys
env = lmdb.open(sys.argv[1], subdir=os.path.isdir(sys.argv[1]))
def add(*keys):
    with env.begin(write=bool(keys)) as txn:
        for key in keys: txn.put(key.encode(), bytes(9000))
        print(*(key.decode() for key, _ in txn.cursor()))
for line in sys.stdin: exec(line)' `+path, "print('answered')")
		s.do("")
		return s
	}
	once := func(d testbed.Device, path, command string) string {
		s := open(d, path)
		defer s.quit("env.close()")
		return s.do(command)
	}
	sh(t, b, "mkdir read written")
	older := map[string]*session{}
	for _, name := range []string{"read", "written"} {
		once(b, name, "add('first')")
		bed.Sync()
		older[name] = open(a, name)
		once(b, name, "add('theirs')")
		bed.Sync()
		require.Equal(t, "first newer theirs", once(a, name, "add('newer')"))
	}
	require.Equal(t, "first", older["read"].do("add()"))
	require.Equal(t, "first older", older["written"].do("add('older')"))
	for _, program := range older {
		program.quit("env.close()")
	}
	eventually(t, "the lock tables are closed", func() bool { return a.Status().Open == 0 })
	bed.Sync()
	require.Equal(t, "data.mdb\nlock.mdb", sh(t, a, "ls read"))
	require.Empty(t, quarantine(a))
	require.Equal(t, "first newer theirs", once(b, "read", "add()"))
	require.Equal(t, "first newer theirs", once(b, "written", "add()"))
	require.Equal(t, "first older", once(b, "written/*conflict*", "add()"))
}
