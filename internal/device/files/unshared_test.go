package files_test

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

const (
	rulesName = ".vouchignore"
	rulesText = "*.key\npasswords\nprivate/\n/project/notes\n*.tmp\n"
)

// withSecrets gives a device four ignored files, each of which holds the word "secret".
func withSecrets(s *servers) (a, b *member) {
	a, b = s.join("a"), s.join("b")
	a.write(rulesName, rulesText)
	a.mkdir("private")
	a.mkdir("project")
	for _, name := range []string{"a.key", "passwords", "private/pay", "project/notes"} {
		a.write(name, "secret")
	}
	settle(a, b)
	time.Sleep(time.Minute)
	return a, b
}

func requireNoLeak(a, b *member) {
	a.t.Helper()
	time.Sleep(time.Minute)
	settle(a, b)
	require.NotContains(a.t, strings.Join(a.servers.story(), " "), "secret")
	require.NotContains(a.t, a.servers.story(), "private/")
	require.NoError(a.t, a.Audit())
}

func (m *member) problemPaths() (paths []string) {
	for _, problem := range m.Status().Problems {
		paths = append(paths, strings.TrimPrefix(problem.Path, "shared/"))
	}
	return paths
}

func (m *member) startAgain() {
	m.stop()
	m.comeBack()
}

// Each of these leaves the rules file without its rules, or without a way to read them.
var rulesGaps = map[string]func(a, b *member){
	"renamed away":      func(a, _ *member) { a.rename(rulesName, rulesName+"~") },
	"deleted":           func(a, _ *member) { a.remove(rulesName) },
	"emptied":           func(a, _ *member) { a.write(rulesName, "") },
	"cut short":         func(a, _ *member) { a.write(rulesName, "*.k") },
	"writer killed":     func(a, _ *member) { a.open(rulesName, overwrite).write("x\n").die() },
	"unparsable":        func(a, _ *member) { a.write(rulesName, "x\x00\n\x00") },
	"deleted elsewhere": func(a, b *member) { b.remove(rulesName); settle(b, a) },
	"emptied elsewhere": func(a, b *member) { b.write(rulesName, ""); settle(b, a) },
	"rotten":            func(a, _ *member) { a.flipBit(rulesName, 2) },
}

func TestNothingLeavesThroughAGapInTheRules(t *testing.T) {
	for gap, open := range rulesGaps {
		for event, happen := range map[string]func(*member){
			"nothing": func(*member) {}, "restart": (*member).startAgain,
			"crash": func(a *member) { time.Sleep(time.Minute); a.kill(); a.comeBack() },
		} {
			t.Run(gap+"/"+event, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := withSecrets(s)
					open(a, b)
					happen(a)
					a.write("new.key", "secret")
					a.write("private/new", "secret")
					a.write("ordinary", "work")
					a.replace("by rename", "work")
					requireNoLeak(a, b)
					require.Equal(t, "work", b.read("ordinary"))
					require.Equal(t, "work", b.read("by rename"))

					a.write(rulesName, rulesText)
					requireNoLeak(a, b)
					require.Zero(t, a.Status().Unshared)
					require.Equal(t, "secret", a.read("new.key"))
				})
			})
		}
	}
}

func TestNothingLeavesWhenTheIndexGoesInAGap(t *testing.T) {
	for gap, open := range rulesGaps {
		for _, when := range []string{"lost", "rolled back to before", "rolled back to within"} {
			t.Run(gap+"/"+when, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := withSecrets(s)
					lose := a.loseIndex
					if when == "rolled back to before" {
						lose = a.backUpIndex()
					}
					if open(a, b); when == "rolled back to within" {
						lose = a.backUpIndex()
					}
					a.write("private/new", "secret")
					time.Sleep(time.Minute)
					lose()
					a.comeBack()
					requireNoLeak(a, b)
					kept := a.tree()
					if gap == "renamed away" && when == "lost" { // Its history went with it.
						kept = a.keptAside()
					}
					for _, name := range []string{"a.key", "passwords", "private/pay", "private/new", "project/notes"} {
						require.Equal(t, "secret", kept[name], name)
					}
				})
			})
		}
	}
}

