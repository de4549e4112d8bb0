package control

import (
	"cmp"
	"fmt"
	"net"
	"slices"

	"vouch/internal/identity"
	"vouch/internal/meta/formats"
	"vouch/internal/wire"
)

const (
	// DefaultShards is enough for the shards to spread evenly over 12 servers.
	DefaultShards = 16
	maxShards     = 1024
	// Replicas of each group outlast the loss of any one server.
	Replicas = 3
)

// Found returns a new cluster's map. Each group gets three replicas, or one on
// every metadata server if there are fewer. The number of shards is final.
func Found(servers []*wire.Server, shards int) (*wire.ClusterMap, error) {
	if shards < 1 || shards > maxShards {
		return nil, fmt.Errorf("a cluster needs 1 to %d shards, not %d", maxShards, shards)
	}
	m := &wire.ClusterMap{Version: 1}
	var err error
	for i, server := range servers {
		if m.Servers, err = withServer(m.Servers, server); err != nil {
			return nil, err
		}
		if len(m.Servers) != i+1 {
			return nil, fmt.Errorf("two servers are named %s", server.Name)
		}
	}
	for id := range uint32(shards + 1) {
		m.Groups = append(m.Groups, &wire.Group{Id: id})
	}
	if m.Groups, err = Assign(m.Servers, m.Groups, replicasFor(m.Servers), formats.Control); err != nil {
		return nil, err
	}
	return m, nil
}

func replicasFor(servers []*wire.Server) int { return max(1, min(Replicas, len(activeZones(servers)))) }

// withServer adds a server to a list, or updates it there.
func withServer(servers []*wire.Server, server *wire.Server) ([]*wire.Server, error) {
	if err := identity.CheckName(server.Name); err != nil {
		return nil, err
	}
	if !identity.Role(server.Role).IsServer() {
		return nil, fmt.Errorf("the role of %s must be meta, block, gateway or cache, not %q", server.Name, server.Role)
	}
	if _, _, err := net.SplitHostPort(server.Address); err != nil {
		return nil, fmt.Errorf("the address of %s must be HOST:PORT: %w", server.Name, err)
	}
	if _, known := wire.Server_State_name[int32(server.State)]; !known {
		return nil, fmt.Errorf("unknown server state %d", server.State)
	}
	position := len(servers)
	for i, other := range servers {
		switch {
		case other.Name != server.Name && other.Address == server.Address:
			return nil, fmt.Errorf("%s already has the address %s", other.Name, other.Address)
		case other.Name == server.Name && other.Role != server.Role:
			return nil, fmt.Errorf("%s is already a %s server", other.Name, other.Role)
		case other.Name == server.Name:
			position = i
		}
	}
	return slices.Replace(servers, position, min(position+1, len(servers)), server), nil
}

// activeZones maps each metadata server that may hold groups to its zone. One that is awaited may only if there is no other.
func activeZones(servers []*wire.Server) map[string]string {
	zones, awaited := map[string]string{}, map[string]string{}
	for _, server := range servers {
		switch {
		case server.Role != string(identity.Meta) || server.State != wire.Server_ACTIVE:
		case server.Awaited:
			awaited[server.Name] = server.Zone
		default:
			zones[server.Name] = server.Zone
		}
	}
	if len(zones) == 0 {
		return awaited
	}
	return zones
}

// Assign places each group on size active metadata servers: in as many zones
// as possible, then evenly, and otherwise where it already is.
func Assign(servers []*wire.Server, groups []*wire.Group, size int, format uint32) ([]*wire.Group, error) {
	a := assignment{zones: activeZones(servers), load: map[string]int{}}
	if len(a.zones) < size {
		return nil, fmt.Errorf("that leaves %d active metadata servers, and each group needs %d: add one first", len(a.zones), size)
	}
	for _, server := range servers {
		if _, active := a.zones[server.Name]; active && format >= formats.ZoneKeys {
			a.zones[server.Name] = server.ZoneKey()
		}
	}
	for name, zone := range a.zones {
		if zone == "" && format >= formats.OwnZones {
			a.zones[name] = "\x00" + name
		}
	}
	assigned := make([]*wire.Group, len(groups))
	for i, group := range groups {
		assigned[i] = &wire.Group{Id: group.Id}
		for _, name := range group.Servers {
			if _, active := a.zones[name]; active {
				a.join(assigned[i], name)
			}
		}
	}
	for _, group := range assigned {
		for len(group.Servers) < size {
			a.join(group, a.best(group))
		}
	}
	// Every swap lowers the crowding or the spread of load, so this ends.
	for improved := true; improved; {
		improved = false
		for _, group := range assigned {
			improved = a.improve(group) || improved
		}
	}
	return assigned, nil
}

type assignment struct {
	zones map[string]string
	load  map[string]int
}

func (a assignment) join(group *wire.Group, name string) {
	group.Servers = append(group.Servers, name)
	slices.Sort(group.Servers)
	a.load[name]++
}

// compare ranks two servers as the next member of a group.
func (a assignment) compare(group *wire.Group, x, y string) int {
	crowding := 0
	for _, member := range group.Servers {
		if a.zones[member] == a.zones[x] {
			crowding++
		}
		if a.zones[member] == a.zones[y] {
			crowding--
		}
	}
	return cmp.Or(crowding, a.load[x]-a.load[y])
}

func (a assignment) best(group *wire.Group) (best string) {
	for name := range a.zones {
		if !slices.Contains(group.Servers, name) && (best == "" || cmp.Or(a.compare(group, name, best), cmp.Compare(name, best)) < 0) {
			best = name
		}
	}
	return best
}

// improve swaps at most one member, trying the busiest first.
func (a assignment) improve(group *wire.Group) bool {
	members := slices.Clone(group.Servers)
	slices.SortStableFunc(members, func(x, y string) int { return a.load[y] - a.load[x] })
	for _, member := range members {
		group.Servers = slices.DeleteFunc(group.Servers, func(name string) bool { return name == member })
		a.load[member]--
		if best := a.best(group); a.compare(group, best, member) < 0 {
			a.join(group, best)
			return true
		}
		a.join(group, member)
	}
	return false
}
