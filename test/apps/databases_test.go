package apps

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

// databaseTools has shell functions. crash leaves a database with a hot journal, and with
// the rows "kept" once it is recovered. rows prints the integrity check and the rows.
const databaseTools = `
fill() {
	sqlite3 "$1" "pragma journal_mode=$2; create table t(n, v); create index i on t(v);
		with recursive s(k) as (select 1 union all select k + 1 from s limit 500) insert into t select null, randomblob(300) from s" >/dev/null
}
killed() { (sqlite3 "$@" '.system kill -KILL $PPID' || true) >/dev/null 2>&1; }
crash() { killed "$1" "pragma cache_size=2; insert into t values('kept', 0); begin; update t set n = 'undone', v = randomblob(400)"; }
rows() { echo $(sqlite3 "$1" 'pragma integrity_check(1); select distinct n from t where n not null'); }
`

func sql(t *testing.T, d testbed.Device, script string) string {
	t.Helper()
	return sh(t, d, databaseTools+script)
}

const awaitJobs = `for job in "${jobs[@]}"; do wait $job; done`

var journals = map[string]string{"delete": "-journal", "wal": "-wal"}

func TestACleanlyClosedDatabaseSyncsInEveryMode(t *testing.T) {
	need(t, "sqlite3")
	bed, a, b := pair(t)
	modes := map[string]string{"kept-log": `'.filectrl persist_wal 1' 'pragma journal_mode=wal'`}
	for _, mode := range []string{"delete", "truncate", "persist", "wal", "memory", "off"} {
		modes[mode] = "'pragma journal_mode=" + mode + "'"
		modes[mode+"-exclusive"] = "'pragma locking_mode=exclusive' 'pragma synchronous=off' " + modes[mode]
	}
	for turn, d := range []testbed.Device{a, b, a, a, b} {
		for name, mode := range modes {
			sh(t, d, fmt.Sprintf(`sqlite3 %s.db %s 'create table if not exists t(n, v); insert into t values(%d, randomblob(9000)); vacuum'`, name, mode, turn))
		}
		bed.Sync()
	}
	for _, d := range []testbed.Device{a, b} {
		require.Equal(t, testbed.Status{Connected: true, Problems: d.Status().Problems[:0]}, d.Status())
	}
	for name := range modes {
		require.Equal(t, "ok 0 1 2 3 4", sql(t, a, "rows "+name+".db"), name)
		require.Len(t, b.History(name+".db"), 5, name)
	}
	require.NotContains(t, b.Run("log", b.Path(".")).OK(), ".db-")
}

func TestLeftoverJournalsDoNotKeepADirectory(t *testing.T) {
	need(t, "sqlite3")
	bed, a, b := pair(t)
	sh(t, a, `mkdir d; sqlite3 d/a.db '.filectrl persist_wal 1' 'pragma journal_mode=wal; create table t(n)'
		sqlite3 d/b.db 'pragma journal_mode=persist; create table t(n)'; test -s d/a.db-wal -a -s d/b.db-journal
		echo Monday > travel-journal; : > empty-wal`)
	bed.Sync()
	sh(t, b, "rm -r d")
	require.Len(t, requireUntroubled(t, bed), 2)
}

func TestADatabaseIsNeverPartedFromItsJournalOnTheWayIn(t *testing.T) {
	need(t, "sqlite3", "rsync")
	bed, a, b := pair(t)
	ways := map[string]string{
		"cp":            `cp -a $from/db $from/$journal .`,
		"journal-first": `cp $from/$journal .; sleep 1.5; cp $from/db .`,
		"one-by-one":    `cp $from/db .; cp $from/$journal .`,
		"rsync":         `rsync -a $from/db $from/$journal .`,
		"slow-rsync":    `rsync -a $from/db .; (cat $from/$journal; sleep 2.5) > .$journal.Ab12Cd; mv .$journal.Ab12Cd $journal`,
		"delayed-rsync": `rsync -a --delay-updates $from/db $from/$journal .`,
		"tar":           `tar -C $from -c db $journal | tar -x`,
		"slow-tar": `head -c 30000 /dev/zero > $from/other; tar -b1 -C $from -cf $from.tar db other $journal; size=$(stat -c %s $from/db)
			{ head -c $((size + 1024)); for i in $(seq 25); do sleep 0.1; head -c 1024; done; cat; } < $from.tar | tar -b1 -x`,
		"link":      `cp $from/db a; cp $from/$journal b; ln b $journal; ln a db; rm a b`,
		"move":      `mkdir in; cp $from/db $from/$journal in; sleep 1.5; mv in/db .; sleep 1.5; mv in/$journal .; rmdir in`,
		"directory": `cp -a $from ../tmp$$; cd ..; rmdir $OLDPWD; mv tmp$$ $OLDPWD`,
	}
	var names []string
	script := ""
	for mode, suffix := range journals {
		for way, bring := range ways {
			name := mode + "-" + way
			names = append(names, name)
			script += fmt.Sprintf("(from=$OUTSIDE/%s journal=db%s; mkdir $from %[1]s; fill $from/db %[3]s; crash $from/db; cd %[1]s; %[4]s) & jobs+=($!)\n",
				name, suffix, mode, strings.ReplaceAll(bring, "$$", name))
		}
	}
	sql(t, a, script+awaitJobs)
	bed.Sync()
	bed.Shutdown(a.Name)
	bed.Restart(a.Name)
	bed.Sync()
	require.Equal(t, len(names), a.Status().Held, a.Status().Problems)
	said := a.Run("wait").Stderr
	for _, name := range names {
		require.NoFileExists(t, b.Path(name+"/db"))
		require.Contains(t, said, name+"/db: held")
		a.Run("accept", a.Path(name+"/db")).Fails(1, "journal")
		require.Equal(t, "ok kept", sql(t, a, "rows "+name+"/db"), name)
	}
	bed.Sync()
	for _, name := range names {
		require.Equal(t, "ok kept", sql(t, b, "rows "+name+"/db"), name)
	}
	require.Empty(t, a.Status().Problems)
}

