package files_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// login is a browser's. Its member stands for one by never coming back after a restore.
const login = "web-aaaaaaaaaa"

func TestMembersSendALostUploadAgainOnce(t *testing.T) {
	for name, work := range map[string]func(browser, a *member){
		"new":           func(w, _ *member) { w.mkdir("n"); w.mkdir("n/empty"); w.write("n/x", "new") },
		"over a file":   func(w, _ *member) { w.write("a", "one"); w.wait(); w.write("a", "two") },
		"a name again":  func(w, _ *member) { w.remove("a"); w.wait(); time.Sleep(time.Minute); w.write("a", "anew") },
		"then moved":    func(w, a *member) { w.write("x", "new"); settle(w, a); a.rename("x", "d/x") },
		"edited, moved": func(w, a *member) { w.write("a", "new"); settle(w, a); a.rename("a", "d/x") },
		"then edited":   func(w, a *member) { w.write("x", "new"); settle(w, a); a.read("x"); a.write("x", "edited") },
		"then deleted":  func(w, a *member) { w.write("x", "new"); settle(w, a); a.remove("x") },
		"after a move":  func(w, a *member) { a.rename("a", "d/x"); settle(a, w); w.write("d/x", "new") },
		"after a save":  func(w, a *member) { a.write("x", "mine"); settle(a, w); w.read("x"); w.write("x", "new") },
	} {
		for first := range 2 {
			t.Run(fmt.Sprint(name, "/", first), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b := studio(s)
					browser := s.join(login)
					strike := s.disaster(a, b, browser)
					work(browser, a)
					want := requireSame(browser, a, b)
					for range 2 {
						strike()
						members := []*member{a, b}
						connectInTurn(members[first], members[1-first])
						require.Equal(t, want, requireSame(a, b))
					}
				})
			})
		}
	}
}

func TestAnUploadThatWasMovedNeedsOnlyItsMover(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, browser := s.join("a"), s.join(login)
		strike := s.disaster(a, browser)
		browser.write("inbox", "new")
		settle(browser, a)
		a.rename("inbox", "sorted")
		a.wait()
		strike()
		connectInTurn(a)
		require.Equal(t, tree{"sorted": "new"}, requireSame(a, s.join("b")))
	})
}

func TestAMemberWhoSawOnlyAnEarlierUploadNeverBeatsALaterOne(t *testing.T) {
	for first := range 2 {
		inBubble(t, func(t *testing.T, s *servers) {
			a, away := studio(s)
			browser := s.join(login)
			strike := s.disaster(a, away, browser)
			browser.write("a", "one")
			settle(browser, a, away)
			away.disconnect()
			browser.write("a", "two")
			settle(browser, a)
			strike()
			members := []*member{a, away}
			connectInTurn(members[first], members[1-first])
			require.Equal(t, "two", requireSame(a, away)["a"])
		})
	}
}

func TestAReaderSendsNoUploadAndKeepsItInQuarantine(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		reader, browser := s.join("reader"), s.join(login)
		strike := s.disaster(reader, browser)
		browser.write("x", "new")
		settle(browser, reader)
		strike()
		reader.permission = wire.Permission_READ
		connectInTurn(reader)
		require.Empty(t, requireSame(reader))
		require.Equal(t, 1, reader.Status().Quarantined)
	})
}

func TestAMemberWhoMissedARewindOfALoginSendsNoUploadThatItUndid(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, away := studio(s)
		browser := s.join(login)
		strike, want := s.disaster(a, away, browser), a.tree()
		moment := quietMoment(a, away, browser)
		browser.write("a", "spoilt")
		settle(browser, a, away)
		away.disconnect()
		time.Sleep(time.Minute)
		through := s.revisions()[len(s.revisions())-1].Seq
		s.rewindAsAdministrator(t, moment, wire.ID{1})
		end := s.revisions()[len(s.revisions())-1].Cursor()
		settle(a, browser)
		strike()
		s.meta.Apply(&wire.ShardCommand{Undoing: &wire.Undoing{Folder: folderID, Through: through, End: end, ToTimeNs: moment.UnixNano(), Device: login}})
		connectInTurn(away, a)
		require.Equal(t, want, requireSame(a, away))
	})
}
