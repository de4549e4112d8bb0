package files_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
)

const withoutTemporaries = "*.key\npasswords\nprivate/\n/project/notes\n"

func TestNoWorkingCopyOfAnIgnoredFileLeaves(t *testing.T) {
	for name, save := range map[string]func(editor *member){
		"by mkstemp":       func(editor *member) { editor.writeUnique("Xk29ab", editor.read("passwords")) },
		"a random ending":  func(editor *member) { editor.write("passwords.oQ3fz1A", "secret") },
		"put aside":        func(editor *member) { editor.rename("passwords", "tmp123") },
		"put aside longer": func(editor *member) { editor.rename("a.key", "a.key1") },
		"a shorter backup": func(editor *member) { editor.write("a.bak", editor.read("a.key")) },
		"rsync's backup":   func(editor *member) { editor.copyAsRsync("passwords", "x.bak") },
		"rsync's scratch":  func(editor *member) { editor.copyAsRsync("passwords", "tmp") },
		"a backup apart":   func(editor *member) { editor.write("project/%home%passwords~", editor.read("passwords")) },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withSecrets(s)
				a.write(rulesName, withoutTemporaries)
				time.Sleep(time.Minute)
				save(a.as(newEditor()))
				requireNoLeak(a, b)
				require.Equal(t, 1, a.Status().Unshared)
			})
		})
	}
}

func TestAShellsBackupOfAnIgnoredFileStays(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withSecrets(s)
		script := a.shell()
		script.write("x.bak", script.read("passwords"))
		requireNoLeak(a, b)
		require.Equal(t, 1, a.Status().Unshared)
	})
}

func TestAProgramThatReadAnIgnoredFileStillSaves(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withSecrets(s)
		job := a.as(newEditor())
		job.read("passwords")
		job.writeUnique("Xk29ab", "1")
		job.wait()
		job.rename("Xk29ab", "result")
		job.write("result.bak", "2")
		job.write("passwords.example", "3")
		job.write("private.20270105", "4")
		job.writeUnique("project/Yk29ab", "5")
		a.writeUnique("Zk29ab", "6")
		settle(a, b)
		require.Equal(t, []string{rulesText, "/", "1", "2", "3", "4", "5", "6"}, contents(b.tree()))
		require.Empty(t, a.Status().Problems)
	})
}

func TestOrdinaryFilesWithWorkingNamesSync(t *testing.T) {
	for name, save := range map[string]func(a *member){
		"tmp.c": func(a *member) {
			unpacker := a.as(newEditor())
			unpacker.write("new.key", "")
			unpacker.open("new.key", os.O_RDWR).write("secret").close()
			unpacker.write("tmp.c", "work")
		},
		"temp.csv": func(a *member) {
			copier := a.as(newEditor())
			copier.read("passwords")
			copier.writeUnique(".temp.csv.a8Kq2z", "work")
			copier.rename(".temp.csv.a8Kq2z", "temp.csv")
		},
		"prices_new": func(a *member) {
			script := a.shell()
			script.read("passwords")
			script.write("prices_new", "work")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withSecrets(s)
				save(a)
				time.Sleep(time.Minute)
				requireNoLeak(a, b)
				require.Equal(t, "work", b.tree()[name])
			})
		})
	}
}

func TestADirectoryWhoseFilesWereAllIgnoredKeepsNewOnes(t *testing.T) {
	for _, rule := range []string{"mine/*\n", "mine/**\n"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			rules := rule + "!mine/*.md\n"
			a.write(rulesName, rules)
			a.mkdir("mine")
			a.write("mine/old", "secret")
			settle(a, b)
			b.rewrite(rulesName, "other\n")
			requireNoLeak(b, a)
			a.startAgain()
			a.write("mine/new", "secret")
			requireNoLeak(a, b)
			require.Equal(t, []string{"mine/new", "mine/old"}, a.problemPaths())

			a.write(rulesName, rules)
			a.write("mine/a.md", "excepted")
			requireNoLeak(a, b)
			require.Equal(t, "excepted", b.read("mine/a.md"))

			a.write(rulesName, "other\n")
			time.Sleep(time.Minute)
			require.NoError(t, a.Accept("shared/mine"))
			a.write("mine/later", "public")
			require.Equal(t, "public", requireSame(a, b)["mine/later"])
		})
	}
}

func (m *member) copyAsRsync(from, to string) {
	m.writeUnique("."+to+".a8Kq2z", m.read(from))
	m.rename("."+to+".a8Kq2z", to)
}

func (m *member) writeUnique(name, text string) {
	m.t.Helper()
	f := &openFile{m: m, process: m.pid()}
	require.NoError(m.t, m.in(name, func(directory files.Node, base string) error {
		attr, handle, err := m.Create(f.process, directory, base, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
		f.node, f.handle = attr.Node, handle
		return err
	}))
	f.write(text).close()
}
