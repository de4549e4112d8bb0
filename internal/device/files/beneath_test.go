package files_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

// shownRevisions is an Observer.
type shownRevisions struct {
	mu   sync.Mutex
	seqs []uint64
}

func (*shownRevisions) Learned(uint64, *wire.Revision)   {}
func (*shownRevisions) Snapshotted(uint64, *wire.Cursor) {}

func (s *shownRevisions) Shown(_ uint64, r *wire.Revision) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.seqs = slices.Compact(append(s.seqs, r.Seq))
}

func (s *shownRevisions) soFar() []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.seqs)
}

// Capitals are this device's changes, which wait behind an upload. The simulator's light devices must give the same answers.
func TestWhatShowsBeneathChangesThatHaveNotLost(t *testing.T) {
	for changes, want := range map[string][]uint64{
		"SAVE touch touch":         {1, 2, 3},
		"SAVE move touch":          {1, 2, 3},
		"SAVE touch save":          {1, 2, 3},
		"TOUCH touch":              {1, 2},
		"MOVE touch move":          {1, 2, 3},
		"MOVE save touch":          {1, 2, 3},
		"MOVE save SAVE touch":     {1, 2, 3},
		"SAVE delete":              {1},
		"SAVE delete revive":       {1, 3},
		"MOVE delete":              {1, 2},
		"SAVE DELETE delete":       {1, 2},
		"SAVE delete another":      {1, 2, 3},
		"MOVE delete revive":       {1, 2, 3},
		"DELETE delete revive":     {1, 2, 3},
		"SAVE CREATE move":         {1, 2},
		"MOVE SAVE save save SAVE": {1, 2, 3},
		"DELETE touch":             {1},
	} {
		t.Run(changes, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b, away, shown := s.join("a"), s.join("b"), s.join("away"), new(shownRevisions)
				a.stop()
				a.fs = a.disk.Boot()
				var err error
				a.Core, err = files.Open(files.Config{Disk: a.fs, Remote: a, Processes: editors{&s.editors}, Device: a.name, Observer: shown})
				require.NoError(t, err)
				a.connect()
				b.write("doc", "first")
				settle(b, a, away)
				away.disconnect()
				a.stallUploads()
				names := map[*member]string{a: "doc", b: "doc"}
				for i, change := range strings.Fields(changes) {
					m := b
					if change == strings.ToUpper(change) {
						m = a
					}
					switch strings.ToLower(change) {
					case "save":
						m.write(names[m], fmt.Sprint("version ", i))
					case "touch":
						require.NoError(t, m.setAttr(names[m], files.Change{Mtime: new(time.Now())}))
					case "move":
						m.rename(names[m], m.name)
						names[m] = m.name
					case "delete":
						m.remove(names[m])
					case "create":
						m.write(b.name, "under the name that the colleague moves it to")
					case "another":
						m.write("doc", "a new file of that name")
					case "revive":
						away.write("doc", "edited before it was deleted")
						away.connect()
					}
					time.Sleep(10 * time.Second)
				}
				require.Equal(t, want, shown.soFar())
				if strings.HasSuffix(changes, "revive") {
					require.Contains(t, contents(a.tree()), "edited before it was deleted")
				}
				had := contents(a.tree())
				a.resumeUploads()
				require.ElementsMatch(t, had, contents(requireSame(a, b)))
				require.NoError(t, a.Audit())
			})
		})
	}
}

func TestASaveThatRevivesAFileShowsWhateverAwaitsItsTurn(t *testing.T) {
	eachOfSeeds(t, 40, func(t *testing.T, s *servers, random *rand.Rand) {
		a, b, away := s.join("a"), s.join("b"), s.join("away")
		b.write("x", "first")
		settle(b, a, away)
		away.disconnect()
		away.write("x", "revived")
		g := a.connectToBusyGateway()
		var steps []string
		for _, theirs := range []func(){func() { b.remove("x") }, away.connect} {
			for range random.IntN(4) {
				verb, name, text := pick(random, "write", "replace", "move", "delete", "touch"), pick(random, "x", "x", "y"), fmt.Sprint("text ", len(steps))
				steps = append(steps, verb+" "+name)
				map[string]func(){
					"write":   func() { a.write(name, text) },
					"replace": func() { a.replace(name, text) },
					"move":    func() { _ = a.tryRename(name, pick(random, "x", "y"), files.NoReplace) },
					"delete":  func() { _ = a.tryRemoveAll(name) },
					"touch":   func() { _ = a.setAttr(name, files.Change{Mtime: new(time.Now())}) },
				}[verb]()
				time.Sleep(8 * time.Second)
			}
			theirs()
			steps = append(steps, "theirs")
			time.Sleep(8 * time.Second)
		}
		shown := contents(a.tree())
		require.Contains(t, shown, "revived", steps)
		g.holdsCommits.Store(false)
		require.Equal(t, shown, contents(requireSame(a, b, away)), steps)
		require.NoError(t, a.Audit())
	})
}

// Were it taken from its name meanwhile, its author's next save would make a second file.
func TestAWaitingSaveHidesNoDeletionThatItDoesNotUndo(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, away := s.join("a"), s.join("b"), s.join("away")
		b.write("doc", "first")
		settle(b, a, away)
		away.disconnect()
		away.write("doc", "the winner")
		g := a.connectToBusyGateway()
		a.write("doc", "the loser")
		b.remove("doc")
		time.Sleep(time.Minute)
		var late error
		if text, err := a.tryRead("doc"); err == nil {
			late = fmt.Errorf("a minute after its deletion it has %q", text)
		}
		away.connect()
		away.wait()
		g.holdsCommits.Store(false)
		require.Equal(t, "the winner", requireSame(a, b)["doc"])
		known.Fails(t, "a minute after its deletion", late)
	})
}
