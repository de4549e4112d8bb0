package repair

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/pack"
	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

func (s *scene) changeMap(change func(m *wire.ClusterMap)) {
	m := s.layout.Map.CloneVT()
	m.Version++
	change(m)
	s.layout, s.version = placement.New(m), m.Version
}

func (s *scene) localKeys() []wire.BlockKey {
	keys, err := s.repairer.cfg.Store.List(wire.BlockKey{}, 10_000)
	require.NoError(s.t, err)
	return keys
}

// othersWith returns the servers on the map, apart from a, that hold a block.
func (s *scene) othersWith(key wire.BlockKey) []*wire.Server {
	return slices.DeleteFunc(slices.Clone(s.layout.Servers), func(server *wire.Server) bool { return !s.holds[server.Name][key] })
}

func TestARemovedStandInsCopiesAreMadeAgain(t *testing.T) {
	s := newScene(t, "abcde")
	s.full = "b"
	s.store(500)
	s.work()
	s.changeMap(func(m *wire.ClusterMap) { m.Servers = m.Servers[:4] })
	s.work()
	for _, key := range s.localKeys() {
		require.Len(t, s.othersWith(key), 2)
	}
}

func TestADrainEndsBesideAFullServer(t *testing.T) {
	s := newScene(t, "abcde")
	s.full = "b"
	s.store(500)
	s.work()
	keys := s.localKeys()
	s.changeMap(func(m *wire.ClusterMap) { m.Servers[0].State = wire.Server_DRAINING })
	s.work()
	require.Zero(t, len(s.localKeys()))
	for _, key := range keys {
		require.Len(t, s.othersWith(key), 3)
	}
}

func TestADrainMovesTheCopiesThatItTookForOthers(t *testing.T) {
	s := newScene(t, "abcde")
	s.full = "b"
	var anywhere []pack.Block
	for i := range 500 {
		data := fmt.Append(nil, i)
		anywhere = append(anywhere, pack.Block{Key: wire.BlockKey{Folder: 1, Hash: wire.Sum(data)}, Data: data})
	}
	_, err := s.repairer.cfg.Store.Put(anywhere)
	require.NoError(t, err)
	s.work()
	s.changeMap(func(m *wire.ClusterMap) { m.Servers[0].State = wire.Server_DRAINING })
	s.work()
	require.Zero(t, len(s.localKeys()))
}

func TestADrainKeepsWhatTooFewOthersCanTake(t *testing.T) {
	s := newScene(t, "abcd")
	s.full = "b"
	s.store(500)
	s.changeMap(func(m *wire.ClusterMap) { m.Servers[0].State = wire.Server_DRAINING })
	s.work()
	require.Len(t, s.localKeys(), 500)
}

func TestAStandInIsFromTheZoneThatLacksACopy(t *testing.T) {
	s := newScene(t, "abcdef")
	s.changeMap(func(m *wire.ClusterMap) {
		for i, server := range m.Servers {
			server.Zone = string("xxyyzz"[i])
		}
	})
	s.down["c"] = true
	s.store(500)
	s.work()
	for _, key := range s.localKeys() {
		var zones []string
		for _, server := range s.othersWith(key) {
			zones = append(zones, server.Zone)
		}
		require.Equal(t, []string{"y", "z"}, zones)
	}
}
