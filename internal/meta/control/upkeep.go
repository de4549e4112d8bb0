package control

import (
	"fmt"
	"slices"
	"time"

	"vouch/internal/blocks/placement"
	"vouch/internal/identity"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// A recovery skips more versions than the history that it gave up can have used. A restore skips more of the map's.
const lostMaps, lostVersions = 1 << 14, 1 << 30

// LacksReplicas reports a map whose groups could have more. Earlier formats kept the number that a cluster was founded with.
func LacksReplicas(m *wire.ClusterMap) bool {
	return m != nil && len(m.Groups[0].Servers) < replicasFor(m.Servers)
}

// IsMisplaced reports a group that an earlier format spread over two spellings of one zone, and that can do better.
func IsMisplaced(m *wire.ClusterMap, format uint32) bool {
	isMisled := func(group *wire.Group) bool {
		var members []*wire.Server
		for _, name := range group.Servers {
			members = append(members, m.Server(name))
		}
		return wire.SpellAZoneTwice(members)
	}
	if format < formats.ZoneKeys || !slices.ContainsFunc(m.GetGroups(), isMisled) {
		return false
	}
	groups, err := Assign(m.Servers, m.Groups, replicasFor(m.Servers), format)
	return err == nil && !slices.EqualFunc(groups, m.Groups, (*wire.Group).EqualVT)
}

// awaits reports a metadata server that is to get no groups until it has answered. After a restart
// a sole voter waits for every server that the map gives its group, so each of those must have run.
// So must a block server before its zone counts, since with a third every save needs two.
func awaits(m *wire.ClusterMap, server *wire.Server, format uint32) bool {
	if old := m.Server(server.Name); old != nil {
		return old.Awaited
	} else if server.Role == string(identity.Block) {
		return format >= formats.AwaitedZones && placement.New(m).Widens(server)
	}
	return server.Role == string(identity.Meta) && len(m.Groups[0].Servers) < Replicas
}

func (m *machine) replicate() {
	clusterMap, heard := loadMap(m.tx), false
	var actions []string
	for _, name := range m.command.Answered {
		if server := clusterMap.Server(name); server.GetAwaited() && server.Role == string(identity.Block) {
			server.Awaited, actions = false, append(actions, "count the zone of server "+name+", which runs")
		} else if server.GetAwaited() {
			server.Awaited, heard = false, true
		}
	}
	if heard || LacksReplicas(clusterMap) || IsMisplaced(clusterMap, m.command.Format) {
		size := replicasFor(clusterMap.Servers)
		clusterMap.Groups, _ = Assign(clusterMap.Servers, clusterMap.Groups, size, m.command.Format) // There are that many servers.
		actions = append(actions, fmt.Sprintf("give each group %d replicas", size))
	}
	if len(actions) == 0 {
		return
	}
	clusterMap.Version++
	m.Map = clusterMap
	kv.Save(m.tx, kv.Table(mapTag), m.Map)
	m.record(m.command.Actor, actions, nil)
}

// WentBack reports that the group has been recovered since it last noted that, or has lost a map that it once committed.
func WentBack(r kv.Reader, seen *wire.Recovery) (_ bool, err error) {
	defer kv.Catch(&err)
	return seen.Era > loadState(r).Era || seen.Map.GetVersion() > loadMap(r).GetVersion(), nil
}

// markRecovery makes whatever follows newer than all that servers have seen, since they ignore older versions.
// Every map was once committed, and servers use its keys, so a later one than the stored is the one to go on from.
func (m *machine) markRecovery(seen *wire.Recovery) {
	stored := loadMap(m.tx)
	if seen.Map.GetVersion() > stored.Version {
		stored = seen.Map
	} else if seen.Era <= m.state.Era {
		return
	}
	if m.command.Format >= formats.OwnRollbacks && seen.Era <= m.state.Era { // Nobody has accepted this loss.
		kv.Save(m.tx, kv.Table(rollbackTag), &wire.Rollback{Device: m.command.Actor, ByServer: true, TimeNs: m.command.TimeNs})
	}
	if m.command.Format >= formats.Closing && seen.Era > m.state.Era && seen.Closes {
		m.state.Closed = true
	}
	stored.Version += lostMaps
	m.Map, m.state.Era = stored, max(m.state.Era, seen.Era)
	kv.Save(m.tx, kv.Table(mapTag), m.Map)
	m.goBack()
	m.record(m.command.Actor, []string{"go on from an earlier state"}, nil)
}

var errClosed = rpc.Errorf(rpc.Unavailable, "the servers admit no device until an administrator's `vouch admin cluster recover` has finished")

// CheckOpen fails while a recovery may have lost revocations that it is about to repeat.
func CheckOpen(r kv.Reader) (err error) {
	defer kv.Catch(&err)
	if loadState(r).Closed {
		return errClosed
	}
	return nil
}

// goBack has every device welcomed again as after a restore, so that it sends nothing until it knows what was lost.
// The number follows the clock, since the lost history may have drawn some too.
func (m *machine) goBack() {
	const remembered = 16
	earlier := recoveries(m.state)
	if earlier == nil {
		earlier = []uint64{m.state.Restored}
	}
	m.state.Restored = max(m.state.Restored+1, uint64(max(m.command.TimeNs, 0)/int64(time.Microsecond)))
	m.state.Recoveries = slices.Concat(earlier[max(0, len(earlier)-remembered):], []uint64{m.state.Restored})
	m.state.Version += lostVersions
}

func recoveries(state *wire.ControlState) []uint64 {
	if n := len(state.Recoveries); n > 0 && state.Recoveries[n-1] == state.Restored {
		return state.Recoveries
	}
	return nil
}
