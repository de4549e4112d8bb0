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

func TestWorkIsSentAgainInTheOrderInWhichItWasSaved(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		ana := s.join("ana")
		ana.write("original", "0")
		strike := s.disaster(ana)
		for _, step := range []func(){
			func() { ana.write("data", "1") }, func() { ana.remove("original") }, func() { ana.write("DONE", "2") }, func() { ana.rename("data", "filed") },
		} {
			step()
			ana.wait()
			time.Sleep(time.Minute)
		}
		strike()
		connectInTurn(ana)
		var names []string
		for _, r := range s.revisions()[1:] {
			names = append(names, string(r.Place.Name))
		}
		require.Equal(t, []string{"filed", "original", "DONE"}, names)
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
