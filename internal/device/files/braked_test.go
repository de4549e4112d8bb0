package files_test

import (
	"context"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

func (m *member) discardBraked(path string) {
	_, err := m.DiscardBraked(context.Background(), path)
	require.NoError(m.t, err)
}

// brakedAtRandom returns a device with random changes that the brake has stopped, and the tree from before them.
func brakedAtRandom(t *testing.T, s *servers, random *rand.Rand) (sick, colleague *member, before tree) {
	sick, colleague = s.join("sick"), s.join("colleague")
	c := &crowd{t: t, random: random, owed: map[string]bool{}, writers: map[*member][]*openFile{}}
	for range 40 {
		c.act(colleague)
	}
	before = requireSame(sick, colleague)
	s.defers.Store(&wire.Deferral{Reason: wire.Braked})
	for range 1 + random.IntN(40) {
		if c.act(sick); random.IntN(5) == 0 {
			time.Sleep(time.Duration(random.IntN(800)) * time.Millisecond)
		}
	}
	if sick.wait(); random.IntN(3) == 0 {
		sick.kill()
		sick.start()
		sick.connect()
		sick.wait()
	}
	return sick, colleague, before
}

// requireKept requires that each content is in one of the trees, or in quarantine.
func requireKept(m *member, saved tree, trees ...tree) {
	kept := []string{"/", ""}
	items, err := m.Quarantine().List()
	require.NoError(m.t, err)
	for _, item := range items {
		name := "quarantine/" + item.ID + "/" + path.Base(item.File)
		if target, err := m.fs.Readlink(name); err == nil {
			kept = append(kept, "->"+target)
		} else {
			kept = append(kept, m.readPlain(name))
		}
	}
	for _, other := range trees {
		kept = append(kept, contents(other)...)
	}
	require.Subset(m.t, kept, contents(saved))
}

func TestDiscardingRandomChangesSendsNothingAndLosesNothing(t *testing.T) {
	eachOfSeeds(t, 60, func(t *testing.T, s *servers, random *rand.Rand) {
		sick, colleague, before := brakedAtRandom(t, s, random)
		saved, revisions := sick.tree(), len(s.revisions())
		if sick.discardBraked("shared"); random.IntN(3) == 0 {
			sick.cutPower(faultdisk.LoseSome)
			sick.start()
			sick.connect()
			sick.wait()
			sick.discardBraked("shared")
		}
		s.defers.Store(nil)
		require.Equal(t, before, requireSame(sick, colleague))
		require.Len(t, s.revisions(), revisions)
		requireKept(sick, saved, before)
	})
}

func TestDiscardingSomeChangesAndApprovingTheRestLosesNothing(t *testing.T) {
	eachOfSeeds(t, 60, func(t *testing.T, s *servers, random *rand.Rand) {
		sick, colleague, before := brakedAtRandom(t, s, random)
		saved := sick.tree()
		names := slices.Concat(slices.Sorted(maps.Keys(saved)), slices.Sorted(maps.Keys(before)), []string{"none"})
		sick.discardBraked("shared/" + names[random.IntN(len(names))])
		s.defers.Store(nil)
		requireKept(sick, saved, requireSame(sick, colleague), before)
	})
}

func TestDiscardingTheTargetOfAMoveBringsItsSourceBack(t *testing.T) {
	for _, moves := range [][][2]string{{{"a", "b"}}, {{"a", "c"}, {"c", "b"}}} {
		inBubble(t, func(t *testing.T, s *servers) {
			sick := s.join("sick")
			for name, text := range (tree{"a": "first", "b": "second", "c": "third", "equal": "first"}) {
				sick.write(name, text)
			}
			sick.wait()
			s.defers.Store(&wire.Deferral{Reason: wire.Braked})
			for _, move := range moves {
				sick.rename(move[0], move[1])
				sick.wait()
			}
			sick.remove("equal")
			sick.wait()
			sick.discardBraked("shared/b")
			s.defers.Store(nil)
			require.Equal(t, tree{"a": "first", "b": "second", "c": "third"}, requireSame(sick, s.join("colleague")))
		})
	}
}

func TestDiscardingTheTargetOfAMoveLeavesALaterFileItsName(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		sick := s.join("sick")
		sick.write("a", "first")
		sick.write("b", "second")
		sick.wait()
		s.defers.Store(&wire.Deferral{Reason: wire.Braked})
		sick.rename("a", "b")
		time.Sleep(time.Minute)
		sick.write("a", "later")
		sick.wait()
		sick.discardBraked("shared/b")
		s.defers.Store(nil)
		require.Equal(t, tree{"a": "later", "b": "second"}, requireSame(sick, s.join("colleague")))
	})
}

func TestADiscardedOpIsToBeWithdrawnUntilTheServersHaveHeard(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		sick := s.join("sick")
		sick.wait()
		s.defers.Store(&wire.Deferral{Reason: wire.Braked})
		sick.write("a", "junk")
		sick.wait()
		sick.discardBraked("shared")
		sick.cutPower(faultdisk.LoseSome)
		sick.start()
		ids := sick.Withdrawn(folderID)
		require.Len(t, ids, wire.IDSize)
		sick.HeardWithdrawn(folderID, ids)
		require.Empty(t, sick.Withdrawn(folderID))
	})
}

func TestDiscardingOneOfAChainOfMovesTakesBackAllThatItNeeds(t *testing.T) {
	for _, steps := range []string{
		"mv b c;mv a b", "mv c t;mv b c;mv t b", "mv b t;mv c b;mv t c", "mv c t;mv b c;mv a b;mv t a",
		"mv b c;mv a b;s;mv b a", "mv c e;s;mv b d;mv e b;mv b c;s;mv d b;mv c d;mv b c;mv d b",
	} {
		t.Run(steps, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				sick, before := s.join("sick"), tree{"a": "a", "b": "b", "c": "c"}
				for name, text := range before {
					sick.write(name, text)
				}
				sick.wait()
				s.defers.Store(&wire.Deferral{Reason: wire.Braked})
				sick.play(steps)
				sick.wait()
				sick.discardBraked("shared/c")
				s.defers.Store(nil)
				require.Equal(t, before, requireSame(sick, s.join("colleague")))
			})
		})
	}
}

func TestDiscardingAnyOfRandomRenamesLeavesEachContentInAFile(t *testing.T) {
	eachOfSeeds(t, 100, func(t *testing.T, s *servers, random *rand.Rand) {
		sick, before := s.join("sick"), []string{"a", "b", "c"}
		for _, name := range before {
			sick.write(name, name)
		}
		time.Sleep(time.Minute)
		s.defers.Store(&wire.Deferral{Reason: wire.Braked})
		name := func() string { return pick(random, "a", "b", "c", "d", "e") }
		for range 30 {
			if sick.tryRename(name(), name(), files.NoReplace) == nil {
				time.Sleep(pick(random, 0, 0, 3*time.Second))
			}
		}
		sick.wait()
		sick.discardBraked("shared/" + name())
		s.defers.Store(nil)
		require.Subset(t, contents(requireSame(sick, s.join("colleague"))), before)
	})
}
