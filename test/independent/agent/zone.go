package agent

import (
	"context"
	"slices"
	"time"

	"vouch/test/independent/record"
)

// loseZone fails this server if it is in the zone that the slot draws. The zone with two block servers is the likeliest.
// Each of its servers first sees the cluster whole, and they then fail together.
func (a *agent) loseZone(ctx context.Context, s slot) error {
	kinds := []record.FaultKind{record.EmptyDisk, record.EmptyDisk, record.Pause}
	if a.layout.Lab {
		kinds = append(kinds, record.PowerCut, record.Partition)
	}
	zone, kind := pick(s.dice, a.layout.Servers...).Zone, a.draw(s.dice, kinds...)
	lasts, end := pick(s.dice, 3*time.Second, 12*time.Second), s.end.Add((zoneSlots-1)*serverSlot)
	if a.node.Zone != zone || !a.mayFail(ctx, false, end) {
		return nil
	}
	if kind == record.EmptyDisk && (a.node.Role == "gateway" || !a.mayFail(ctx, true, end)) {
		kind = record.Kill
	}
	// Early enough for the next slot's owner to see it.
	sleep(ctx, time.Until(end)-serverSlot/6)
	fault := a.fault(kind)
	fault.Detail = record.WholeZone
	return a.during(fault, func() error {
		if kind == record.Partition {
			outside := slices.DeleteFunc(a.layout.Nodes(), func(node Node) bool { return node.Zone == zone })
			return a.cutLinks(ctx, "to and from", outside, lasts, func() {})
		}
		return a.failServer(ctx, s.dice, kind, lasts)
	})
}
