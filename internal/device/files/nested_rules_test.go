package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func withNestedRules(s *servers) (a, b *member) {
	a, b = s.join("a"), s.join("b")
	b.write(rulesName, "*.pem\n!.DS_Store\n")
	b.mkdir("app")
	b.mkdir("app/deep")
	b.write("app/"+rulesName, "*.key\n/local\n!*.pem\n")
	settle(b, a)
	time.Sleep(time.Minute)
	return a, b
}

func TestRulesInASubdirectoryKeepFilesBack(t *testing.T) {
	for name, event := range map[string]func(a, b *member){
		"nothing":           func(_, _ *member) {},
		"restart":           func(a, _ *member) { a.startAgain() },
		"deleted":           func(a, b *member) { b.remove("app/" + rulesName); settle(b, a); a.startAgain() },
		"cannot be read":    func(a, _ *member) { a.write("app/"+rulesName, "x\x00") },
		"the index is lost": func(a, _ *member) { time.Sleep(time.Minute); a.loseIndex(); a.comeBack(); a.wait() },
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withNestedRules(s)
				a.write("app/old.key", "secret")
				event(a, b)
				for _, name := range []string{"app/a.key", "app/deep/a.key", "app/local", "app/a.pem"} {
					a.write(name, "secret")
				}
				shared := []string{"a.key", "local", "app/deep/local", "app/main", "app/.DS_Store"}
				for _, name := range shared {
					a.write(name, "work")
				}
				requireNoLeak(a, b)
				require.Equal(t, "secret", a.read("app/old.key"))
				for _, name := range shared {
					require.Equal(t, "work", b.read(name))
				}
			})
		})
	}
}

func TestALostIndexRemembersWhatASubdirectorysDeletedRulesKept(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withNestedRules(s)
		a.write("app/deep/old.key", "secret")
		b.remove("app/" + rulesName)
		settle(b, a)
		time.Sleep(time.Minute)
		a.loseIndex()
		a.comeBack()
		a.wait()
		require.Equal(t, "secret", a.read("app/deep/old.key"))
		a.replace("app/deep/old.key", "secret again")
		requireNoLeak(a, b)
	})
}

func TestNewFilesWaitForASubdirectorysRules(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.disconnect()
		b.mkdir("app")
		b.write("app/"+rulesName, "*.key\n")
		b.wait()
		for _, update := range s.log {
			update.Blocks = nil
		}
		a.beforeFetch = func(wire.Hash) { time.Sleep(20 * time.Second) }
		a.connect()
		time.Sleep(time.Second)
		a.write("app/a.key", "secret")
		a.write("app/main", "work")
		a.wait()
		require.Contains(t, s.story(), "main=work")
		requireNoLeak(a, b)
	})
}

func TestAMovedDirectoryKeepsTheRulesThatCoveredIt(t *testing.T) {
	for _, c := range []struct{ rules, from, to, directory string }{
		{"acme/private/*\n", "acme/private", "acme/personal", "acme/personal"},
		{"/acme/private/*\n", "acme", "other", "other/private"},
		{"/acme/**/*.key\n", "acme/private", "mine", "mine"},
		{"private/\n", "acme/private", "acme/personal", "acme/personal"}, // It synced before there was a rule.
	} {
		for _, byColleague := range []bool{false, true} {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.mkdir("acme")
				a.mkdir("acme/private")
				a.mkdir("public")
				a.wait()
				a.write(rulesName, c.rules)
				settle(a, b)
				mover := a
				if byColleague {
					mover = b
				}
				mover.rename(c.from, c.to)
				mover.rename("public", "open")
				settle(mover, a)
				a.write(c.directory+"/one.key", "secret")
				a.startAgain()
				a.write(c.directory+"/two.key", "secret")
				a.write("open/a.key", "work")
				time.Sleep(time.Minute)
				settle(a, b)
				require.Equal(t, []string{c.directory + "/one.key", c.directory + "/two.key"}, a.problemPaths(), c)
				require.NotContains(t, contents(b.tree()), "secret")
				require.Equal(t, "work", b.read("open/a.key"))

				require.NoError(t, a.Accept("shared/"+c.directory))
				a.write(c.directory+"/later.key", "public")
				require.Equal(t, "public", requireSame(a, b)[c.directory+"/later.key"])
			})
		}
	}
}

