package control

import (
	"fmt"

	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// UpkeepFormat is the first with the commands that a leader gives unasked, to mend the map.
const UpkeepFormat = 3

// A recovery skips more versions than the history that it gave up can have used. A restore skips more of the map's.
const lostMaps, lostVersions = 1 << 14, 1 << 30

// LacksReplicas reports a map whose groups could have more. Earlier formats kept the number that a cluster was founded with.
func LacksReplicas(m *wire.ClusterMap) bool {
	return m != nil && len(m.Groups[0].Servers) < replicasFor(m.Servers)
}

func (m *machine) replicate() {
	clusterMap := loadMap(m.tx)
	if !LacksReplicas(clusterMap) {
		return
	}
	size := replicasFor(clusterMap.Servers)
	clusterMap.Groups, _ = Assign(clusterMap.Servers, clusterMap.Groups, size) // There are that many servers.
	clusterMap.Version++
	m.Map = clusterMap
	kv.Save(m.tx, kv.Table(mapTag), m.Map)
	m.record(m.command.Actor, []string{fmt.Sprintf("give each group %d replicas", size)}, nil)
}

// Era returns that of the last recovery that was marked.
func Era(r kv.Reader) (_ uint64, err error) {
	defer kv.Catch(&err)
	return loadState(r).Era, nil
}

// markRecovery makes whatever follows newer than all that servers have seen, since they ignore older versions.
// Every map was once committed, so a later one than the stored is the better to go on from.
func (m *machine) markRecovery(recovery *wire.Recovery) {
	if recovery.Era <= m.state.Era {
		return
	}
	if m.Map = loadMap(m.tx); recovery.Map.GetVersion() > m.Map.Version {
		m.Map = recovery.Map
	}
	m.Map.Version += lostMaps
	kv.Save(m.tx, kv.Table(mapTag), m.Map)
	m.state.Era, m.state.Version = recovery.Era, m.state.Version+lostVersions
	m.record(m.command.Actor, []string{"go on after a recovery"}, nil)
}