func TestEachCopyOfAWholeDatabaseIsARevision(t *testing.T) {
	need(t, "sqlite3", "rsync")
	bed, a, b := pair(t)
	sql(t, a, `fill $OUTSIDE/db wal
		add() { sqlite3 $1 "insert into t values($2, 0)"; }
		cp $OUTSIDE/db db; add db 1
		add $OUTSIDE/db 2; cp $OUTSIDE/db db
		add $OUTSIDE/db 3; cp $OUTSIDE/db db
		add $OUTSIDE/db 4; rsync -I $OUTSIDE/db db`)
	require.Len(t, requireUntroubled(t, bed), 1)
	require.Len(t, b.History("db"), 5)
	require.Equal(t, "ok 2 3 4", sql(t, b, "rows db"))
}

func TestOnlyItsJournalReleasesAHeldDatabase(t *testing.T) {
	need(t, "sqlite3")
	bed, a, b := pair(t)
	cases := map[string]struct{ script, sent string }{
		"hot":           {`crash $db`, "ok kept"},
		"hot-log":       {`sqlite3 $db 'pragma journal_mode=wal'; crash $db`, "ok kept"},
		"between":       {`killed $db "insert into t values('kept', 0)"`, "ok kept"},
		"checkpointed":  {`killed $db "pragma journal_mode=wal; insert into t values('kept', 0); pragma wal_checkpoint"`, "ok kept"},
		"twice":         {`crash $db; crash $db`, "ok kept"},
		"reunited":      {`crash $db; mv $db-journal $OUTSIDE/j; sqlite3 $db .tables || true; mv $OUTSIDE/j $db-journal`, "ok kept"},
		"no-journal":    {`killed $db "pragma journal_mode=memory; pragma cache_size=2; update t set v = 1 where rowid = 1; begin; update t set n = 1, v = randomblob(400)"`, "ok"},
		"journal-gone":  {`crash $db; rm $db-journal`, "ok"},
		"appended":      {`crash $db; rm $db-journal; echo more >> $db`, "ok"},
		"copy-parted":   {`fill $OUTSIDE/db delete; crash $OUTSIDE/db; cp $OUTSIDE/db $db; cp $OUTSIDE/db-journal $db-journal; sleep 0.5; rm $db-journal`, "ok"},
		"others-log":    {`fill $OUTSIDE/db wal; sqlite3 $db 'pragma journal_mode=wal'; crash $db; cp $OUTSIDE/db $db`, "ok"},
		"renamed-under": {`fill $OUTSIDE/db wal; sqlite3 $db 'pragma journal_mode=wal'; crash $db; cp $OUTSIDE/db $db.tmp; mv $db.tmp $db`, "ok"},
	}
	for name := range cases {
		sql(t, a, "fill "+name+" delete")
	}
	bed.Sync()
	for name, c := range cases {
		sql(t, a, "db="+name+"; "+c.script)
	}
	bed.Sync()
	bed.Kill(a.Name)
	bed.Restart(a.Name)
	a.Wait()
	for name := range cases {
		sql(t, a, "sqlite3 "+name+" 'select count(*) from t' || true")
	}
	bed.Sync()
	for name, c := range cases {
		require.Equal(t, c.sent, sql(t, b, "rows "+name), "%s: %+v", name, a.Status())
		require.Equal(t, c.sent == "ok", reports(a, "/"+name+": held"), name)
	}
	a.Run("discard", a.Path(".")).OK()
	settle(t, bed)
	require.Zero(t, a.Status().Held)
}

