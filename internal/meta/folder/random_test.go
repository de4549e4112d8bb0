package folder

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

var seeds = flag.Uint64("seeds", 30, "how many random histories to try")

// story is a random history in which devices act on stale knowledge. Its
// checks use only the log and the outcomes, none of the machine's own indexes.
type story struct {
	*world
	random   *rand.Rand
	beliefs  []belief // Revisions and unanswered ops that a device may build on.
	sent     []*wire.Op
	outcomes []*wire.Outcome
	replaced map[uint64]time.Time // By position in the log.
	latest   map[uint64]*wire.Revision
	offline  bool // Some ops were saved long before they are sent.
}

// belief is a state of a file, with the content that its holder has seen.
type belief struct {
	*wire.Revision
	content *wire.Content
}

func newStory(t *testing.T, seed uint64) *story {
	return &story{world: newWorld(t), random: rand.New(rand.NewPCG(seed, 1)), replaced: map[uint64]time.Time{}, latest: map[uint64]*wire.Revision{}}
}

func (s *story) belief() belief {
	window := []int{3, 20, len(s.beliefs)}[s.random.IntN(3)]
	return s.beliefs[len(s.beliefs)-1-s.random.IntN(min(window, len(s.beliefs)))]
}

func (s *story) somewhere() *wire.Place {
	place := in(wire.RootDirectory, fmt.Sprint("n", s.random.IntN(4)))
	for range min(3, len(s.beliefs)) {
		if b := s.belief(); isDirectory(b.Revision) {
			place.Directory = b.File
		}
	}
	return place
}

func (s *story) blocks() (texts []string) {
	for range 1 + s.random.IntN(3) {
		texts = append(texts, fmt.Sprint("<", s.random.IntN(1+s.random.IntN(400)), ">"))
	}
	return texts
}

func (s *story) nextOp() (op *wire.Op, seen *wire.Content) {
	roll := s.random.IntN(100)
	switch {
	case len(s.beliefs) == 0 || roll < 12:
		return s.create(s.somewhere()), nil
	case roll < 25:
		return s.create(s.somewhere(), s.blocks()...), nil
	}
	switch b := s.belief(); {
	case roll < 50 && !isDirectory(b.Revision):
		return s.write(b.Revision, s.blocks()...), b.content
	case roll < 70:
		return s.move(b.Revision, s.somewhere()), b.content
	case roll < 75:
		op = s.on(b.Revision, wire.Op_SET_ATTRIBUTES)
		op.Attributes = &wire.Attributes{Mode: s.random.Uint32N(0o777)}
		return op, b.content
	default:
		return s.on(b.Revision, wire.Op_DELETE), b.content
	}
}

func (s *story) step() {
	s.now = s.now.Add(time.Second)
	op, seen := s.nextOp()
	if s.offline && s.random.IntN(3) == 0 {
		savedEarlier(op, time.Duration(s.random.IntN(100))*time.Second, 0)
	}
	length := len(s.log)
	outcome := s.commit(fmt.Sprint("dev", s.random.IntN(3)), op)[0]
	s.sent, s.outcomes = append(s.sent, op), append(s.outcomes, outcome)
	for _, r := range s.log[length:] {
		if previous := s.latest[r.File]; previous != nil {
			s.replaced[previous.Seq] = s.now
			if !previous.Deleted && !previous.Content.EqualVT(r.Content) {
				require.True(s.t, previous.Content.EqualVT(seen), "content was overwritten unseen")
			}
		}
		s.latest[r.File] = r
		s.checkTree()
		if !r.Deleted {
			s.beliefs = append(s.beliefs, belief{r, r.Content})
		}
	}
	if op.Content != nil {
		require.NotEqual(s.t, wire.Outcome_DROPPED, outcome.Result)
		if seen = op.Content; outcome.Result == wire.Outcome_REFUSED {
			return
		}
		require.True(s.t, s.heads[outcome.File].Content.EqualVT(op.Content), "a save was lost")
	}
	s.beliefs = append(s.beliefs, belief{queued(op), seen})
}

