package swarm

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func FuzzNewsMovesOnlyWhatIsWantedAndAllowed(f *testing.F) {
	seed, _ := (&wire.SiteNews{Notes: []*wire.SiteNote{{State: wire.SiteNote_WANTS, Pieces: 1<<63 | 6, Stripe: 1}, {State: wire.SiteNote_HAS}}}).MarshalVT()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		news, now, need := new(wire.SiteNews), time.Unix(1, 0), Need{Size: wire.BlockSize / 2}
		if news.UnmarshalVT(data) != nil {
			return
		}
		m := &Member{MayPass: func(ID, uint64) bool { return false }}
		m.Want(now, need, nil)
		m.Got(now, need.Key, 1)
		for _, note := range news.Notes {
			note.Hash, note.Size = need.Key.Hash[:], min(max(note.Size, wire.MaxSmallBytes+1), wire.BlockSize) // Others are refused earlier.
			now = now.Add(Tick)
			m.Heard(now, ID{Name: "peer"}, &wire.SiteNews{Notes: []*wire.SiteNote{note}, Load: news.Load})
			for _, step := range m.Next(now) {
				if require.NotEqual(t, Pass, step.Verb); step.Verb == Take {
					require.Equal(t, need.Key, step.Key)
					require.Zero(t, step.Pieces&^(PiecesOf(need.Size)&^1))
				}
			}
		}
	})
}