func TestAJournalNeverMeetsAColleaguesDatabase(t *testing.T) {
	need(t, "sqlite3")
	bed, a, b := pair(t)
	source := filepath.Join(t.TempDir(), "db")
	sql(t, a, fmt.Sprintf("fill %[1]s wal; crash %[1]s; cp %[1]s late; cp %[1]s early; cp %[1]s-wal alone-wal", source))
	bed.Sync()
	sh(t, a, "cp "+source+"-wal w; mv w early-wal")
	sql(t, b, `fill alone wal; for db in alone early late; do sqlite3 $db "delete from t; insert into t values('theirs', 0); vacuum"; done`)
	bed.Sync()
	require.Equal(t, "ok kept", sql(t, a, "rows early"))
	require.Equal(t, "ok theirs", sql(t, a, "rows alone"))
	require.Equal(t, "shared/alone-wal", quarantine(a)[0].Path)
	sql(t, a, "cp "+source+"-wal late-wal; rows late || true")
	bed.Sync()
	require.True(t, reports(a, "late: held"))
	require.Equal(t, "ok theirs\nok theirs\nok theirs\nok kept", sql(t, b, `rows alone; rows late; rows early; rows early*conflict*`))
}

func TestDiscardKeepsADatabaseWithItsJournal(t *testing.T) {
	need(t, "sqlite3")
	bed, a, b := pair(t)
	sql(t, a, "for mode in delete wal; do fill $mode $mode; fill over-$mode $mode; done")
	bed.Sync()
	sql(t, a, `for mode in delete wal; do
		crash $mode; fill $OUTSIDE/$mode $mode; crash $OUTSIDE/$mode
		for name in over-$mode new-$mode; do for f in $OUTSIDE/$mode*; do cp $f $name${f#$OUTSIDE/$mode}; done; done
	done`)
	bed.Sync()
	require.Equal(t, 6, a.Status().Held)
	names := []string{"delete", "wal", "over-delete", "over-wal", "new-delete", "new-wal"}
	for _, name := range names {
		a.Run("discard", a.Path(name)).OK()
	}
	bed.Sync()
	kept := t.TempDir()
	for _, item := range quarantine(a) {
		data, err := os.ReadFile(item.File)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(kept, filepath.Base(item.Path)), data, 0o644))
	}
	for _, name := range names {
		require.Equal(t, "ok kept", sql(t, a, "rows "+filepath.Join(kept, name)), name)
		if strings.HasPrefix(name, "new") {
			require.NoFileExists(t, a.Path(name))
			require.NoFileExists(t, b.Path(name))
		} else {
			require.Equal(t, "ok", sql(t, a, "rows "+name))
			require.Len(t, b.History(name), 1)
		}
	}
	require.Zero(t, a.Status().Held)
}

func TestAcceptPublishesAnOpenDatabaseOnlyWhenItIsWhole(t *testing.T) {
	need(t, "sqlite3")
	bed, a, b := pair(t)
	for mode, whole := range map[string]string{"delete": "commit;", "wal": "commit; pragma wal_checkpoint;"} {
		program := sqlite(t, a, mode)
		program.do("pragma journal_mode=" + mode + "; pragma cache_size=2; create table t(n, v); begin; insert into t values('kept', randomblob(500000));")
		a.Run("accept", a.Path(mode)).Fails(1, "journal")
		a.Run("accept", a.Path(".")).Fails(1, "journal")
		program.do(whole)
		a.Run("accept", a.Path(mode)).OK()
		bed.Sync()
		require.Equal(t, "ok kept", sql(t, b, "rows "+mode))
		program.quit(".quit")
	}
	require.Len(t, requireUntroubled(t, bed), 2)
}

func TestAReaderInWALModeKeepsItsRevision(t *testing.T) {
	need(t, "sqlite3")
	bed, a, b := pair(t)
	sql(t, a, "fill db wal")
	bed.Sync()
	reader := sqlite(t, a, "-readonly db")
	require.Equal(t, "500", reader.do("select count(*) from t;"))
	sh(t, b, `sqlite3 db "insert into t values('theirs', 0)"`)
	bed.Sync()
	require.Contains(t, a.Run("wait").Stderr, "shared/db: a newer revision is waiting")
	require.Equal(t, "ok theirs", sql(t, a, "rows db"))
	require.Equal(t, "500\nok", reader.do("pragma shrink_memory; select count(*) from t; pragma integrity_check;"))
	reader.quit(".quit")
	bed.Sync()
	require.Equal(t, "ok theirs", sql(t, a, "rows db"))
	require.Empty(t, a.Status().Problems)
}

func needLMDB(t *testing.T) {
	if shell(t, "/", "/usr/bin/python3 -c 'import lmdb'").Run() != nil && os.Getenv("CI") == "" {
		t.Skip("python3-lmdb is not installed")
	}
}

