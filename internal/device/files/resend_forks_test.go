package files_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkOnAColleaguesLostWorkDoesNotOverwriteWhatOnlyANewerBackupHas(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		ana, ben, cyd := s.join("ana"), s.join("ben"), s.join("cyd")
		ben.write("edited", "base")
		restoreOlder := s.disaster(ana, ben, cyd)
		ana.disconnect()
		cyd.disconnect()
		ben.write("edited", "ben's")
		restoreNewer := s.disaster(ben)
		ben.disconnect()
		restoreOlder()

		cyd.write("edited", "cyd's")
		connectInTurn(cyd, ana)
		ana.write("edited", "ana's")
		ana.wait()
		ana.disconnect()
		cyd.disconnect()
		restoreNewer()
		connectInTurn(ana)
		require.Equal(t, tree{"edited": "ben's", "edited (conflict from ana": "ana's"}, withoutDates(ana.tree()))
	})
}

func TestWorkThatIsSentAgainReplacesNothingIfTheNewServersClocksAreBehind(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("doc", "first")
		strike := s.disaster(a, b)
		time.Sleep(time.Minute)
		a.play("w 1;w 2;w 3;w 4")
		a.wait()
		a.write("doc", "mine")
		settle(a, b)
		strike()
		s.meta.Clock = func() time.Time { return time.Now().Add(-2 * time.Hour) }
		connectInTurn(b)
		b.write("doc", "theirs")
		b.wait()
		connectInTurn(a)
		require.Subset(t, withoutDates(requireSame(a, b)), tree{"doc": "theirs", "doc (conflict from a": "mine"})
	})
}

func TestWhatARestoreKeptDoesNotComeBackOnceItIsDeletedAndExpired(t *testing.T) {
	for _, losesWork := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			ana, ben := s.join("ana"), s.join("ben")
			ana.write("plan", "1")
			ana.write("purged", "secret")
			strike, want := s.disaster(ana, ben), tree{"plan": "3"}
			if ben.disconnect(); losesWork {
				ana.write("lost", "hers")
				ana.wait()
				want["lost"] = "hers"
			}
			strike()

			connectInTurn(ben)
			for _, text := range []string{"2", "3"} {
				ben.write("plan", text)
				ben.wait()
			}
			ben.remove("purged")
			ben.wait()
			s.ageHistory()
			connectInTurn(ana)
			require.Equal(t, want, requireSame(ana, ben))
			if !losesWork {
				ana.requireNothingSetAside()
			}
		})
	}
}

func TestAnEditThatWaitsToBeSentAgainIsNoConflictCopy(t *testing.T) {
	for _, movedSince := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			ana, ben := s.join("ana"), s.join("ben")
			ana.write("doc", "old")
			strike, name := s.disaster(ana, ben), "doc"
			ben.disconnect()
			ana.write("doc", noise(1, 2*megabyte))
			ana.wait()
			if strike(); movedSince {
				name = "moved"
				ben.rename("doc", name)
			}
			connectInTurn(ben)
			ana.connectWithoutUploads()
			time.Sleep(time.Minute)
			require.Equal(t, brief(tree{name: noise(1, 2*megabyte)}), brief(ana.tree()))
			ana.resumeUploads()
			require.Equal(t, brief(tree{name: noise(1, 2*megabyte)}), brief(requireSame(ana, ben)))
		})
	}
}

func TestARuleThatARestoreTookBackKeepsItsFilesHere(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		ana, ben := s.join("ana"), s.join("ben")
		ana.write(rulesName, "*.o\n")
		strike := s.disaster(ana, ben)
		ben.write(rulesName, "*.o\n*.env\n")
		settle(ben, ana)
		strike()
		connectInTurn(ana)
		time.Sleep(time.Minute)
		ana.stop()
		ana.comeBack()
		ana.write("prod.env", "secret")
		ana.wait()
		require.NotContains(t, s.story(), "prod.env=secret")

		connectInTurn(ben, ana)
		ben.write(rulesName, "*.o\n") // Now somebody does remove it.
		settle(ben, ana)
		time.Sleep(time.Minute)
		ana.write("example.env", "public")
		ana.wait()
		require.Contains(t, s.story(), "example.env=public")
		require.NotContains(t, s.story(), "prod.env=secret")
	})
}

func TestWorkIsSentAgainAfterEachRestoreFromAnOlderBackup(t *testing.T) {
	for seed := range uint64(30) {
		inBubble(t, func(t *testing.T, s *servers) {
			random := rand.New(rand.NewPCG(seed, 2))
			a, b := s.join("a"), s.join("b")
			var strikes []func()
			for range 4 {
				strikes = append(strikes, s.disaster(a, b))
				for range 8 {
					a.changeSomething(random, fmt.Sprint(random.Int()))
					settle(a, b)
				}
			}
			want := a.tree()
			for _, strike := range slices.Backward(strikes[1:]) {
				strike()
				connectInTurn(a, b)
				require.Equal(t, want, requireSame(a, b), "seed %d", seed)
			}
			require.Empty(t, a.keptAside())
		})
	}
}

