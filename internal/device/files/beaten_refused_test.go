package files_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/wire"
)

// pastTheBrake lets a colleague's work through between two of a braked device's attempts.
func (s *servers) pastTheBrake(sick, colleague *member, work func()) {
	sick.disconnect()
	brake := s.defers.Swap(nil)
	work()
	colleague.wait()
	s.defers.Store(brake)
	sick.connect()
	time.Sleep(3 * time.Second)
}

func TestADeviceWhoseSavesAreRefusedShowsTheWinner(t *testing.T) {
	for _, discards := range []bool{false, true} {
		t.Run(fmt.Sprint("discarded ", discards), func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				b.write("doc", "first")
				settle(b, a)
				s.defers.Store(&wire.Deferral{Reason: wire.Braked})
				a.write("doc", "mine")
				time.Sleep(time.Second)
				s.pastTheBrake(a, b, func() { b.write("doc", "theirs") })
				require.Equal(t, "theirs", a.read("doc"))
				shown := a.tree()
				require.ElementsMatch(t, []string{"theirs", "mine"}, contents(shown))
				want := contents(shown)
				if discards {
					a.discardBraked("shared")
					want = []string{"theirs"}
				}
				s.defers.Store(nil)
				time.Sleep(time.Minute)
				require.ElementsMatch(t, want, contents(requireSame(a, b)))
				requireKept(a, shown, a.tree())
			})
		})
	}
}

func TestDiscardingRandomChangesThatHaveLostRacesSendsNothingAndLosesNothing(t *testing.T) {
	eachOfSeeds(t, 40, func(t *testing.T, s *servers, random *rand.Rand) {
		sick, colleague, _ := brakedAtRandom(t, s, random)
		s.pastTheBrake(sick, colleague, func() {
			c := &crowd{t: t, random: random, owed: map[string]bool{}, writers: map[*member][]*openFile{}}
			for range 20 {
				c.act(colleague)
			}
		})
		saved, revisions := sick.tree(), len(s.revisions())
		sick.discardBraked("shared")
		s.defers.Store(nil)
		requireKept(sick, saved, requireSame(sick, colleague), s.everSaved())
		require.Len(t, s.revisions(), revisions)
	})
}

// everSaved has each content in the log, under no real name.
func (s *servers) everSaved() tree {
	all := tree{}
	for i, r := range s.revisions() {
		if all[fmt.Sprint(i)] = s.text(r.Content); r.Kind == wire.Kind_SYMLINK {
			all[fmt.Sprint(i)] = "->" + s.text(r.Content)
		}
	}
	return all
}

func TestAQueuedTouchHidesNoDeletion(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.play("w touched;w edited")
		settle(b, a)
		g := a.connectToBusyGateway()
		require.NoError(t, a.setAttr("touched", files.Change{Mtime: new(time.Unix(1e9, 0))}))
		a.write("edited", "mine")
		b.play("s;rm touched;rm edited;s")
		time.Sleep(2 * time.Second)
		require.Equal(t, tree{"edited": "mine"}, a.tree())
		g.holdsCommits.Store(false)
		require.Equal(t, tree{"edited": "mine"}, requireSame(a, b))
	})
}
