// Package placement decides which block servers hold a block, from the cluster
// map alone.
//
// Hashes fall into partitions, and each partition ranks the servers by
// rendezvous hashing, so a server that joins or leaves moves only its own
// share. The ranking then takes one server from each zone before it takes a
// second from any.
package placement

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"vouch/internal/wire"
)

const (
	// Copies is how many servers should hold a block.
	Copies = 3
	// Quorum is how many must hold it before a commit may name it.
	Quorum = 2
	// Partitions is enough to keep a hundred servers within a few percent of even.
	Partitions    = 1 << partitionBits
	partitionBits = 14
)

// Partition is a range of hashes that are placed together.
type Partition int

// PartitionOf returns the partition that holds a hash.
func PartitionOf(hash wire.Hash) Partition {
	return Partition(binary.BigEndian.Uint16(hash[:]) >> (16 - partitionBits))
}

// First returns the lowest hash in p.
func (p Partition) First() (hash wire.Hash) {
	binary.BigEndian.PutUint16(hash[:], uint16(p)<<(16-partitionBits))
	return hash
}

// Layout is the placement under one cluster map. It is safe for concurrent
// use, and what it returns must not be modified.
type Layout struct {
	Map                *wire.ClusterMap
	Servers            []*wire.Server // The block servers, draining ones included.
	active             int
	zones, activeZones int
	orders             [Partitions]atomic.Pointer[[]*wire.Server]
}

// New lays blocks out over a map's block servers. A nil map has none.
func New(cluster *wire.ClusterMap) *Layout {
	l := &Layout{Map: cluster}
	var active []*wire.Server
	for _, server := range cluster.GetServers() {
		if server.Role != "block" {
			continue
		}
		l.Servers = append(l.Servers, server)
		if server.State == wire.Server_ACTIVE {
			active = append(active, server)
		}
	}
	l.active, l.zones, l.activeZones = len(active), CountZones(started(l.Servers)), CountZones(started(active))
	return l
}

// Order lists every server for a partition: its homes, then those that stand
// in for a home that is down, then the draining ones.
func (l *Layout) Order(p Partition) []*wire.Server {
	if order := l.orders[p].Load(); order != nil {
		return *order
	}
	order := rank(l.Servers, p)
	l.orders[p].Store(&order)
	return order
}

// Homes lists the servers that should hold a partition. A draining server
// stays a home while too few others exist, so draining never costs a copy.
func (l *Layout) Homes(p Partition) []*wire.Server {
	return l.Order(p)[:min(Copies, len(l.Servers))]
}

// Writable lists the servers that may be given a partition's blocks, best first.
func (l *Layout) Writable(p Partition) []*wire.Server {
	return l.Order(p)[:max(l.active, len(l.Homes(p)))]
}

// WritableWhile is Writable while only some servers are usable. A stand-in comes first if its zone would otherwise have no copy.
func (l *Layout) WritableWhile(p Partition, usable func(*wire.Server) bool) []*wire.Server {
	homes, order := l.Homes(p), l.Writable(p)
	if !slices.ContainsFunc(homes, func(s *wire.Server) bool { return !usable(s) }) {
		return order
	}
	var holders, preferred, rest []*wire.Server
	for i, server := range order {
		crowded := slices.ContainsFunc(holders, func(s *wire.Server) bool { return ZoneOf(s) == ZoneOf(server) })
		if i >= len(homes) && crowded {
			rest = append(rest, server)
		} else if preferred = append(preferred, server); usable(server) {
			holders = append(holders, server)
		}
	}
	return append(preferred, rest...)
}

// Has reports whether the named server is among servers.
func Has(servers []*wire.Server, name string) bool {
	return slices.ContainsFunc(servers, func(s *wire.Server) bool { return s.Name == name })
}

func rank(servers []*wire.Server, p Partition) []*wire.Server {
	type ranked struct {
		*wire.Server
		score uint64
		round int // How many servers of its zone come before it.
	}
	ranking := make([]ranked, len(servers))
	for i, server := range servers {
		ranking[i] = ranked{Server: server, score: xxh3.HashStringSeed(server.Name, xxh3.Hash([]byte{byte(p >> 8), byte(p)}))}
	}
	byMerit := func(a, b ranked) int {
		return cmp.Or(cmp.Compare(a.State, b.State), cmp.Compare(a.round, b.round), cmp.Compare(a.score, b.score))
	}
	slices.SortFunc(ranking, byMerit)
	taken := map[Zone]int{}
	for i := range ranking {
		zone := ZoneOf(ranking[i].Server)
		ranking[i].round = taken[zone]
		taken[zone]++
	}
	slices.SortFunc(ranking, byMerit)
	order := make([]*wire.Server, len(ranking))
	for i := range ranking {
		order[i] = ranking[i].Server
	}
	return order
}

// Follow returns a function that gives the layout of the current map, computed
// once for each version.
func Follow(current func() *wire.ClusterMap) func() *Layout {
	var last atomic.Pointer[Layout]
	last.Store(New(nil))
	return func() *Layout {
		cluster, layout := current(), last.Load()
		if cluster != nil && (layout.Map == nil || cluster.Version != layout.Map.Version) {
			layout = New(cluster)
			last.Store(layout)
		}
		return layout
	}
}