func TestRulesRemovedWhileTheIndexWasLostStillKeepFiles(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withSecrets(s)
		a.loseIndex()
		b.rewrite(rulesName, "other\n")
		b.wait()
		a.comeBack()
		a.write("private/new", "secret")
		requireNoLeak(a, b)
		require.Equal(t, []string{"a.key", "passwords", "private", "private/new", "private/pay", "project/notes"}, a.problemPaths())
	})
}

func TestOnceIgnoredFilesStayHoweverTheyAreUsed(t *testing.T) {
	for name, use := range map[string]func(a, b *member){
		"overwrite":   func(a, _ *member) { a.write("passwords", "secret 2") },
		"append":      func(a, _ *member) { a.open("passwords", os.O_WRONLY|os.O_APPEND).write("2").close() },
		"rename over": func(a, _ *member) { a.write("sedAb12Cd", "secret 2"); a.rename("sedAb12Cd", "passwords") },
		"slow replace": func(a, _ *member) {
			a.write("passwords.new", "secret 2")
			a.wait()
			a.rename("passwords.new", "passwords")
		},
		"backup":      func(a, _ *member) { a.rename("passwords", "passwords~"); a.wait(); a.write("passwords", "secret 2") },
		"make again":  func(a, _ *member) { a.remove("passwords"); a.startAgain(); a.write("passwords", "secret 2") },
		"rename":      func(a, _ *member) { a.rename("a.key", "b.key") },
		"new inside":  func(a, _ *member) { a.mkdir("private/d"); a.write("private/d/new", "secret") },
		"remake tree": func(a, _ *member) { a.remove("private"); a.mkdir("private"); a.write("private/pay", "secret") },
		"name taken":  func(a, b *member) { b.write("passwords", "theirs"); settle(b, a) },
		"exchange": func(a, _ *member) {
			a.write("x.tmp", "secret 2")
			require.NoError(a.t, a.tryRename("x.tmp", "passwords", files.Exchange))
			a.remove("x.tmp")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withSecrets(s)
				a.disconnect()
				b.write(rulesName, "other\n")
				b.wait()
				a.connect()
				requireNoLeak(a, b)
				use(a, b)
				requireNoLeak(a, b)
				require.GreaterOrEqual(t, a.Status().Unshared, 4)

				require.NoError(t, a.Accept("shared"))
				requireSame(a, b)
				require.Empty(t, a.Status().Problems)
			})
		})
	}
}

func TestAFileThatWasOpenWhenItsRuleWentStays(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withSecrets(s)
		f := a.open("open.key", overwrite)
		a.write(rulesName, "other\n")
		time.Sleep(time.Minute)
		f.write("secret" + noise(1, 2*wire.BlockSize))
		time.Sleep(time.Minute)
		f.close()
		requireNoLeak(a, b)
		require.Less(t, a.sent.Load(), int64(wire.BlockSize))
	})
}

func TestMovingADirectoryPublishesNothingInIt(t *testing.T) {
	for name, c := range map[string]struct {
		move func(a, b *member)
		want []string
	}{
		"here":      {func(a, _ *member) { a.rename("project", "done") }, []string{"done/notes"}},
		"elsewhere": {func(_, b *member) { b.rename("project", "done") }, []string{"done/notes"}},
		"ignored":   {func(a, _ *member) { a.rename("private", "archive") }, []string{"archive", "archive/pay"}},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withSecrets(s)
				c.move(a, b)
				requireNoLeak(a, b)
				require.Equal(t, c.want, a.problemPaths())
				a.write(c.want[len(c.want)-1], "secret 2")
				a.startAgain()
				requireNoLeak(a, b)
				require.Equal(t, c.want, a.problemPaths())
			})
		})
	}
}

