package story

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// sql runs statements in one sqlite3 process.
func (u user) sql(name string, statements ...string) (string, error) {
	out, err := exec.Command("sqlite3", append([]string{u.at(name)}, statements...)...).CombinedOutput()
	return strings.Join(strings.Fields(string(out)), " "), err
}

func (u user) rows(name string) string {
	return got(u.sql(name, "pragma integrity_check", "select n from t order by n"))
}

// databases follows "Databases" in internal/device/sync/README.md.
func databases(t *telling, ann, bob user) {
	const create, die = "create table t(n, padding); insert into t values(1, '')", ".system kill -KILL $PPID"
	got(ann.sql("wal.db", "pragma journal_mode = wal", create))
	got(ann.sql("hot.db", create))
	t.sync(ann, bob)
	_, _ = ann.sql("wal.db", "insert into t values(2, '')", die)
	_, _ = ann.sql("hot.db", "pragma cache_size = 1", "begin; insert into t values(2, randomblob(500000))", die)
	t.sync(ann, bob)
	t.claim("journals never sync", 2, len(got(os.ReadDir(bob.at("")))))
	t.claim("nor does half a transaction", "ok 1", bob.rows("hot.db"))
	t.claim("SQLite rolls it back", "ok 1", ann.rows("hot.db"))
	got(ann.sql("hot.db", "insert into t values(4, '')"))

	got(bob.sql("wal.db", "insert into t values(3, '')"))
	t.sync(bob, ann)
	t.claim("a journal keeps other revisions off its database", "ok 1 2", ann.rows("wal.db"))
	t.sync(ann, bob)
	t.claim("a recovered database syncs again", "ok 1 4", bob.rows("hot.db"))
	t.claim("the first change to arrive keeps the name", "ok 1 3", ann.rows("wal.db"))
	var copies []string
	for _, name := range got(filepath.Glob(bob.at("wal*conflict*"))) {
		copies = append(copies, bob.rows(filepath.Base(name)))
	}
	t.claim("and the other is a conflict copy", []string{"ok 1 2"}, copies)
}
