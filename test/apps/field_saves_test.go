package apps

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"vouch/internal/testbed"
)

// The field cases about how applications write, and the stale editor.

func TestField12EveryWayOfSavingKeepsOneHistory(t *testing.T) {
	bed, a, b := pair(t)
	for name, save := range map[string]string{
		"outside.md":   "mv $f $OUTSIDE/old; text > $f",
		"backup.md":    "mv $f $f~; text > $f; rm $f~",
		"temporary.md": "text > $f.tmp; mv $f.tmp $f",
		"truncated.md": "text > $f",
		"unlinked.md":  "rm $f; text > $f",
	} {
		text := func(i int) string { return strings.Repeat(fmt.Sprintf("save %02d\n", i), 3000) }
		a.Write(name, text(0))
		bed.Sync()
		stop := watch(b, name, func(content string) bool {
			return len(content) == len(text(0)) && content == strings.Repeat(content[:8], 3000)
		})
		sh(t, a, `f=`+name+`
			text() { for half in 1 2; do printf "save $i\n%.0s" {1..1500}; done; }
			for i in $(seq -w 20); do `+save+`; done`)
		bed.Sync()
		require.NoError(t, stop(), name)
		require.Equal(t, text(20), b.Read(name))
		history := versions(b, name)
		require.Equal(t, text(0), history[0], "%s lost its earlier versions", name)
		require.IsIncreasing(t, history, name)
	}
	require.Len(t, requireUntroubled(t, bed), 5)
}

// watch reads a file without pause, and fails if it is ever absent or not whole.
func watch(d testbed.Device, name string, whole func(string) bool) (stop func() error) {
	var reader errgroup.Group
	done := make(chan struct{})
	reader.Go(func() error {
		for {
			select {
			case <-done:
				return nil
			default:
			}
			content, err := os.ReadFile(d.Path(name))
			if err != nil {
				return err
			}
			if !whole(string(content)) {
				return fmt.Errorf("read %d bytes that nobody saved: %.40q", len(content), content)
			}
		}
	})
	return func() error {
		close(done)
		return reader.Wait()
	}
}