func TestAColleaguesDirectoryOfTheSameNameSharesNothing(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withSecrets(s)
		b.write(rulesName, "other\n")
		b.mkdir("private")
		b.write("private/theirs", "1")
		settle(b, a)
		a.write("private/new", "secret")
		a.write("private/theirs", "2")
		settle(a, b)
		require.Equal(t, tree{rulesName: "other\n", "project": "/", "private": "/", "private/theirs": "2"}, b.tree())
		require.Subset(t, a.problemPaths(), []string{"private/new", "private/pay"})
	})
}

func TestAcceptPublishesOnlyWhatItNames(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withSecrets(s)
		require.ErrorContains(t, a.Accept("shared/passwords"), "it is ignored")
		a.mkdir("private/deep")
		a.write("private/deep/one", "1")
		a.write("private/deep/two", "2")
		a.write("private/still.key", "secret")
		a.write(rulesName, "*.key\n")
		require.NoError(t, a.Accept("shared/private/deep/one"))
		a.wait()
		a.write("private/new", "3")
		a.startAgain()
		settle(a, b)
		want := tree{rulesName: "*.key\n", "project": "/", "private": "/", "private/deep": "/", "private/deep/one": "1"}
		require.Equal(t, want, b.tree())
		require.Equal(t, []string{"passwords", "private/deep/two", "private/new", "private/pay", "project/notes"}, a.problemPaths())

		require.NoError(t, a.Accept("shared/private"))
		a.write("private/deep/later", "4")
		settle(a, b)
		want["private/deep/two"], want["private/new"], want["private/deep/later"], want["private/pay"] = "2", "3", "4", "secret"
		require.Equal(t, want, b.tree())
		require.Equal(t, []string{"passwords", "project/notes"}, a.problemPaths())
	})
}

func TestOrdinaryWorkIsNotKeptBack(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withSecrets(s)
		a.replace("doc", "1")
		a.wait()
		a.replace("doc", "2")
		a.mkdir("shot.tmp")
		a.mkdir("shot.tmp/frames")
		a.write("shot.tmp/frames/1", "frame")
		a.write("shot.tmp/frames/a.key", "secret")
		a.write("private/result", "result")
		a.write("slow.tmp", "slow")
		a.wait()
		a.rename("shot.tmp", "shot")
		a.rename("private/result", "result")
		settle(a, b)
		require.Empty(t, a.Status().Problems)

		b.write(rulesName, "private/\n")
		settle(b, a)
		a.rename("slow.tmp", "slow")
		a.write("new.key", "public")
		a.wait()
		b.wait()
		require.Equal(t, tree{
			rulesName: "private/\n", "project": "/", "doc": "2", "result": "result", "slow": "slow", "new.key": "public",
			"shot": "/", "shot/frames": "/", "shot/frames/1": "frame",
		}, b.tree())
	})
}

func TestRulesWrittenInStepsCoverFilesMadeBetweenThem(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withSecrets(s)
		a.write(rulesName, "passwords\n")
		a.write("new.key", "secret")
		time.Sleep(2 * time.Second)
		a.stop()
		a.start()
		a.connect()
		time.Sleep(2 * time.Second)
		a.write(rulesName, rulesText)
		requireNoLeak(a, b)
	})
}

func TestAcceptingEndsTheWaitForDeletedRules(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withSecrets(s)
		a.remove(rulesName)
		require.NoError(t, a.Accept("shared"))
		a.write("new.key", "public")
		require.Equal(t, "public", requireSame(a, b)["new.key"])
	})
}

func TestNewFilesWaitForRulesThatAreOnTheirWay(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		b := s.join("b")
		b.write(rulesName, rulesText)
		b.wait()
		a := s.join("a")
		a.disconnect()
		b.write(rulesName, rulesText+"later\n")
		b.wait()
		s.log[len(s.log)-1].Blocks = nil
		a.beforeFetch = func(wire.Hash) { time.Sleep(20 * time.Second) }
		a.connect()
		time.Sleep(time.Second)
		a.write("later", "secret")
		a.write("ordinary", "work")
		a.wait()
		require.Contains(t, s.story(), "ordinary=work")
		requireNoLeak(a, b)
	})
}

