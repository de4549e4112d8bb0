package repair

import (
	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

// plan says what one block needs. order is its writable servers, homes first;
// good is the servers known to have a good copy.
//
// Every home should have a copy, and the servers after them stand in until
// there are three. A server that cannot take its copy now is owed it.
func plan(order []*wire.Server, good map[string]bool, canTake func(string) bool) (fetch, owe []*wire.Server) {
	short := placement.Copies - len(good)
	for i, server := range order {
		switch {
		case i >= placement.Copies && short <= 0:
			return fetch, owe
		case good[server.Name]:
		case canTake(server.Name):
			fetch = append(fetch, server)
			short--
		default:
			owe = append(owe, server)
		}
	}
	return fetch, owe
}

// likelyHolders is the start of order that plan can reach: the homes, and a
// stand-in for each that cannot take a copy.
func likelyHolders(order []*wire.Server, canTake func(string) bool) []*wire.Server {
	takers := 0
	for i, server := range order {
		if takers == placement.Copies {
			return order[:i]
		}
		if canTake(server.Name) {
			takers++
		}
	}
	return order
}

// How much a cause adds to a partition's urgency. A partition that lost two
// servers goes before one that lost one, and that before one that only moves.
const (
	moved = 1
	lost  = 4
)

// urgencyOfChange compares a partition's homes under two maps.
func urgencyOfChange(before, after *placement.Layout, p placement.Partition) (urgency byte) {
	for _, home := range before.Homes(p) {
		if !placement.Has(after.Servers, home.Name) {
			urgency += lost
		} else if !placement.Has(after.Homes(p), home.Name) {
			urgency += moved
		}
	}
	if len(after.Homes(p)) > len(before.Homes(p)) {
		urgency += lost
	}
	return urgency
}
