package check

import (
	"maps"
	"slices"
	"time"

	"vouch/test/independent/content"
	"vouch/test/independent/record"
)

// checkAnswers holds what commands said during the run against the final history.
func (c *checker) checkAnswers() {
	for _, e := range c.commands["log"] {
		for _, entry := range e.Command.Log {
			r := c.byID[entry.Revision]
			c.demand(Stable, r != nil && r.Revision == entry, "%v listed %+v, and the final log has %v", e, entry, r)
		}
	}
	for _, e := range c.commands["cat"] {
		if r := c.byID[e.Command.Revision]; r != nil && !r.Deleted && e.succeeded() {
			c.demand(RightBytes, !e.Command.Shape.Damaged(), "%v gave %q", e, e.Command.Shape)
			c.demand(Stable, r.shape == e.Command.Shape, "%v gave %q, and later %q", e, e.Command.Shape, r.shape)
		}
	}
	for _, e := range c.commands["fsck"] {
		if fsck := e.Command.Fsck; fsck != nil && len(fsck.Unreachable) == 0 {
			c.demand(NoneMissing, fsck.Missing == 0, "%v found %+v", e, *fsck)
		}
	}
}

// live is the folder as the history leaves it.
func (h *history) live() map[string]content.Shape {
	files := map[string]content.Shape{}
	for name, states := range h.timeline {
		if last := states[len(states)-1]; last.shape != content.Absent {
			files[name] = last.shape
		}
	}
	return files
}

func (c *checker) checkEnd() {
	finished := map[string]bool{}
	live := c.live()
	for _, e := range c.finals {
		finished[e.Node] = true
		status := e.Final.Status
		c.demand(Converged, slices.Equal(e.Final.Log, c.finals[0].Final.Log), "%s and %s list different histories", e.Node, c.finals[0].Node)
		c.demand(Converged, slices.Equal(e.Final.Paths, c.finals[0].Final.Paths), "%s and %s have different trees", e.Node, c.finals[0].Node)
		c.demand(Converged, status.Connected && status.Pending+status.Held+status.Open == 0, "%s ends with status %+v", e.Node, status)
		for place, files := range map[string]map[string]content.Shape{"mount": e.Final.Mount, "STATE/files": e.Final.Plain} {
			names := maps.Clone(live)
			maps.Copy(names, files)
			for name := range names {
				c.demand(Converged, files[name] == live[name], "%s ends with %s as %q in its %s, and the history with %q", e.Node, name, files[name], place, live[name])
			}
		}
	}
	for _, e := range c.reads {
		if !finished[e.Node] {
			finished[e.Node] = true
			c.demand(Converged, false, "%s never came to rest", e.Node)
		}
	}
}

// discarding is how long the recorder leaves a draft held.
const discarding = 3 * time.Second

// checkQuarantine demands that an item stays as it is for as long as its disk
// does, and that a killed writer's bytes are among the items.
func (c *checker) checkQuarantine() {
	previous := map[string]*event{}
	for _, e := range c.commands["quarantine"] {
		if !e.succeeded() {
			continue
		}
		for _, item := range e.Command.Quarantine {
			c.demand(SetAside, item.Shape != content.Absent, "%v lists %+v, which cannot be read", e, item)
		}
		if before := previous[e.Node]; before != nil && !c.struck(e.Node, []record.FaultKind{record.OldDisk}, before.Start, e.End) {
			for _, item := range before.Command.Quarantine {
				c.demand(SetAside, slices.Contains(e.Command.Quarantine, item), "%v no longer has %+v", e, item)
			}
		}
		previous[e.Node] = e
	}
	for _, e := range c.saves {
		if e.Save.Killed && e.Err == "killed" && !c.struck(e.Node, setBack, e.Start, c.settled(e.Node, e.End).Add(discarding)) {
			c.demand(SetAside, c.quarantined(e.Node, holding(e)), "%v is not in quarantine", e)
		}
	}
}

func holding(save *event) func(record.Item) bool {
	return func(item record.Item) bool { return item.Shape.Holds(save.Save.ID) }
}

func (f *facts) quarantined(node string, match func(record.Item) bool) bool {
	return slices.ContainsFunc(f.commands["quarantine"], func(e *event) bool {
		return e.Node == node && slices.ContainsFunc(e.Command.Quarantine, match)
	})
}