// checkTree is called for every prefix of the log.
func (s *story) checkTree() {
	taken := map[string]bool{}
	for _, r := range s.latest {
		if r.Deleted {
			continue
		}
		name := fmt.Sprint(r.Place.Directory, "/", string(r.Place.Name))
		if taken[name] {
			s.t.Fatalf("two files are named %s", name)
		}
		taken[name] = true
		for depth := 0; r.Place.Directory != wire.RootDirectory; depth++ {
			if r = s.latest[r.Place.Directory]; r == nil || r.Deleted || !isDirectory(r) || depth > wire.MaxDepth {
				s.t.Fatalf("%s is an orphan, or in a cycle", name)
			}
		}
	}
}

func (s *story) checkRetention() {
	want := map[string]bool{}
	for _, r := range s.log {
		if at, replaced := s.replaced[r.Seq]; !replaced || s.now.Sub(at) <= Retention {
			for _, hash := range wire.SplitHashes(r.Content.GetHashes()) {
				want[s.texts[hash]] = true
			}
		}
	}
	require.Equal(s.t, want, s.retained())
}

func eachSeed(t *testing.T, test func(*testing.T, *story)) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			test(t, newStory(t, seed))
		})
	}
}

func TestRandomHistoriesKeepEveryInvariant(t *testing.T) {
	eachSeed(t, func(t *testing.T, s *story) {
		for range 8 {
			start, length := len(s.sent), len(s.log)
			for range 40 {
				s.step()
			}
			added := s.log[length:]
			require.Equal(t, s.outcomes[start:], s.commit("dev1", s.sent[start:]...), "replays")
			require.Len(t, s.log, length+len(added))
			if length > 0 {
				require.True(t, slices.EqualFunc(added, s.readLog(cursorAt(s.log[length-1])).Revisions, (*wire.Revision).EqualVT))
			}
			s.wait(37 * day)
			s.checkRetention()
			require.Equal(t, s.living(), s.snapshot(nil))
		}
	})
}

func TestRandomRewindsRestoreTheTreeExactly(t *testing.T) {
	eachSeed(t, func(t *testing.T, s *story) {
		trees, times := []map[string]string{s.tree()}, []time.Time{s.now}
		for range 4 {
			for range 50 {
				s.step()
			}
			trees, times = append(trees, s.tree()), append(times, s.now)
		}
		s.now = s.now.Add(time.Second)
		for _, i := range s.random.Perm(len(trees)) {
			s.rewind(&wire.RewindRequest{ToTimeNs: times[i].UnixNano()})
			require.Equal(t, trees[i], s.tree())
			require.Empty(t, s.rewind(&wire.RewindRequest{ToTimeNs: times[i].UnixNano()}))
		}
	})
}

func TestRandomPartialRewindsNeverEraseOthersEdits(t *testing.T) {
	eachSeed(t, func(t *testing.T, s *story) {
		for range 200 {
			s.step()
		}
		kept, deleted, buried := map[uint64]*wire.Content{}, map[uint64]bool{}, map[uint64]bool{}
		for _, r := range s.log {
			if head := s.heads[r.File]; r.Device != "dev0" && !isDirectory(r) && !head.Deleted && slices.Equal(head.ContentId, r.Id) {
				kept[r.File] = head.Content
			}
			// Another's deletion stands once dev0's move is undone, unless a third has saved the file or brought it back since.
			if r.Device != "dev0" && !isDirectory(r) && (deleted[r.File] != r.Deleted || slices.Equal(r.ContentId, r.Id)) {
				buried[r.File] = r.Deleted
			}
			deleted[r.File] = r.Deleted
		}
		touched := map[uint64]bool{}
		for _, r := range s.log {
			touched[r.File] = touched[r.File] || r.Device == "dev0"
		}
		for file, head := range s.heads {
			if isDirectory(head) && !head.Deleted && !touched[file] {
				kept[file] = nil
			}
		}
		s.rewind(&wire.RewindRequest{Device: "dev0"})
		for file, content := range kept {
			require.Equal(t, buried[file], s.heads[file].Deleted)
			require.True(t, buried[file] || s.heads[file].Content.EqualVT(content))
		}
		s.rewind(&wire.RewindRequest{Path: []byte("n0"), ToTimeNs: s.log[len(s.log)/3].TimeNs})
		s.latest = s.heads
		s.checkTree()
	})
}
