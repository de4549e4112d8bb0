package files_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/folder"
	"vouch/internal/wire"
)

func TestAMoveWaitsForItsAuthorAndSoForTheSavesBeforeIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		ana, ben := s.join("ana"), s.join("ben")
		ana.write("data", "half")
		ana.write("running", "job")
		strike := s.disaster(ana, ben)
		ana.write("data", "whole")
		ana.wait()
		ana.rename("running", "done")
		settle(ana, ben)
		shared := len(s.revisions()) - 2
		strike()
		connectInTurn(ben)
		require.Equal(t, tree{"data": "half", "running": "job"}, ben.tree())
		connectInTurn(ana)
		var log []string
		for _, r := range s.revisions()[shared:] {
			log = append(log, r.Device+" "+string(r.Place.Name))
		}
		require.Equal(t, []string{"ana data", "ana done"}, log)
	})
}

func TestAMemberWhoMissedARewindRepeatsNoMoveThatItUndid(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, sick := studio(s)
		away := s.join("away")
		strike := s.disaster(a, sick, away)
		want, moment := a.tree(), time.Now()
		time.Sleep(time.Hour)
		sick.rename("a", "a.locked")
		settle(sick, away)
		away.disconnect()
		s.rewindAsAdministrator(t, moment, wire.ID{1})
		settle(a, sick)
		strike()
		connectInTurn(a, sick, away)
		require.Equal(t, want, requireSame(a, sick, away))
	})
}

func TestAMemberWhoComesBeforeTheAuthorGivesNoDirectoryAConflictName(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := studio(s)
		strike := s.disaster(a, b)
		b.remove("a")
		b.wait()
		b.mkdir("a")
		b.rename("b", "a/b")
		want := requireSame(b, a)
		strike()
		connectInTurn(a, b)
		require.Equal(t, want, requireSame(a, b))
	})
}

func TestAnAuthorsLastChangeStandsThoughAMemberSawOnlyAnOlderMove(t *testing.T) {
	for _, then := range []string{"mv first second", "rm first", "w first"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := studio(s)
			strike := s.disaster(a, b)
			b.rename("a", "first")
			settle(b, a)
			a.disconnect()
			b.play(then + ";s")
			b.wait()
			want := b.tree()
			strike()
			connectInTurn(a, b)
			require.Equal(t, want, requireSame(a, b), then)
		})
	}
}

func TestAMembersOlderMoveThatComesLateChangesNothing(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := studio(s)
		strike := s.disaster(a, b)
		b.rename("a", "first")
		settle(b, a)
		a.disconnect()
		b.rename("first", "second")
		b.wait()
		want := b.tree()
		strike()
		s.defers.Store(&wire.Deferral{Reason: wire.Frozen})
		a.connect()
		time.Sleep(time.Second)
		a.disconnect()
		s.defers.Store(nil)
		connectInTurn(b, a)
		require.Equal(t, want, requireSame(a, b))
	})
}

func TestADeletionThatHadNotSeenAMoveDoesNotBeatItAfterARestore(t *testing.T) {
	for i, move := range []string{"mv d/e/f f", "mv d kept", "mv d/e/f f", "mv d kept"} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := studio(s)
			away := s.join("away")
			strike := s.disaster(a, b, away)
			away.disconnect()
			away.play("rm d/e/f;s")
			b.play(move + ";s")
			want := requireSame(b, a)
			if strike(); i >= 2 {
				connectInTurn(away)
			}
			connectInTurn(a, away, b)
			require.Equal(t, want, requireSame(a, b, away), i)
		})
	}
}

// One author's folder ends as that author has it, whether members come at once, or in turn and having seen only a part.
func TestRandomWorkIsSentAgainWholeWhoeverComesFirst(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inBubble(t, func(t *testing.T, s *servers) {
				random := rand.New(rand.NewPCG(seed, 3))
				members := []*member{s.join("author"), s.join("a"), s.join("b")}
				work := func(steps int, seeing ...*member) {
					for range steps {
						members[0].changeSomething(random, fmt.Sprint(random.Int()))
						settle(seeing...)
					}
				}
				work(15, members...)
				strike := s.disaster(members...)
				work(8, members...)
				if seed%2 == 0 {
					members[2].disconnect()
				}
				work(8, members[:2]...)
				want := members[0].tree()
				strike()
				for _, i := range random.Perm(len(members)) {
					if members[i].connect(); seed%2 == 0 {
						members[i].wait()
					}
				}
				settle(members...)
				require.Equal(t, want, requireSame(members...))
			})
		})
	}
}

