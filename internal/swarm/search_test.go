package swarm

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestBlocksThatWaitForTheLinkGoBackToACacheThatHasRestarted(t *testing.T) {
	var m Member
	now, cache := time.Unix(1e9, 0), &wire.Source{Name: "cache", Cache: true}
	after := func(d time.Duration) (told, sought int) {
		now = now.Add(d)
		for _, step := range m.Next(now) {
			switch {
			case step.Verb == Tell:
				told += len(slices.DeleteFunc(step.News.Notes, func(n *wire.SiteNote) bool { return n.State != wire.SiteNote_WANTS }))
			case step.Verb == Seek && step.Request.Turn != wire.SeekRequest_OVER:
				sought++
				m.Sought(now, step, &wire.Sources{WaitMs: 500})
			}
		}
		return told, sought
	}
	requireAfter := func(d time.Duration, told, sought int, why string) {
		gotTold, gotSought := after(d)
		require.Equal(t, []int{told, sought}, []int{gotTold, gotSought}, why)
	}
	m.Want(now, Need{Key: wire.BlockKey{Folder: 1}, Size: wire.BlockSize}, []*wire.Source{cache})
	requireAfter(Tick, 1, 0, "it is asked first")
	m.Gone(now, IDOf(cache), 2*time.Second)
	m.Want(now, Need{Key: wire.BlockKey{Folder: 2}, Size: wire.BlockSize}, []*wire.Source{cache})
	requireAfter(Tick, 0, 2, "nobody waits for it")
	requireAfter(2*time.Second, 2, 0, "it is asked again")
	m.Heard(now, IDOf(cache), &wire.SiteNews{Notes: []*wire.SiteNote{{Folder: 1, Hash: make([]byte, wire.HashSize), State: wire.SiteNote_DECLINES}}})
	requireAfter(Tick, 0, 1, "it is not ready")
	requireAfter(leastLate, 1, 0, "so it is asked once more")
}
