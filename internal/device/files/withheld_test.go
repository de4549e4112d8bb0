package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var waysToKeep = map[string]func(a *member){
	"a rule": func(a *member) { a.write(rulesName, rulesText+"\npay.csv\n") },
	"a move": func(a *member) { a.rename("pay.csv", "private/pay.csv") },
}

func TestAQueuedFileTakesItsKinWithIt(t *testing.T) {
	sort := func(a *member) {
		a.write("sorted", "secret, sorted")
		time.Sleep(time.Second)
		a.rename("sorted", "pay.csv")
	}
	for name, c := range map[string]struct{ work, keep func(a *member) }{
		"a rewrite, and a rule": {sort, waysToKeep["a rule"]},
		"a rewrite, and a move": {sort, waysToKeep["a move"]},
		"a backup":              {func(a *member) { a.write("pay.csv.bak", "older secret") }, waysToKeep["a rule"]},
		"a link":                {func(a *member) { require.NoError(a.t, a.tryLink("pay.csv", "latest")) }, waysToKeep["a rule"]},
		"a tree": {func(a *member) {
			a.mkdir("plans")
			a.mkdir("plans/secret")
			a.write("plans/secret/draft", "another secret")
			time.Sleep(time.Second)
			a.remove("plans/secret/draft")
			a.rename("pay.csv", "plans/pay.csv")
		}, func(a *member) { a.rename("plans", "private/plans") }},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withSecrets(s)
				a.disconnect()
				a.write("pay.csv", "secret")
				a.write("notes", "work")
				c.work(a)
				time.Sleep(time.Minute)
				a.remove("notes")
				time.Sleep(time.Minute)
				c.keep(a)
				a.startAgain()
				requireNoLeak(a, b)
				require.Contains(t, s.story(), "notes=work")
			})
		})
	}
}

func TestACommitThatIsOutIsWithdrawnOnceItsFileStays(t *testing.T) {
	for way, keep := range waysToKeep {
		for _, fate := range []string{"refused", "killed", "arrived"} {
			t.Run(way+"/"+fate, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := withSecrets(s)
					a.hangUp() // The test is the sender.
					a.write("pay.csv", "secret")
					a.write("notes", "work")
					request, err := a.NextCommit(t.Context())
					require.NoError(t, err)
					require.True(t, a.MayCommit(request))
					keep(a)
					require.False(t, a.MayCommit(request))
					time.Sleep(time.Minute)
					if fate == "killed" {
						a.crash()
					} else {
						if fate == "arrived" {
							s.commit("a", request)
						}
						a.FinishCommit(request, nil)
						a.disconnect()
						a.connect()
					}
					if settle(a, b); fate != "arrived" {
						requireNoLeak(a, b)
						require.Empty(t, a.quarantined(), "the file still has those bytes")
					} else if way == "a move" {
						require.NotContains(t, b.tree(), "pay.csv")
					}
					require.Equal(t, "work", b.read("notes"))
				})
			})
		}
	}
}

func TestWhatIsDroppedWithAStoppedFileIsInQuarantine(t *testing.T) {
	for name, keep := range map[string]func(*member){
		"its directory is moved": func(a *member) { a.rename("plans", "private/plans") },
		"its copy was edited": func(a *member) {
			a.write("copy", "secret")
			a.write("copy", "edited")
			a.write(rulesName, rulesText+"\ncopy\n")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := withSecrets(s)
				a.disconnect()
				a.mkdir("plans")
				a.write("plans/draft", "secret")
				a.remove("plans/draft")
				time.Sleep(time.Minute)
				keep(a)
				a.connect()
				requireNoLeak(a, b)
				require.Equal(t, []string{"secret"}, a.quarantined())
			})
		})
	}
}

func TestARuleLosesNoSaveOfADeletedFileThatItDoesNotMatch(t *testing.T) {
	for name, work := range map[string]func(*member){
		"it once had a matching name": func(a *member) {
			a.write("report.o", "one")
			time.Sleep(time.Minute)
			a.rename("report.o", "report")
			time.Sleep(time.Minute)
			a.write("report", "two")
		},
		"a matching file has its last text": func(a *member) {
			for _, text := range []string{"one", "two", "secret"} {
				a.write("report", text)
			}
			a.write("copy.o", "secret")
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("A"), s.join("B")
				a.disconnect()
				work(a)
				a.remove("report")
				time.Sleep(time.Minute)
				b.write(rulesName, "*.o\n")
				b.wait()
				a.connect()
				requireNoLeak(a, b)
				require.ElementsMatch(t, []string{"one", "two"}, a.quarantined())
			})
		})
	}
}