func TestARenameOfAFileOnDemandOverAnotherIsSentAgainWhole(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		ana, ben := s.join("ana"), s.join("ben")
		ben.write("final", noise(1, 6*megabyte))
		ben.write("take", noise(2, 6*megabyte))
		strike := s.disaster(ben, ana)
		ben.disconnect()
		_, err := ana.Evict("shared", nil)
		require.NoError(t, err)
		ana.rename("take", "final")
		ana.wait()
		strike()
		connectInTurn(ana, ben)
		require.Equal(t, brief(tree{"final": noise(2, 6*megabyte)}), brief(ben.tree()))
	})
}

func TestContentThatWasNeverHereIsNotCalledDamaged(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		ana, ben := s.join("ana"), s.join("ben")
		ben.write("final", noise(1, 6*megabyte))
		strike := s.disaster(ben, ana)
		ben.write("take", noise(2, 6*megabyte))
		settle(ben, ana)
		_, err := ana.Evict("shared", nil)
		require.NoError(t, err)
		strike()
		ana.rename("take", "final")
		time.Sleep(time.Minute)
		connectInTurn(ana)
		ana.requireNothingSetAside()
		require.Contains(t, fmt.Sprint(ana.Status().Problems), "no longer have its content")
		require.Equal(t, brief(tree{"final": noise(1, 6*megabyte)}), brief(ana.tree()))
	})
}

func TestWorkIsSentAgainAfterARestoreFromAnOlderBackupAndThenANewer(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inBubble(t, func(t *testing.T, s *servers) {
				random := rand.New(rand.NewPCG(seed, 4))
				a, b := s.join("a"), s.join("b")
				work := func(steps int) {
					for range steps {
						a.changeSomething(random, fmt.Sprint(random.Int()))
						settle(a, b)
					}
				}
				work(10)
				older := s.disaster(a, b)
				a.write("stays", "so that the histories differ")
				work(8)
				newer := s.disaster(a, b)
				work(random.IntN(8))
				for _, strike := range []func(){older, newer} {
					want := a.tree()
					strike()
					connectInTurn(a, b)
					require.Equal(t, want, requireSame(a, b))
					work(random.IntN(4))
				}
				require.Empty(t, a.keptAside())
			})
		})
	}
}

// Each letter is an edit by that device. The backups are taken at the start and at the bar, and the older is restored at the dot.
func TestEditsInTurnSurviveARestoreFromAnOlderBackupAndThenANewer(t *testing.T) {
	for _, story := range []string{"a|.", "a|a.", "a|.a", "a|a.a", "a|b.", "a|.b", "ab|.", "ab|a.", "ab|.a", "ab|b.", "a|bb.b", "a|ba.", "b|ba.", "a|a.b", "a|b.a", "a|.ba", "ab|ab.ab"} {
		for _, isNew := range []bool{false, true} {
			for _, first := range []string{"a", "b"} {
				t.Run(fmt.Sprint(story, "/", isNew, "/", first), func(t *testing.T) {
					inBubble(t, func(t *testing.T, s *servers) {
						members := map[rune]*member{'a': s.join("a"), 'b': s.join("b")}
						all := []*member{members['a'], members['b']}
						if first == "b" {
							slices.Reverse(all)
						}
						if !isNew {
							members['a'].write("doc", "first")
						}
						older, want := s.disaster(all...), ""
						var newer func()
						for i, step := range story {
							switch step {
							case '|':
								newer = s.disaster(all...)
							case '.':
								older()
								connectInTurn(all...)
								require.Equal(t, tree{"doc": want}, requireSame(all...), "after the first")
							default:
								want = fmt.Sprint("edit ", i)
								_, _ = members[step].tryRead("doc")
								members[step].write("doc", want)
								settle(members[step], all[0], all[1])
							}
						}
						newer()
						connectInTurn(all...)
						require.Equal(t, tree{"doc": want}, requireSame(all...))
					})
				})
			}
		}
	}
}

func TestWorkDoesNotOverwriteWhatWasSeenOnceButNeverSentAgain(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		ana, ben := s.join("ana"), s.join("ben")
		ben.write("doc", "base")
		older := s.disaster(ana, ben)
		ben.write("doc", "ben's")
		newer := s.disaster(ben, ana)
		older()
		connectInTurn(ana)
		ana.write("doc", "ana's, on "+ana.read("doc"))
		ana.wait()
		newer()
		connectInTurn(ana)
		require.Equal(t, tree{"doc": "ben's", "doc (conflict from ana": "ana's, on base"}, withoutDates(ana.tree()))
	})
}

func TestANewDeviceSendsNothingAgainForAnEarlierHolderOfItsName(t *testing.T) {
	for _, losesIndex := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			stolen, ben := s.join("laptop"), s.join("ben")
			ben.write("doc", "good")
			strike := s.disaster(stolen, ben)
			stolen.write("doc", "ruined")
			stolen.write("ransom", "note")
			stolen.wait()
			stolen.disconnect()
			if losesIndex { // Only then does the time of its enrolment count.
				time.Sleep(time.Minute)
			}
			replacement := s.join("laptop")
			replacement.write("own", "work")
			if losesIndex {
				replacement.wait()
				replacement.loseIndex()
				replacement.comeBack()
			}
			settle(replacement, ben)
			replacement.disconnect()
			strike()
			connectInTurn(ben, replacement)
			require.Equal(t, tree{"doc": "good", "own": "work"}, requireSame(ben, replacement))
		})
	}
}
