package files_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/finished"
)

// shell is a new process that runs a script.
func (m *member) shell() *member {
	p := m.as(newEditor())
	fates.Store(p.process, finished.Status{Command: finished.Command{Name: "sh", Executable: "sh"}})
	return p
}

// tool is a new process that runs a command.
func (m *member) tool(name string) *member {
	p := m.child()
	fates.Store(p.process, finished.Status{Command: finished.Command{Name: name}})
	return p
}

func (m *member) exit() {
	fates.Store(m.process, finished.ExitedWith(0))
	ended.Store(m.process, true)
}

func TestAShellContinuesAMatchingFileOnlyIfItsCommandReadsThat(t *testing.T) {
	for name, end := range map[string]func(*openFile){
		"closed":  (*openFile).close,
		"fsynced": func(f *openFile) { f.sync().closeDuplicate(); f.m.kill() },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.write(".env", "template")
				require.NoError(t, a.Accept("shared/.env"))
				a.wait()
				a.write(rulesName, ".env\n")
				shell := a.shell()
				shell.child().rename(".env", ".env.old")
				output := shell.open(".env", overwrite).write("edited ")
				output.write(shell.child().read(".env.old")).close()
				shell.child().remove(".env.old")
				settle(a, b)
				require.Equal(t, "edited template", b.read(".env"))

				shell.child().rename(".env", "example")
				output = shell.open(".env", overwrite).write("secret")
				output.m = a
				end(output)
				a.startAgain()
				requireNoLeak(a, b)
				require.Equal(t, "secret", a.read(".env"))
				require.Equal(t, tree{rulesName: ".env\n", "example": "edited template"}, b.tree())
			})
		})
	}
}

func TestAShellsNewFileStaysThoughItsRuleGoesWhileItIsOpen(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write(".env", "template")
		require.NoError(t, a.Accept("shared/.env"))
		a.wait()
		a.write(rulesName, ".env\n")
		settle(a, b)
		shell := a.shell()
		shell.child().rename(".env", "example")
		output := shell.open(".env", overwrite).write("secret")
		b.write(rulesName, "other\n")
		time.Sleep(time.Minute)
		output.close()
		requireNoLeak(a, b)
		require.Equal(t, "secret", a.read(".env"))
	})
}

func TestARewriteThroughAnOrdinaryNameStays(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withSecrets(s)
		script := a.as(newEditor())
		for _, name := range []string{"out", "copy"} {
			sed := script.tool("sed")
			sed.write(name, sed.read("passwords")[:len(name)])
			sed.exit()
		}
		script.open("out", os.O_WRONLY|os.O_APPEND).write("secret").close()
		time.Sleep(time.Second)
		script.child().rename("out", "passwords")
		requireNoLeak(a, b)
		require.NotContains(t, s.story(), "out=sec")
		require.Equal(t, "secr", b.read("copy"), "a copy that keeps its name syncs")
	})
}

func TestAFileThatIsUnpackedBeforeItsRulesStays(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		tar := a.tool("tar")
		tar.mkdir("project")
		tar.mkdir("project/keys")
		tar.write("project/keys/first", "secret")
		tar.write("project/.second.Ab12Cd", "secret")
		tar.rename("project/.second.Ab12Cd", "project/second")
		tar.write("project/code", "work")
		time.Sleep(5 * time.Second)
		rules := tar.open("project/"+rulesName, overwrite).write("keys/\nsecond\n")
		ended.Store(tar.process, true)
		time.Sleep(time.Second)
		rules.close()
		requireNoLeak(a, b)
		require.Equal(t, "work", b.read("project/code"))
		require.Empty(t, a.Status().Problems)
	})
}

func TestAFileThatIsUnpackedInTwoStepsWaitsForItsRules(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		tar := a.tool("tar")
		tar.mkdir("project")
		tar.write("project/key", "") // To give it its extended attributes.
		time.Sleep(time.Millisecond)
		tar.open("project/key", os.O_WRONLY).write("secret").close()
		time.Sleep(5 * time.Second)
		tar.write("project/"+rulesName, "key\n")
		tar.exit()
		requireNoLeak(a, b)
	})
}

func TestASecretThatIsUnpackedAsTheClientEndsStays(t *testing.T) {
	for name, end := range map[string]func(*member){"killed": (*member).crash, "stopped": (*member).startAgain} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.write("public.key", "work")
				tar := a.tool("tar")
				tar.mkdir("keys")
				tar.write("key", "secret")
				tar.write("keys/server", "secret")
				tar.write("code", "work")
				time.Sleep(time.Second)
				end(a) // Its rules never come.
				requireNoLeak(a, b)
				require.ElementsMatch(t, []string{"public.key", "keys", "code"}, b.names(""))
				require.ElementsMatch(t, []string{"key", "keys/server"}, a.problemPaths())

				a.write(rulesName, "keys/*\n")
				require.NoError(t, a.Accept("shared/key"))
				settle(a, b)
				require.Equal(t, "secret", b.read("key"))
				require.Empty(t, a.Status().Problems)
			})
		})
	}
}

func TestEachSaveOfACopierIsARevisionAndLeavesAsItEnds(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		cp := s.join("a").tool("cp")
		cp.write("doc", "1")
		cp.write("doc", "2")
		cp.write("other", "3")
		time.Sleep(3 * time.Second)
		cp.exit()
		time.Sleep(time.Second)
		require.Equal(t, []string{"doc=1", "doc=2", "other=3"}, s.story())
	})
}

func TestACopiedDatabaseWaitsForTheNextStepsOfItsScript(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		script := a.as(newEditor())
		cp := script.tool("cp")
		cp.write("db", databaseHeader+noise(1, 512-len(databaseHeader)))
		cp.exit()
		time.Sleep(5 * time.Second)
		script.child().write("db-journal", journalHeader+"old")
		a.wait()
		require.Empty(t, s.story())
		require.Equal(t, 1, a.Status().Held)
	})
}
