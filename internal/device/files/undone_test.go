package files_test

import (
	"fmt"
	"io/fs"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
)

// told maps each path in the status to the start of what it says.
func (m *member) told() map[string]string {
	told := map[string]string{}
	for _, problem := range m.Status().Problems {
		told[strings.TrimPrefix(problem.Path, "shared/")], _, _ = strings.Cut(strings.Replace(problem.Message, ":", ",", 1), ",")
	}
	return told
}

func changeWithoutNewBytes(a *member) {
	mode := fs.FileMode(0o600)
	a.rename("renamed", "new\nname")
	a.remove("deleted")
	a.write("reverted", "first")
	a.write("emptied", "")
	a.write("empty", "")
	a.mkdir("directory")
	require.NoError(a.t, a.trySymlink("target", "link"))
	require.NoError(a.t, a.setAttr("private", files.Change{Mode: &mode}))
	time.Sleep(5 * time.Second)
}

func withSomeHistory(s *servers) *member {
	a := s.join("A")
	for _, name := range []string{"renamed", "deleted", "reverted", "emptied", "private"} {
		a.write(name, "first")
	}
	a.wait()
	a.write("reverted", "second")
	return a
}

func TestALostIndexUndoesNothingSilently(t *testing.T) {
	for name, harm := range map[string]func(a *member, rollBack func()){
		"stale index": func(_ *member, rollBack func()) { rollBack() },
		"no index":    func(a *member, _ func()) { a.loseIndex() },
		"no index or journal": func(a *member, _ func()) {
			a.loseIndex()
			require.NoError(a.t, a.disk.Destroy("drafts"))
		},
		"a restart first": func(a *member, _ func()) {
			a.start()
			time.Sleep(time.Minute)
			a.loseIndex()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a := withSomeHistory(s)
				rollBack := a.backUpIndex()
				before, revisions := a.tree(), len(s.revisions())
				a.disconnect()
				changeWithoutNewBytes(a)
				a.kill()
				harm(a, rollBack)
				a.start()
				time.Sleep(time.Minute) // A start with no servers forgets nothing.
				a.stop()
				a.comeBack()
				a.stop()
				a.comeBack()

				require.Equal(t, before, a.tree())
				require.Len(t, s.revisions(), revisions)
				require.Equal(t, map[string]string{
					"new\nname": `it was moved here from "shared/renamed"`, "deleted": "it was deleted", "directory": "this directory was made",
					"link": `it was made a link to "target"`, "private": "its permissions", "reverted": "lost", "emptied": "lost", "empty": "lost",
				}, a.told())
				require.ElementsMatch(t, []string{"first", "", ""}, a.quarantined())
				require.NoError(t, a.fs.Remove("undone.txt"))
				require.Len(t, a.Status().Problems, 3)
			})
		})
	}
}

func TestNothingThatWasSentIsCalledUndone(t *testing.T) {
	for _, listIsLeft := range []bool{false, true} {
		t.Run(fmt.Sprint(listIsLeft), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withSomeHistory(s), s.join("B")
				a.wait()
				a.disconnect()
				changeWithoutNewBytes(a)
				list, err := a.disk.Snapshot("waiting")
				require.NoError(t, err)
				a.connect()
				settle(a, b)
				_, err = a.fs.Lstat("waiting")
				require.ErrorIs(t, err, fs.ErrNotExist)
				a.loseIndex()
				if listIsLeft {
					require.NoError(t, a.disk.Restore(list))
				}
				for _, name := range []string{"new\nname", "reverted", "empty", "directory", "link"} {
					b.remove(name)
				}
				b.write("deleted", "again")
				b.wait()
				a.comeBack()
				require.Empty(t, a.Status().Problems)
			})
		})
	}
}
