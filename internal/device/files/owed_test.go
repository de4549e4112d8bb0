package files_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// dropHistory has the servers keep only the blocks of current files.
func (s *servers) dropHistory() {
	current := map[uint64]*wire.Revision{}
	for _, r := range s.revisions() {
		current[r.File] = r
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	kept := map[wire.Hash][]byte{}
	for _, r := range current {
		for _, hash := range wire.SplitHashes(r.Content.GetHashes()) {
			if !r.Deleted {
				kept[hash] = s.blocks[hash]
			}
		}
	}
	s.blocks = kept
}

func TestAFileOnDemandIsFetchedBeforeItIsDeletedForAnIgnoredPlace(t *testing.T) {
	for name, move := range map[string]func(a *member) string{
		"the file": func(a *member) string {
			a.rename("footage/day/take", "private/take")
			a.remove("footage")
			return "private/take"
		},
		"its tree": func(a *member) string { a.rename("footage", "private/footage"); return "private/footage/day/take" },
		"a link": func(a *member) string {
			require.NoError(a.t, a.tryLink("footage/day/take", "private/take"))
			a.remove("footage")
			return "private/take"
		},
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				inBubble(t, func(t *testing.T, s *servers) {
					a, b, take := s.join("a"), s.join("b"), noise(1, 2*wire.BlockSize)
					b.write(rulesName, "private/\n")
					b.mkdir("footage")
					b.mkdir("footage/day")
					b.write("footage/day/take", take)
					settle(b, a)
					_, err := a.Evict("shared", nil)
					require.NoError(t, err)
					a.mkdir("private")
					a.disconnect()
					kept := move(a)
					if time.Sleep(time.Second); restarts {
						a.stop()
						a.start()
					}
					require.Contains(t, a.problemPaths(), kept)
					a.write("other", "work")
					a.beforeFetch = func(wire.Hash) { time.Sleep(10 * time.Second) }
					a.connect()
					time.Sleep(5 * time.Second)
					require.False(t, slices.Contains(s.story(), "other=work"), "it may be a marker")
					s.dropHistory()
					a.wait()
					require.True(t, slices.Contains(s.story(), "-footage"))
					s.dropHistory()
					a.disconnect()
					require.True(t, take == a.read(kept))
					require.Empty(t, a.Status().Problems)
					b.wait()
					require.Equal(t, tree{rulesName: "private/\n", "other": "work"}, b.tree())
					require.NoError(t, a.Audit())
				})
			})
		}
	}
}
