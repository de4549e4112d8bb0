package leaving

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

const check, patience = 200 * time.Millisecond, 250 * time.Millisecond

func seeing(fresh, stale []uint32, lost ...string) View {
	cluster := new(wire.ClusterMap)
	for _, name := range []string{"w", "x", "y", "z"} {
		cluster.Servers = append(cluster.Servers, &wire.Server{Name: name, Role: "block"})
	}
	return View{Fresh: fresh, Stale: stale, Lost: lost, Layout: placement.New(cluster)}
}

func answering(standings ...*wire.Standing) (peers []Peer) {
	for _, standing := range standings {
		peers = append(peers, Peer{Standing: standing})
	}
	return peers
}

func TestOnlyAGatewayThatIsCutOffBlamesItself(t *testing.T) {
	peer := func(fresh ...uint32) []Peer {
		return answering(&wire.Standing{FreshGroups: fresh})
	}
	require.Empty(t, seeing([]uint32{0, 1}, []uint32{2}).ownFault(peer(0, 1)), "an election")
	require.Empty(t, seeing([]uint32{1}, []uint32{0, 2}).ownFault(nil), "congestion")
	require.Equal(t, []uint32{2}, seeing([]uint32{0, 1}, []uint32{2}).ownFault(peer(0, 1, 2)), "cut off from one leader")
	require.True(t, seeing([]uint32{0}, []uint32{1, 2}).isCutOff([]Peer{{Silent: true}}), "cut off from everything")
}

func TestAGatewayIsSlowToBlameItselfForWhatManyShare(t *testing.T) {
	require.False(t, trouble{}.after(check, true, 3, 23).mayPass(), "a few")
	require.False(t, trouble{}.after(check, true, 1, 1).mayPass(), "its only neighbour does not answer")
	require.True(t, trouble{}.after(check, true, 23, 23).mayPass(), "none answers, so it may be starved")
	spell := trouble{}.after(check, false, 23, 23)
	for range sharedWait/check - 1 {
		spell = spell.after(check, true, 0, 23)
		require.True(t, spell.mayPass(), "it is the last to hear of a new leader")
	}
	require.False(t, spell.after(check, true, 0, 23).mayPass())

	peers := answering(&wire.Standing{FreshGroups: []uint32{0, 1}}, &wire.Standing{FreshGroups: []uint32{1}}, &wire.Standing{FreshGroups: []uint32{0}, DoubtedBlockServers: []string{"x", "y"}})
	require.Equal(t, 2, seeing(nil, []uint32{0}).countSpared(peers))
	require.Equal(t, 2, seeing(nil, nil, "x", "y").countSpared(peers))
}

func TestSilentPeersDoNotLengthenAGatewaysWait(t *testing.T) {
	const check = check + patience
	waited := check
	for spell := (trouble{}).after(check, true, 2, 2); spell.mayPass(); waited += check {
		spell = spell.after(check, true, 2, 2)
	}
	require.InDelta(t, 5*time.Second, waited, float64(check))
}
