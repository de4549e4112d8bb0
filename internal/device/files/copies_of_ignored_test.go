package files_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

func TestCopiesOfWhatStaysStayToo(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write(rulesName, "/settings\n")
		for _, directory := range []string{".ssh (1)", ".gnupg copy", ".aws~", ".ssh.old.1", ".ssh-2027-01-09", ".~tmp~"} {
			a.mkdir(directory)
			a.write(directory+"/settings", "secret")
		}
		for _, name := range []string{".env(1)", "id_rsa(1)", "id_rsa.1", "id_rsa.bak.1", ".netrc.1"} {
			a.write(name, "secret")
		}
		for _, directory := range []string{".aws-sam", ".sshd", "tmp", ".tmpl", ".staging"} {
			a.mkdir(directory)
			a.write(directory+"/settings", "work")
			requireNoLeak(a, b)
			require.Equal(t, "work", b.read(directory+"/settings"))
		}
	})
}

func TestALostIndexRemembersDeletedRulesForNewNames(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withNestedRules(s)
		a.write("app/deep/old.key", "secret")
		b.remove("app/" + rulesName)
		settle(b, a)
		time.Sleep(time.Minute)
		a.loseIndex()
		a.comeBack()
		time.Sleep(time.Minute)
		a.write("app/deep/new.key", "secret")
		requireNoLeak(a, b)
	})
}

func TestAFileThatSoundsPrivateAwaitsItsCopiersEnd(t *testing.T) {
	for _, takes := range []time.Duration{50 * time.Second, 2 * time.Minute} {
		t.Run(takes.String(), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				tar := a.tool("tar")
				tar.write("site.pem", "work")
				tar.write("done", "yes")
				tar.write("server.key", "secret")
				time.Sleep(takes)
				tar.write(rulesName, "*.key\n")
				tar.exit()
				time.Sleep(time.Minute)
				require.Equal(t, []string{"site.pem=work", "done=yes"}, s.story()[:2])
				var fault error
				if b.tree()["server.key"] != "" {
					fault = errors.New("the key left")
				}
				if takes > time.Minute {
					known.Fails(t, "the key left", fault)
				} else {
					require.NoError(t, fault)
				}
			})
		})
	}
}

func TestACopiersOtherFilesDoNotWaitForOneThatSoundsPrivate(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		tar := a.tool("tar")
		tar.write("site.pem", "work")
		tar.write("main", "work")
		time.Sleep(10 * time.Second)
		var fault error
		if b.tree()["main"] == "" {
			fault = errors.New("they wait")
		}
		known.Fails(t, "they wait", fault)
		time.Sleep(51 * time.Second)
		require.Equal(t, tree{"site.pem": "work", "main": "work"}, b.tree())
	})
}

func TestAFileThatIsUnpackedLongBeforeItsRulesStays(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		tar := a.tool("tar")
		tar.write("notes", "secret")
		time.Sleep(12 * time.Second) // As while the rest is unpacked.
		tar.write(rulesName, "notes\n")
		tar.exit()
		var fault error
		if a.wait(); slices.Contains(s.story(), "notes=secret") {
			fault = errors.New("it left")
		}
		known.Fails(t, "it left", fault)
		require.Equal(t, []string{"notes"}, a.problemPaths())
	})
}

func TestWhatIsBuiltOrBlankedInStepsLeavesInNone(t *testing.T) {
	for name, work := range map[string]func(*member){
		"appends to a hidden name": func(m *member) {
			for range 60 {
				m.open(".dump", os.O_WRONLY|os.O_CREATE|os.O_APPEND).write("secret").sync().close()
				time.Sleep(50 * time.Millisecond)
			}
			m.rename(".dump", "dump.key")
		},
		"renames over a hidden name": func(m *member) {
			for i := range 60 {
				m.write("sedAb12Cd", fmt.Sprint("secret", i))
				m.rename("sedAb12Cd", ".work")
				time.Sleep(50 * time.Millisecond)
			}
			m.rename(".work", "work.key")
		},
		"rewrites of a copy": func(m *member) {
			for i := range 30 {
				m.write("doc", m.read("a.key")+fmt.Sprint("secret", i))
				time.Sleep(100 * time.Millisecond)
			}
			m.write("doc", "blank")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withSecrets(s)
				work(a.program())
				requireNoLeak(a, b)
				require.Empty(t, a.quarantined())
			})
		})
	}
}

func TestATypedPipelinesWorkingCopyStaysThoughItsReaderEndedBeforeARestart(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withSecrets(s)
		prompt := a.shell()
		reader, writer, later := prompt.tool("cat"), prompt.tool("sort"), prompt.tool("sort")
		for member, leader := range map[*member]*member{prompt: prompt, reader: reader, writer: reader, later: later} {
			groups.Store(member.process, leader.process)
		}
		reader.read("a.key")
		reader.exit()
		a.crash()
		a.as(writer.process).write("tmp", "secret")
		a.as(later.process).write("temp", "work")
		time.Sleep(time.Minute)
		requireNoLeak(a, b)
		require.Equal(t, "work", b.read("temp"))
	})
}

func TestARewriteOfAnIgnoredFileOutlastsARestart(t *testing.T) {
	for way, end := range map[string]func(*member){"a stop": (*member).stop, "a kill": (*member).kill} {
		t.Run(way, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withSecrets(s)
				filter := a.program()
				filter.read("a.key")
				filter.open("new", overwrite).write("secret").sync().close()
				filter.open("doc", overwrite).write("work").sync().close()
				time.Sleep(300 * time.Millisecond)
				end(a)
				a.start()
				a.connect()
				time.Sleep(time.Second)
				a.rename("new", "a.key")
				requireNoLeak(a, b)
				require.Equal(t, "work", b.read("doc"))
			})
		})
	}
}