func TestNewFilesWaitForTheFirstSnapshot(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		_, b := withSecrets(s)
		c := s.join("c")
		c.stop()
		c.disk, c.emptyPages = faultdisk.New(faultdisk.Memory(), 1), 2
		c.start()
		c.connect()
		c.write("c.key", "secret")
		c.write("ordinary", "work")
		requireNoLeak(c, b)
		require.Equal(t, "work", b.read("ordinary"))
	})
}

func TestAFileThatWaitsForRulesAndLosesItsNameIsJudgedByThem(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		b, c := s.join("b"), s.join("c")
		release := c.awaitRules(b, "*.o\n")
		c.write("a.key", "secret")
		c.write("report", "work")
		b.write("a.key", "theirs")
		b.write("report", "theirs")
		b.wait()
		b.write(rulesName, "*.key\n")
		b.wait()
		time.Sleep(time.Second)
		release()
		requireNoLeak(c, b)
		require.Contains(t, contents(b.tree()), "work")
		require.Equal(t, "theirs", c.read("a.key"))
		require.Contains(t, contents(c.tree()), "secret")
	})
}

func TestNewFilesWaitForFirstRulesThatCannotBeRead(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write(rulesName, "k\x00e\x00y\x00")
		a.write("key", "secret")
		a.write("ordinary", "work")
		a.startAgain()
		requireNoLeak(a, b)
		require.Contains(t, a.Status().Problems[0].Message, "New files stay on this device")
		b.rewrite(rulesName, "key\n")
		requireNoLeak(a, b)
		require.Equal(t, "work", b.read("ordinary"))
		require.Empty(t, a.Status().Problems)
	})
}

func TestStatusSummarisesThousandsOfOnceIgnoredFiles(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := withSecrets(s)
		for i := range 1000 {
			a.write(fmt.Sprintf("project/%d.key", i), "1")
			a.write(fmt.Sprint("private/", i), "2")
		}
		a.remove(rulesName)
		a.wait()
		status := a.Status()
		require.Equal(t, 1004, status.Unshared)
		require.Len(t, status.Problems, 51)
		require.Contains(t, status.Problems[0].Message, "954 more")
		require.NoError(t, a.Accept("shared"))
		require.Len(t, requireSame(a, b), 2006)
	})
}

func TestDiscardingADirectoryLeavesItsIgnoredFiles(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, _ := withSecrets(s)
		a.open("passwords", os.O_WRONLY|os.O_APPEND).write(" 2").die()
		a.wait()
		require.Zero(t, a.Status().Held)
		require.Zero(t, a.CountHeld("shared"))
		require.NoError(t, a.Discard("shared"))
		require.Equal(t, "secret 2", a.read("passwords"))

		require.Equal(t, 1, a.CountHeld("shared/passwords"), "it can be named")
		require.NoError(t, a.Discard("shared/passwords"))
		require.Equal(t, "secret", a.read("passwords"))
		require.Zero(t, a.CountHeld("shared/passwords"))
	})
}

func TestAcceptAndDiscardTakeADirectory(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		for _, directory := range []string{"yes", "yes/deep", "no", "other"} {
			a.mkdir(directory)
			a.write(directory+"/whole", "whole")
			a.open(directory+"/held", overwrite).write("half").die()
		}
		a.wait()
		require.Equal(t, 4, a.Status().Held)
		require.NoError(t, a.Accept("shared/yes"))
		require.NoError(t, a.Discard("shared/no"))
		settle(a, b)
		require.Equal(t, 1, a.Status().Held)
		require.Equal(t, 1, a.Status().Quarantined)
		require.Equal(t, "half", b.read("yes/held"))
		require.Equal(t, "half", b.read("yes/deep/held"))
		require.NotContains(t, b.tree(), "other/held")
		require.NotContains(t, a.tree(), "no/held")
		require.Equal(t, "whole", a.read("no/whole"))
	})
}