func TestAFileThatIsMovedAheadOfItsRulesStays(t *testing.T) {
	for name, c := range map[string]struct {
		from, rules string
		pause       time.Duration
	}{
		"by its name":      {"app/", "*.key\n", time.Hour},
		"with all else":    {"app/", "*\n", time.Second},
		"from the top too": {"", "/a.key\n", time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				a.mkdir("app")
				a.mkdir("other")
				a.write(c.from+rulesName, c.rules)
				a.write(c.from+"a.key", "secret")
				a.wait()
				mv := a.tool("mv")
				mv.rename(c.from+"a.key", "other/a.key")
				time.Sleep(c.pause)
				mv.rename(c.from+rulesName, "other/"+rulesName)
				requireNoLeak(a, b)
				require.Equal(t, "secret", a.read("other/a.key"))
				require.Empty(t, a.Status().Problems)
			})
		})
	}
}

func TestAFileThatIsMovedAheadOfTheRulesAboveItStays(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		for _, name := range []string{"app", "app/own", "other", "other/own"} {
			a.mkdir(name)
		}
		a.write("app/"+rulesName, "own/*\n")
		a.write("app/own/notes", "secret")
		a.wait()
		mv := a.tool("mv")
		mv.rename("app/own/notes", "other/own/notes")
		time.Sleep(time.Second)
		mv.rename("app/"+rulesName, "other/"+rulesName)
		requireNoLeak(a, b)
	})
}

func TestAFileThatIsMovedFromASubdirectorysRulesSyncsIfThatIsMeant(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withNestedRules(s)
		a.mkdir("drafts")
		a.write("drafts/"+rulesName, "*\n")
		for _, name := range []string{"drafts/done", "app/renamed.key", "back.key", "app/kept.key"} {
			a.write(name, "work")
		}
		a.wait()
		a.rename("back.key", "app/back.key")
		a.wait()
		for from, to := range map[string]string{"drafts/done": "done", "app/renamed.key": "new.key", "app/back.key": "back.key", "app/kept.key": "kept.key"} {
			a.rename(from, to)
		}
		settle(a, b)
		require.Subset(t, b.names(""), []string{"done", "new.key", "back.key"})
		require.NotContains(t, b.names(""), "kept.key")
		require.Equal(t, []string{"kept.key"}, a.problemPaths())
	})
}

func TestANewRuleStopsWhatIsQueuedAndHasNeverLeft(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			a.write("synced.pem", "1")
			a.wait()
			a.disconnect()
			a.mkdir("private")
			a.mkdir("private/deep")
			for _, name := range []string{"a.pem", "gone.pem", "private/deep/pay", "large.pem"} {
				a.write(name, "secret")
			}
			a.write("large.pem", "secret"+noise(1, 2*wire.BlockSize))
			a.write("index", "work")
			a.write("renamed.pem", "public")
			a.write("synced.pem", "2")
			time.Sleep(time.Minute)
			a.remove("gone.pem")
			a.rename("renamed.pem", "renamed")
			if time.Sleep(time.Minute); restarts {
				a.stop()
				a.start()
			}
			a.write(rulesName, "*.pem\nprivate/\n")
			a.connect()
			requireNoLeak(a, b)
			require.Equal(t, tree{rulesName: "*.pem\nprivate/\n", "index": "work", "renamed": "public", "synced.pem": "2"}, b.tree())
			require.Equal(t, "secret", a.read("private/deep/pay"))
			require.Equal(t, []string{"synced.pem"}, a.problemPaths(), "it left before its rule")
		})
	}
}

func TestAMoveToAnIgnoredPlaceStopsWhatIsQueuedAndHasNeverLeft(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := withSecrets(s)
			a.write("synced", "1")
			a.wait()
			a.disconnect()
			large := noise(1, 2*wire.BlockSize)
			a.mkdir("tree")
			for name, text := range map[string]string{"pay": "secret", "tree/pay": "secret", "large": "secret" + large, "back": large, "index": "work"} {
				a.write(name, text)
			}
			a.write("pay", "secret again")
			if time.Sleep(time.Minute); restarts {
				a.stop()
				a.start()
			}
			for _, name := range []string{"pay", "tree", "large", "back", "synced"} {
				a.rename(name, "private/moved-"+name)
			}
			time.Sleep(time.Minute)
			a.rename("private/moved-back", "back")
			a.connect()
			requireNoLeak(a, b)
			require.ElementsMatch(t, []string{rulesName, "project", "index", "back"}, b.names(""))
			require.True(t, b.read("back") == large)
			require.Equal(t, "secret again", a.read("private/moved-pay"))
			require.Equal(t, "secret", a.read("private/moved-tree/pay"))
			require.Empty(t, a.Status().Problems)
		})
	}
}
