package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

func loneGroup(t *testing.T) *group {
	g := &group{Memory: kv.NewMemory(), t: t}
	m, err := Found([]*wire.Server{metaServer(1, "a")}, 4)
	require.NoError(t, err)
	g.apply(&wire.ControlCommand{Found: m})
	return g
}

func (g *group) requireReplicas(want int) {
	g.t.Helper()
	for _, group := range loadMap(g).Groups {
		require.Len(g.t, group.Servers, want)
	}
}

func TestGroupsGainReplicasAsServersAreAdded(t *testing.T) {
	g := loneGroup(t)
	put := func(n int) {
		g.change(&wire.Change{PutServers: []*wire.Server{metaServer(n, "a")}})
		g.apply(&wire.ControlCommand{Replicate: true, Answered: []string{metaServer(n, "a").Name}})
	}
	put(2)
	g.requireReplicas(2)
	require.NoError(t, g.change(&wire.Change{RemoveServers: []string{"meta2"}}).Refusal)
	g.requireReplicas(1)
	for n := 2; n <= 4; n++ {
		put(n)
	}
	g.requireReplicas(3)
	require.ErrorContains(t, g.change(&wire.Change{RemoveServers: []string{"meta2", "meta3"}}).Refusal, "add one first")
}

func TestASoleServerKeepsItsGroupsUntilAnAddedOneHasAnswered(t *testing.T) {
	g := loneGroup(t)
	g.change(&wire.Change{PutServers: []*wire.Server{metaServer(2, "b"), metaServer(3, "c")}})
	g.change(&wire.Change{PutServers: []*wire.Server{metaServer(2, "d")}})
	g.requireReplicas(1)
	require.False(t, LacksReplicas(loadMap(g)))
	g.apply(&wire.ControlCommand{Replicate: true, Answered: []string{"meta3"}})
	for _, group := range loadMap(g).Groups {
		require.Equal(t, []string{"meta1", "meta3"}, group.Servers)
	}
}

func TestAClusterThatGrewUnderAnEarlierFormatGainsReplicas(t *testing.T) {
	g := loneGroup(t)
	_, err := Apply(g, &wire.ControlCommand{Format: 2, Change: &wire.Change{Id: []byte("old"), PutServers: []*wire.Server{metaServer(2, "b"), metaServer(3, "c")}}})
	require.NoError(t, err)
	g.requireReplicas(1)
	require.True(t, LacksReplicas(loadMap(g)))
	require.NotNil(t, g.apply(&wire.ControlCommand{Replicate: true}).Map)
	g.requireReplicas(3)
	require.Nil(t, g.apply(&wire.ControlCommand{Replicate: true}).Map)
}

func TestAfterARecoveryWatchersOfTheLostHistoryHearOfEverything(t *testing.T) {
	g := newGroup(t)
	lost := &group{Memory: g.Clone(), t: t}
	for n := 4; n <= 6; n++ {
		lost.change(&wire.Change{PutServers: []*wire.Server{metaServer(n, "a")}})
	}
	seen := loadMap(lost)
	lost.change(&wire.Change{RemoveServers: []string{"meta6"}})
	watch := &wire.WatchRequest{AfterVersion: loadState(lost).Version, MapVersion: loadMap(lost).Version}

	recovery := &wire.ControlCommand{Recovery: &wire.Recovery{Era: 9, Map: seen}}
	g.apply(recovery.CloneVT())
	require.Nil(t, g.apply(recovery).Map, "a repeat changes nothing")
	for _, name := range []string{"a", "b", "c"} {
		g.change(&wire.Change{CreateFolders: []string{name}})
	}
	reply, err := Changes(g, watch)
	require.NoError(t, err)
	require.True(t, reply.EverythingChanged)
	require.Len(t, reply.Map.GetServers(), 6)
}

func TestAFolderNeverTakesTheIDOfOneThatWasLost(t *testing.T) {
	g := newGroup(t)
	lost := &group{Memory: g.Clone(), t: t, now: g.now.Add(-time.Second)}
	create := func(g *group) uint64 {
		return g.change(&wire.Change{CreateFolders: []string{"art"}}).Reply.Folders[0].Id
	}
	require.NotEqual(t, create(lost), create(g))
}

func TestGroupsThatTwoSpellingsPutInOneZoneAreSpread(t *testing.T) {
	g := newGroup(t)
	m := loadMap(g)
	m.Servers = append(m.Servers, metaServer(4, "A"))
	m.Groups[1].Servers = []string{"meta1", "meta2", "meta4"}
	kv.Save(g, kv.Table(mapTag), m)
	require.False(t, IsMisplaced(m, formats.ZoneKeys-1))
	g.apply(&wire.ControlCommand{Replicate: true})
	for _, group := range loadMap(g).Groups {
		require.NotSubset(t, group.Servers, []string{"meta1", "meta4"})
	}
	require.False(t, IsMisplaced(loadMap(g), formats.Control))
}
