package repair

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

func newZonedScene(t *testing.T, zones string) *scene {
	s := newScene(t, "abcdefgh"[:len(zones)])
	s.changeMap(func(m *wire.ClusterMap) {
		for i, server := range m.Servers {
			server.Zone = zones[i : i+1]
		}
	})
	return s
}

// lose takes servers away for longer than they are waited for.
func (s *scene) lose(names string) {
	for _, name := range names {
		s.down[string(name)] = true
	}
	s.work()
	s.now = s.now.Add(s.repairer.cfg.ReplaceAfter)
	s.work()
	s.work()
}

func (s *scene) status() *wire.BlockStatusReply {
	reply, err := s.repairer.Status(&wire.BlockStatusRequest{})
	require.NoError(s.t, err)
	return reply
}

// othersInReach is othersWith, but for those that are down.
func (s *scene) othersInReach(key wire.BlockKey) []*wire.Server {
	return slices.DeleteFunc(s.othersWith(key), func(server *wire.Server) bool { return s.down[server.Name] })
}

func (s *scene) requireOutside(zone string, keys []wire.BlockKey) {
	s.t.Helper()
	require.NotEmpty(s.t, keys)
	for _, key := range keys {
		require.True(s.t, slices.ContainsFunc(s.othersInReach(key), func(server *wire.Server) bool { return server.Zone != zone }))
	}
}

func TestCopiesInOneZoneAreCountedUntilAnyServerElsewhereTakesOne(t *testing.T) {
	s := newZonedScene(t, "xxxyyzz")
	s.inReserve = "e"
	s.store(300)
	s.lose("defg")
	require.InDelta(t, 300/3, s.status().OneZoneBlocks, 1, "each of three holders counts its share")
	s.down["e"] = false
	s.work()
	s.requireOutside("x", s.localKeys())
	require.Zero(t, s.status().OneZoneBlocks)
}

func TestADrainLeavesNoBlockInOneZone(t *testing.T) {
	s := newZonedScene(t, "xyyyzz")
	s.store(300)
	keys := s.localKeys()
	s.changeMap(func(m *wire.ClusterMap) { m.Servers[0].State = wire.Server_DRAINING })
	s.lose("ef")
	require.Len(t, s.localKeys(), len(keys))
	s.down["f"] = false
	s.work()
	require.Empty(t, s.localKeys())
	s.requireOutside("y", keys)
}

// An older release owed such blocks only to their homes.
func TestAStartSpreadsWhatWaitsForServersThatAreAway(t *testing.T) {
	s := newZonedScene(t, "xxxyyzz")
	s.work()
	s.store(300)
	store := s.repairer.cfg.Store
	s.now = s.now.Add(time.Minute)
	_, err := s.repairer.followFeed(t.Context())
	require.NoError(t, err)
	for _, name := range "defg" {
		clear(s.holds[string(name)])
	}
	keys := slices.DeleteFunc(s.localKeys(), func(key wire.BlockKey) bool { return !s.isHome("d", key) })
	require.NoError(t, store.Owe("d", keys))
	s.repairer, err = New(s.repairer.cfg)
	require.NoError(t, err)
	s.down["d"], s.down["f"], s.down["g"] = true, true, true
	s.work()
	s.requireOutside("x", keys)
}

func TestInTheReservesRepairMakesOnlySecondCopiesAndSaysSo(t *testing.T) {
	s := newZonedScene(t, "xxyyzz")
	s.store(300)
	s.work()
	s.inReserve = "bcd"
	s.lose("def")
	for _, key := range s.localKeys() {
		require.Equal(t, s.layout.Servers[2:3], s.othersInReach(key))
	}
	require.InDelta(t, 300/2, s.status().CopiesWithoutRoom, 1)
	require.GreaterOrEqual(t, s.status().MissingCopies, s.status().CopiesWithoutRoom)

	s.inReserve = ""
	s.work()
	for _, key := range s.localKeys() {
		require.Len(t, s.othersInReach(key), placement.Copies-1)
	}
	require.Zero(t, s.status().CopiesWithoutRoom+s.status().MissingCopies)
}

// limited begins few of each fetch's blocks, and spare ones only for a caller that is patient.
type limited struct{ Peers }

func (l limited) Fetch(ctx context.Context, on *wire.Server, request *wire.ProbeRequest) (*wire.ProbeReply, error) {
	keys, begun := wire.SplitKeys(request.Keys), 7
	if request.Spare && request.WaitNs != int64(patientWait) {
		begun = 0
	}
	begun = min(begun, len(keys))
	reply, err := l.Peers.Fetch(ctx, on, &wire.ProbeRequest{Keys: wire.JoinKeys(keys[:begun])})
	reply.Unreached = uint32(len(keys) - begun)
	reply.States = append(reply.States, make([]wire.CopyState, reply.Unreached)...)
	return reply, err
}

func TestAServerAtItsLimitGetsNoStandInAndSecondCopiesFirst(t *testing.T) {
	s := newZonedScene(t, "xyzx")
	s.store(300)
	s.work()
	keys := s.localKeys()
	s.repairer.cfg.Peers, s.repairer.cfg.Patience = limited{s.others}, time.Hour
	s.repairer.peer("b").paying = true // Its own goroutine starts only below.
	s.wipe("b")
	s.work()
	require.Empty(t, s.fetched)
	require.Positive(t, s.status().MissingCopies)

	s.down["c"], s.down["d"] = true, true
	s.store(20)
	s.work()
	require.Len(t, s.holds["b"], 20, "these had one copy")

	s.down["c"], s.down["d"] = false, false
	s.repairer.peer("c").paying = true
	s.work()
	s.repairer.paySlow(t.Context(), "b", s.repairer.peer("b"))
	require.Len(t, s.holds["b"], len(keys)+20)
}

func TestCopiesThatSpellingsPutInOneZoneAreSpreadOnceAfterAnUpgrade(t *testing.T) {
	s := newZonedScene(t, "uvwyz")
	s.store(300)
	s.work()
	keys, store := s.localKeys(), s.repairer.cfg.Store
	restart := func() {
		var err error
		s.repairer, err = New(s.repairer.cfg)
		require.NoError(t, err)
		s.work()
	}
	s.changeMap(func(m *wire.ClusterMap) { m.Servers[0].Zone, m.Servers[1].Zone, m.Servers[2].Zone = "x", "X", "x " })
	var state wire.RepairState
	raw, err := store.Note(stateNote)
	require.NoError(t, err)
	require.NoError(t, state.UnmarshalVT(raw))
	earlier := &wire.RepairState{Peers: state.Peers}
	earlier.Map, _ = s.layout.Map.MarshalVT()
	raw, _ = earlier.MarshalVT()
	require.NoError(t, store.SetNote(stateNote, raw))

	restart()
	for _, key := range keys {
		require.True(t, s.holds["d"][key] || s.holds["e"][key])
	}
	restart()
	require.Zero(t, s.probed)
}

func TestAZoneThatIsAwayIsWaitedForBeforeOthersStandIn(t *testing.T) {
	for _, returns := range []bool{true, false} {
		s := newZonedScene(t, "xxyyzz")
		s.down["e"], s.down["f"] = true, true
		s.store(100)
		s.work()
		for _, key := range s.localKeys() {
			require.Len(t, s.othersWith(key), 1)
		}
		s.requireOutside("x", s.localKeys())

		if returns {
			clear(s.down)
			s.work()
		} else {
			s.lose("ef")
		}
		for _, key := range s.localKeys() {
			require.Len(t, s.othersWith(key), 2)
		}
	}
}
