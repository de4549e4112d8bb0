package consensus

import (
	"slices"
	"time"

	"vouch/internal/rpc/distance"
)

// A commit waits for a majority, so a server that is far from most of its peers must not lead. It is as good a member as any.

// Reach is a server's round trip to the nearer half of its peers. Trips of zero are unknown, and so may the result be.
func Reach(trips []time.Duration) time.Duration {
	if trips = slices.DeleteFunc(slices.Sorted(slices.Values(trips)), func(trip time.Duration) bool { return trip == 0 }); len(trips) == 0 {
		return 0
	}
	return trips[(len(trips)-1)/2]
}

// Near replaces a leader or a deputy that is far away. Only a server that has told its reach takes
// their place: one that cannot would hand the group straight back.
func (p Placement) Near(reach map[string]time.Duration) Placement {
	var nearest time.Duration
	for _, name := range p.Servers {
		if reach[name] != 0 && (nearest == 0 || reach[name] < nearest) {
			nearest = reach[name]
		}
	}
	far := func(name string) bool { return distance.Far(reach[name], nearest) }
	if !far(p.Leader) && !far(p.Deputy) {
		return p
	}
	var near []string
	for _, name := range slices.Concat([]string{p.Leader, p.Deputy}, p.Servers) {
		if !far(name) && name != "" && (reach[name] != 0 || name == p.Leader) && !slices.Contains(near, name) {
			near = append(near, name)
		}
	}
	if p.Leader, p.Deputy = near[0], ""; len(near) > 1 {
		p.Deputy = near[1]
	}
	return p
}
