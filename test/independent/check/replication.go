package check

import (
	"slices"
	"strings"
	"time"

	"vouch/test/independent/record"
)

// planned is how many servers of each role that keeps data a run starts with.
var planned = map[string]int{"meta": 3, "block": 4}

// checkReplication demands that a save begun while only one block server ran,
// or one metadata server, shows no sign of acknowledgment until another does.
func (c *checker) checkReplication() {
	for _, r := range c.log {
		save := c.author[r.shape]
		// An accepted draft's blocks may have gone up while it was written.
		if save == nil || save.Save.Pattern == record.Accept {
			continue
		}
		for role := range planned {
			if c.alone(role, save.Start, save.Start) {
				c.demand(Replicated, !c.alone(role, save.Start, c.acknowledged[r]),
					"%v was acknowledged by %v, while one %s server ran", save, c.acknowledged[r], role)
			}
		}
	}
}

// alone reports whether at most one server of a role ran between from and to.
func (c *checker) alone(role string, from, to time.Time) bool {
	from, to = from.Add(-c.skew), to.Add(c.skew)
	running := planned[role]
	for _, e := range c.faults {
		if e.Fault.Kind == record.Frozen && strings.HasPrefix(e.Node, role) && e.Start.Before(from) && e.End.After(to) {
			running--
		}
		if e.Fault.Kind == record.Join && strings.Contains(e.Fault.Detail, role) && e.Start.Before(to) && !c.left(e, from) {
			running++
		}
	}
	return running <= 1
}

// left reports whether the server that join added was gone by t.
func (f *facts) left(join *event, t time.Time) bool {
	return slices.ContainsFunc(f.faultsOf[join.Node], func(e *event) bool {
		return e != join && e.Fault.Detail == join.Fault.Detail && e.End.Before(t)
	})
}