func TestWorkOnARewoundFileFollowsTheRewindThatAnAdministratorRepeats(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, sick := studio(s)
		settle(a, sick)
		time.Sleep(time.Hour)
		moment := time.Now()
		time.Sleep(time.Hour)
		sick.write("a", "scrambled")
		sick.write("b", "scrambled")
		sick.write("large", "scrambled")
		sick.play("s;mv b b.locked;s")
		strike := s.disaster(sick, a)
		sick.disconnect()
		s.rewindAsAdministrator(t, moment, wire.ID{1})
		a.wait()
		a.write("a", a.read("a")+", edited")
		a.play("mv b c;rm large;s")
		a.wait()
		want := a.tree()
		strike()
		s.rewindAsAdministrator(t, moment, wire.ID{2})
		connectInTurn(a, sick)
		require.Equal(t, want, requireSame(a, sick))
	})
}

func (s *servers) rewindAsAdministrator(t *testing.T, to time.Time, seed wire.ID) {
	plan, err := folder.Rewind(s.meta.View(), &wire.RewindRequest{Folder: folderID, ToTimeNs: to.UnixNano()}, seed)
	require.NoError(t, err)
	for _, step := range plan.Steps {
		s.commit("root"+wire.AdministratorSuffix, &wire.CommitRequest{Ops: step.Ops})
	}
}

func TestAMemberWhoMissedASecondRewindDoesNotRepeatTheFirst(t *testing.T) {
	for _, first := range []int{0, 1} {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, away := s.join("a"), s.join("away")
				a.write("doc", "draft")
				a.wait()
				time.Sleep(time.Hour)
				mistaken := time.Now()
				time.Sleep(time.Hour)
				a.write("doc", "finished")
				strike := s.disaster(a, away)
				time.Sleep(time.Hour)
				before := time.Now()
				time.Sleep(time.Hour)
				s.rewindAsAdministrator(t, mistaken, wire.ID{1})
				settle(a, away)
				away.disconnect()
				s.rewindAsAdministrator(t, before, wire.ID{2})
				require.Equal(t, "finished", requireSame(a)["doc"])
				strike()
				members := []*member{a, away}
				connectInTurn(members[first], members[1-first])
				require.Equal(t, tree{"doc": "finished"}, requireSame(a, away))
			})
		})
	}
}

func TestEditsOfARewoundFileOutlastARestoreWhoeverComesFirst(t *testing.T) {
	for _, harmed := range []string{"before", "after"} {
		for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {2, 1, 0}, {1, 0, 2}} {
			t.Run(fmt.Sprint(harmed, order), func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					away, a, b := s.join("away"), s.join("a"), s.join("b")
					a.write("doc", "good")
					a.wait()
					time.Sleep(time.Hour)
					moment := time.Now()
					time.Sleep(time.Hour)
					if harmed == "before" {
						a.write("doc", "scrambled")
					}
					strike := s.disaster(away, a, b)
					if harmed == "after" {
						a.write("doc", "scrambled")
						a.wait()
					}
					s.rewindAsAdministrator(t, moment, wire.ID{1})
					settle(away, a, b)
					away.disconnect()
					for _, m := range []*member{a, b} {
						m.write("doc", m.read("doc")+" and "+m.name)
						settle(m, a, b)
					}
					strike()
					for _, i := range order {
						connectInTurn([]*member{away, a, b}[i])
					}
					require.Equal(t, tree{"doc": "good and a and b"}, requireSame(away, a, b))
				})
			})
		}
	}
}

func TestAMemberWhoMissedADeletionDoesNotRepeatTheRewindBeforeIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, away := s.join("a"), s.join("away")
		a.write("doc", "work")
		a.wait()
		time.Sleep(time.Hour)
		moment := time.Now()
		time.Sleep(time.Hour)
		a.remove("doc")
		strike := s.disaster(a, away)
		s.rewindAsAdministrator(t, moment, wire.ID{1})
		settle(a, away)
		away.disconnect()
		a.remove("doc")
		a.wait()
		strike()
		connectInTurn(a, away)
		require.Empty(t, requireSame(a, away))
	})
}
