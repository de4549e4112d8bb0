package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestOnlyAGatewayThatIsCutOffBlamesItself(t *testing.T) {
	peer := func(fresh ...uint32) map[string]*wire.Standing {
		return map[string]*wire.Standing{"b": {FreshGroups: fresh}}
	}
	require.Empty(t, ownFault([]uint32{0, 1}, []uint32{2}, peer(0, 1)), "an election")
	require.Empty(t, ownFault([]uint32{1}, []uint32{0, 2}, nil), "congestion")
	require.Equal(t, []uint32{2}, ownFault([]uint32{0, 1}, []uint32{2}, peer(0, 1, 2)), "cut off from one leader")
	require.Equal(t, []uint32{1, 2}, ownFault([]uint32{0}, []uint32{1, 2}, nil), "cut off from everything")
}

func TestAGatewayIsSlowToBlameItselfForWhatManyShare(t *testing.T) {
	require.False(t, trouble{}.after(freshnessCheck, true, 3, 23).mayPass(), "a few")
	require.False(t, trouble{}.after(freshnessCheck, true, 1, 1).mayPass(), "its only neighbour does not answer")
	require.True(t, trouble{}.after(freshnessCheck, true, 23, 23).mayPass(), "none answers, so it may be starved")
	spell := trouble{}.after(freshnessCheck, false, 23, 23)
	for range sharedWait/freshnessCheck - 1 {
		spell = spell.after(freshnessCheck, true, 0, 23)
		require.True(t, spell.mayPass(), "it is the last to hear of a new leader")
	}
	require.False(t, spell.after(freshnessCheck, true, 0, 23).mayPass())

	peers := map[string]*wire.Standing{"a": {FreshGroups: []uint32{0, 1}}, "b": {FreshGroups: []uint32{1}}, "c": {FreshGroups: []uint32{0}, DoubtedBlockServers: []string{"x", "y"}}}
	require.Equal(t, 2, countSpared([]uint32{0}, nil, peers))
	require.Equal(t, 2, countSpared(nil, []string{"x", "y"}, peers))
}

func TestSilentPeersDoNotLengthenAGatewaysWait(t *testing.T) {
	const check = freshnessCheck + peerPatience
	waited := check
	for spell := (trouble{}).after(check, true, 2, 2); spell.mayPass(); waited += check {
		spell = spell.after(check, true, 2, 2)
	}
	require.InDelta(t, 5*time.Second, waited, float64(check))
}

func TestAPeerThatHasCrawledIsARefugeOnlyFromACut(t *testing.T) {
	peers := map[string]*wire.Standing{"a": {Welcoming: true, Crawls: true}, "b": {Welcoming: true, DoubtedBlockServers: []string{"x", "y"}}}
	require.True(t, cutOffFromBlocks([]string{"x", "y"}, 4, peers))
	require.Zero(t, countBrisk(peers))
	peers["c"] = &wire.Standing{Welcoming: true, DoubtedBlockServers: []string{"x"}}
	require.Equal(t, 1, countBrisk(peers))
}

func TestAGatewayThatHasCrawledYieldsToNoPeerThatIsSendingItsOwnDevicesAway(t *testing.T) {
	require.Zero(t, countBrisk(map[string]*wire.Standing{"cut off from the metadata, or draining": {Welcoming: false}}))
}