func TestField13EditThatKeepsSizeAndTime(t *testing.T) {
	bed, a, b := pair(t)
	want := []byte(random(16 << 20))
	a.Write("vault", string(want))
	bed.Sync()
	before, err := os.Stat(a.Path("vault"))
	require.NoError(t, err)
	requireSynced := func() {
		require.NoError(t, os.Chtimes(a.Path("vault"), before.ModTime(), before.ModTime()))
		bed.Sync()
		a.Run("scrub").OK()
		requireUntroubled(t, bed)
		require.True(t, string(want) == b.Read("vault"))
		after, err := os.Stat(b.Path("vault"))
		require.NoError(t, err)
		require.Equal(t, before.ModTime(), after.ModTime())
	}

	copy(want[5<<20:], random(4096))
	overwrite(t, a.Path("vault"), 5<<20, want[5<<20:][:4096])
	requireSynced()

	file, err := os.OpenFile(a.Path("vault"), os.O_RDWR, 0)
	require.NoError(t, err)
	mapped, err := syscall.Mmap(int(file.Fd()), 0, len(want), syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	copy(want[9<<20+100:], "through a mapping")
	copy(mapped[9<<20+100:], "through a mapping")
	require.NoError(t, syscall.Munmap(mapped))
	requireSynced()
}

func TestField14ConflictHitsAnOpenDatabase(t *testing.T) {
	need(t, "sqlite3")
	for _, mode := range []string{"delete", "wal"} {
		t.Run(mode, func(t *testing.T) {
			bed, a, b := pair(t)
			sh(t, a, "sqlite3 catalog.db 'pragma journal_mode="+mode+"; create table t(row)'")
			bed.Sync()
			application := sqlite(t, a, "catalog.db")
			application.do("insert into t values('a1'); insert into t values('a2');")
			sh(t, b, `sqlite3 catalog.db "insert into t values('b1')"`)
			bed.Sync()
			require.Equal(t, "a1,a2,a3", application.do("insert into t values('a3'); select group_concat(row) from t;"))
			application.quit(".quit")
			require.Len(t, settle(t, bed), 2)
			rows := sh(t, b, `for db in *.db; do sqlite3 "$db" 'pragma integrity_check; select group_concat(row) from t'; done`)
			require.ElementsMatch(t, []string{"ok", "a1,a2,a3", "ok", "b1"}, strings.Fields(rows))
		})
	}
}

func TestField15GitAndHardLinks(t *testing.T) {
	need(t, "git")
	bed, a, b := pair(t)
	sh(t, a, `
		git init -qb main $OUTSIDE/origin
		(cd $OUTSIDE/origin; mkdir src; for i in $(seq 40); do seq $i 2000 > src/f$i; done
		 echo 'echo built' > build; chmod +x build; ln -s src/f1 link; git add -A; git commit -qm first; git gc -q)
		git clone -q $OUTSIDE/origin repo; cd repo
		git checkout -qb topic
		for i in 1 2 3; do echo $i >> src/f$i; seq $i > new$i; git add new$i; git commit -qam "change $i"; done
		git checkout -q main; git mv src lib; git commit -qm move; git merge -q --no-edit topic
		git -C $OUTSIDE/origin commit -q --allow-empty -m upstream; git fetch -q
		echo draft >> lib/f9; git stash -q; git gc -q --prune=now; git fsck --full`)
	requireUntroubled(t, bed)
	require.Equal(t, "built", sh(t, b, "cd repo; git fsck --full --strict --no-dangling; git status --porcelain; ./build"))
	sh(t, b, "cd repo; git checkout -q topic; git commit -q --allow-empty -m 'from b'; git gc -q")
	requireUntroubled(t, bed)
	require.Equal(t, "from b", sh(t, a, "cd repo; git fsck --full --no-dangling; git status --porcelain; git log -1 --format=%s"))

	require.Equal(t, "4 2", sh(t, a, "echo one > a; ln a b; stat -c '%s %h' b"))
	bed.Sync()
	require.Equal(t, "one\ntwo", sh(t, a, "echo two >> b; cat a"))
	requireUntroubled(t, bed)
	require.Equal(t, "one\ntwo\none\ntwo", sh(t, b, "cat a b"))
}

func TestStaleEditorMakesOneConflictCopy(t *testing.T) {
	need(t, "vim")
	for _, settings := range []string{"writebackup backupcopy=yes", "writebackup backupcopy=no", "nowritebackup"} {
		t.Run(settings, func(t *testing.T) {
			bed, a, b := pair(t)
			a.Write("notes.md", "five\n")
			bed.Sync()
			editor := vim(t, a, "notes.md", "backupskip= "+settings)
			b.Write("notes.md", "six\n")
			bed.Sync()
			want := "five\n"
			for i := range 3 {
				editor.do(fmt.Sprintf("call append('$', 'stale %d')\nwrite!", i))
				want += fmt.Sprintln("stale", i)
				bed.Sync()
				copies := conflictCopies(t, b)
				require.Len(t, copies, 1)
				require.Equal(t, map[string]string{"notes.md": "six\n", copies[0]: want}, contents(t, b))
			}
			if editor.do("edit!"); testbed.AsUser() { // A hidden editor's reading passes for a backup if its save follows faster than a person's would.
				time.Sleep(2 * time.Second)
			}
			editor.do("call append('$', 'seven')\nwrite")
			editor.quit("quit!")
			require.Len(t, settle(t, bed), 2)
			require.Equal(t, "six\nseven\n", b.Read("notes.md"))
		})
	}
}

func TestStaleProgramMakesOneConflictCopy(t *testing.T) {
	bed, a, b := pair(t)
	for name, save := range map[string]func(name, content string){
		"truncated": a.Write,
		"renamed": func(name, content string) {
			a.Write(name+".tmp", content)
			require.NoError(t, os.Rename(a.Path(name+".tmp"), a.Path(name)))
		},
		"unlinked": func(name, content string) {
			require.NoError(t, os.Remove(a.Path(name)))
			a.Write(name, content)
		},
	} {
		sh(t, a, "mkdir "+name+"; echo five > "+name+"/f")
		bed.Sync()
		require.Equal(t, "five\n", a.Read(name+"/f"))
		sh(t, b, "echo six > "+name+"/f")
		bed.Sync()
		for _, content := range []string{"stale 1\n", "stale 2\n"} {
			save(name+"/f", content)
			bed.Sync()
			require.Equal(t, "six\n"+strings.TrimSpace(content), sh(t, b, "cd "+name+"; cat f *conflict*"), name)
		}
	}
	require.Len(t, conflictCopies(t, b), 3)
}

func TestOnePersonNeverConflicts(t *testing.T) {
	need(t, "vim")
	bed, a, b := pair(t)
	a.Write("f", "0\n")
	editor := vim(t, a, "f", "")
	for i := range 4 {
		if i == 2 {
			offline(a)
		}
		editor.do("call append('$', 'vim')\nwrite!")
		sh(t, a, "echo shell >> f; sed -i s/shell/sed/ f; chmod +x f; mv f g; mv g f")
		a.Write("f", a.Read("f")+"program\n")
	}
	editor.do("write!")
	editor.quit("quit!")
	online(a)
	require.Len(t, requireUntroubled(t, bed), 1)

	// The same person walks to the other machine, and back.
	for _, d := range []testbed.Device{b, a, b, a} {
		sh(t, d, "vim -es -u NONE -c 'normal omore' -c wq f")
		require.Len(t, requireUntroubled(t, bed), 1)
	}
	for _, d := range []testbed.Device{b, a, b} {
		d.Write("f", d.Read("f")+d.Name)
		bed.Sync()
	}
	if testbed.AsUser() { // A hidden program's reload makes the same calls as its backup.
		require.Equal(t, "it replaced a save by dev1 that its program was not seen to read", doubtOn(a, "f"))
		a.Run("accept", a.Path("f")).OK()
	}
	require.Len(t, requireUntroubled(t, bed), 1)
}
