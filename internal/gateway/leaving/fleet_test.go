package leaving

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

const gateways, blockServers, groups, zones = 24, 12, 9, 3

func zoneOf(server int) string { return fmt.Sprint("z", server%zones) }

// world says what gateway g finds at a time. A nil field finds nothing wrong.
type world struct {
	stale    func(at time.Duration, g, group int) bool
	lost     func(at time.Duration, g, server int) bool
	silent   func(at time.Duration, g, peer int) bool
	starved  func(g int) bool
	onlyLate bool // Silent peers do answer in the end.
}

// play returns when each gateway first sent devices away, in 20 s of checks.
func (w world) play() map[int]time.Duration {
	cluster := new(wire.ClusterMap)
	for i := range blockServers {
		cluster.Servers = append(cluster.Servers, &wire.Server{Name: fmt.Sprint("b", i), Role: "block", Zone: zoneOf(i)})
	}
	layout, left := placement.New(cluster), map[int]time.Duration{}
	view := func(at time.Duration, g int) View {
		v := View{Zone: zoneOf(g), Layout: layout, Starved: w.starved != nil && w.starved(g)}
		for group := range groups {
			if w.stale != nil && w.stale(at, g, group) {
				v.Stale = append(v.Stale, uint32(group))
			} else {
				v.Fresh = append(v.Fresh, uint32(group))
			}
		}
		for i, server := range cluster.Servers {
			if w.lost != nil && w.lost(at, g, i) {
				v.Lost = append(v.Lost, server.Name)
			}
		}
		return v
	}
	for g := range gateways {
		var judge Judge
		for at := check; at < 20*time.Second && left[g] == 0; at += check {
			v, took := view(at, g), check
			if !judge.Believes(v) {
				continue
			}
			var peers []Peer
			for p := range gateways {
				if seen := view(at, p); p != g && w.silent != nil && w.silent(at, g, p) {
					peers, took = append(peers, Peer{Zone: zoneOf(p), Silent: !w.onlyLate}), check+patience
				} else if p != g {
					peers = append(peers, Peer{Zone: zoneOf(p), Standing: &wire.Standing{FreshGroups: seen.Fresh, DoubtedBlockServers: seen.Lost, Welcoming: len(seen.Stale) == 0}})
				}
			}
			at += took - check
			if verdict := judge.Decide(took, v, peers); len(verdict.Failed) > 0 || verdict.Blockless {
				left[g] = at
			}
		}
	}
	return left
}

func TestAZoneThatIsCutOffSendsItsDevicesAwayAtOnceAndNoOtherDoes(t *testing.T) {
	across := func(_ time.Duration, g, other int) bool { return (g%zones == 0) != (other%zones == 0) }
	left := world{
		stale: func(at time.Duration, g, group int) bool {
			return g%zones == 0 || group%zones == 0 && at < time.Second+time.Duration(g)*20*time.Millisecond
		},
		lost:   func(at time.Duration, g, server int) bool { return across(at, g, server) && g != 1 }, // An idle gateway doubts nobody.
		silent: across,
	}.play()
	require.Len(t, left, gateways/zones)
	for g, after := range left {
		require.Zero(t, g%zones)
		require.Equal(t, check+patience, after)
	}
}

func TestOneGatewayThatIsCutOffSendsItsDevicesAway(t *testing.T) {
	only := func(most int) func(time.Duration, int, int) bool {
		return func(_ time.Duration, g, other int) bool { return g == 5 && other < most }
	}
	require.Equal(t, map[int]time.Duration{5: 2 * check}, world{stale: only(2)}.play())
	require.Equal(t, map[int]time.Duration{5: 2 * check}, world{lost: only(2)}.play())
	require.Len(t, world{stale: only(groups), lost: only(blockServers), silent: only(gateways)}.play(), 1)
}

func TestTroubleThatAllShareMovesNobody(t *testing.T) {
	all := func(time.Duration, int, int) bool { return true }
	require.Empty(t, world{stale: all}.play(), "the metadata servers are down")
	require.Empty(t, world{lost: all}.play(), "the block servers are")
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		often := func(at time.Duration, _, _ int) bool { return at < 4*time.Second && random.IntN(10) < 7 }
		require.Empty(t, world{stale: often, lost: often, silent: often, onlyLate: true, starved: func(int) bool { return random.IntN(2) == 0 }}.play(), "a burst")
	}
}

func TestLateGatewaysLeaveOnlyIfTheOthersCouldCarryTheLoad(t *testing.T) {
	late := func(which func(g int) bool) func(time.Duration, int, int) bool {
		return func(_ time.Duration, g, group int) bool { return which(g) && group > 0 }
	}
	inFirstZone := func(_ time.Duration, _, other int) bool { return other%zones == 0 }
	require.Len(t, world{stale: late(func(g int) bool { return g%zones == 0 })}.play(), gateways/zones, "a zone's links")
	require.Empty(t, world{stale: late(func(g int) bool { return g%2 == 0 })}.play(), "an overload")
	require.Empty(t, world{stale: late(func(g int) bool { return g%zones == 1 }), silent: inFirstZone}.play(), "an overload after a zone's loss")
	require.Len(t, world{stale: late(func(g int) bool { return g == 1 }), silent: inFirstZone}.play(), 1, "one link after a zone's loss")
	require.Len(t, world{stale: func(_ time.Duration, g, _ int) bool { return g > 0 }}.play(), gateways-1, "only one can serve at all")
}

func TestAGatewayThatHearsEverythingLateIsNotCutOff(t *testing.T) {
	all := func(time.Duration, int, int) bool { return true }
	require.Empty(t, world{stale: all, silent: all, onlyLate: true}.play())
}