func TestReadingLMDBChangesNothing(t *testing.T) {
	need(t, "/usr/bin/python3")
	bed, a, b := pair(t)
	needLMDB(t)
	const add = `/usr/bin/python3 -c '
import lmdb
for turn in range(%d):
    for name in "env", "single":
        with lmdb.open(name, subdir=name == "env") as env, env.begin(write=True) as txn:
            txn.put(b"n", b"%%d" %% (int(txn.get(b"n", b"0")) + 1))'`
	const read = `import lmdb
envs = [lmdb.open(name, subdir=name == "env", readonly=True) for name in ("env", "single")]
print(*(int(env.begin().get(b"n")) for env in envs))`
	sh(t, a, fmt.Sprintf(add, 1)+"; rm env/lock.mdb")
	bed.Sync()
	for range 2 { // The first round makes a lock table on each device.
		offline(a, b)
		require.Equal(t, "1 1", sh(t, a, "/usr/bin/python3 -c '"+read+"'"))
		require.Equal(t, "1 1", sh(t, b, "/usr/bin/python3 -c '"+read+"'"))
		online(a, b)
	}
	bed.Sync()
	sh(t, b, "for i in 1 2 3 4; do "+fmt.Sprintf(add, 50)+" & jobs+=($!); done; "+awaitJobs)
	eventually(t, "the lock tables are closed", func() bool { return b.Status().Open == 0 })
	require.Len(t, requireUntroubled(t, bed), 5)
	require.Equal(t, "201 201", sh(t, a, "/usr/bin/python3 -c '"+read+"'"))

	sh(t, a, `/usr/bin/python3 -c 'import lmdb, os; txn = lmdb.open("env").begin(write=True); txn.put(b"n", b"7"); txn.commit(); os.kill(os.getpid(), 9)' || true`)
	bed.Sync()
	require.Equal(t, "7 201", sh(t, a, "/usr/bin/python3 -c '"+read+"'"))
	eventually(t, "the reader has released it", func() bool { return a.Status().Held+a.Status().Open == 0 })
	requireUntroubled(t, bed)
	require.Equal(t, "7 201", sh(t, b, "/usr/bin/python3 -c '"+read+"'"))
}

func TestCommitsLeftInALogSyncUnlessTheirProgramWasKilled(t *testing.T) {
	need(t, "sqlite3", "python3")
	bed, a, b := pair(t)
	const exit = `python3 -c 'import os, sqlite3, sys; db = sqlite3.connect(sys.argv[1]); db.executescript(sys.argv[2]); os._exit(0)'`
	const insert = ` "insert into t values('kept', randomblob(9000))"`
	ways := map[string]string{
		"reader-last":   `echo` + insert + ` > $OUTSIDE/sql; sqlite3 -readonly $db 'select count(*) from t' ".system sqlite3 $db < $OUTSIDE/sql"`,
		"never-closed":  exit + ` $db` + insert,
		"twice":         exit + ` $db 'delete from t'; ` + exit + ` $db` + insert,
		"shrunk":        exit + ` $db "delete from t; vacuum; insert into t values('kept', 0)"`,
		"checkpointed":  exit + ` $db "delete from t; pragma wal_checkpoint; insert into t values('kept', 0)"`,
		"uncommitted":   exit + ` $db "insert into t values('kept', 0); pragma cache_size=2; begin; update t set n = 'undone', v = randomblob(400)"`,
		"read-when-hot": `crash $db; sqlite3 -readonly $db 'select count(*) from t'`,
	}
	for name, way := range ways {
		sql(t, a, "db="+name+"; fill $db wal; "+way+"; test -s $db-wal")
	}
	sql(t, a, "fill killed wal; crash killed")
	bed.Sync()
	require.Equal(t, 1, a.Status().Held)
	require.Equal(t, "ok", sql(t, b, "rows killed"))
	for name := range ways {
		require.Equal(t, "ok kept", sql(t, b, "rows "+name), name)
	}
	sql(t, b, `sqlite3 twice "insert into t values('more', 0)"`)
	bed.Sync()
	require.Equal(t, "ok kept more", sql(t, a, "rows twice"))
	require.Equal(t, "ok kept", sql(t, a, "rows shrunk"))
}

func TestANewJournalDoesNotStandInForOneThatWasTakenAway(t *testing.T) {
	need(t, "sqlite3")
	bed, a, b := pair(t)
	sql(t, a, `fill $OUTSIDE/db wal; crash $OUTSIDE/db; cp $OUTSIDE/db $OUTSIDE/db-wal .`)
	bed.Sync()
	sql(t, a, `rm db-wal; killed db "insert into t values('later', 0)"; rows db`)
	bed.Sync()
	require.Equal(t, 1, a.Status().Held)
	require.NoFileExists(t, b.Path("db"))
}
