package check

import (
	"slices"
	"strings"

	"vouch/test/independent/content"
	"vouch/test/independent/record"
)

// checkMarks demands that a revision has no mark of doubt if its save was healthy: its program had read what it
// replaced and never failed, the client ran throughout, and it follows no mark or held file.
func (c *checker) checkMarks() {
	doubts, failed := c.finals[0].Final.Doubts, map[uint64]bool{}
	c.Happened["marks"] = len(doubts)
	for _, e := range c.saves {
		if !e.succeeded() {
			failed[e.Save.Program] = true
		}
	}
	for _, e := range c.reads {
		if e.Err != "" {
			failed[e.Read.Program] = true
		}
	}
	for _, r := range c.log {
		save := c.author[r.shape]
		if save == nil || failed[save.Save.Program] || r.parent != nil && doubts[r.Parent] != "" || c.followsHeld(save) ||
			c.struck(save.Node, crashes, save.Save.Opened, c.settled(save.Node, save.End)) {
			continue
		}
		if r.parent == nil || r.parent.shape == r.shape || r.parent.shape == save.Save.Base {
			reason := doubts[r.Revision.Revision]
			c.demand(Unmarked, reason == "" || c.endedUnseen(save, reason) || c.markedInstead(r, reason, failed), "%v became %v, marked because %s", save, r, reason)
		}
	}
}

// markedInstead reports whether r's mark names a colleague whose save lies beneath it, and whose program failed or ended unseen.
// docs/attention.md has a late mark go to the save that is on top by then.
func (c *checker) markedInstead(r *revision, reason string, failed map[uint64]bool) bool {
	for beneath := r.parent; beneath != nil; beneath = beneath.parent {
		if save := c.author[beneath.shape]; save != nil && save.Node != c.author[r.shape].Node && strings.Contains(reason, save.Node) {
			return (failed[save.Save.Program] || c.endedUnseen(save, reason)) && strings.Contains(reason, "on top of")
		}
	}
	return false
}

// endedUnseen reports whether a mark is for an unsynced save's program, which ended while no client ran or could yet store that.
func (f *facts) endedUnseen(save *event, reason string) bool {
	exit, hasEnded := f.exits[save.Save.Program]
	return hasEnded && !save.Save.Fsync && strings.Contains(reason, "could not learn how the program") && f.struck(save.Node, crashes, exit, exit.Add(syncing))
}

// followsHeld reports whether a save is shorter than the last good file, and the next on its device after an
// unfinished save of that file whose draft was read there. internal/device/programs/README.md has such a save marked.
func (f *facts) followsHeld(save *event) bool {
	for _, last := range slices.Backward(f.family[record.Family(save.Save.Path)]) {
		if last.Node != save.Node || last.Save.Path != save.Save.Path || !last.Start.Before(save.Start) {
			continue
		}
		if last.succeeded() || last.Save.Base != save.Save.Base {
			return false
		}
		if slices.ContainsFunc(f.reads, func(e *event) bool {
			return e.Node == save.Node && e.Read.Path == save.Save.Path && e.Read.Draft && e.overlaps(last.Start, save.Start) &&
				e.Read.Shape != last.Save.Base && e.Read.Shape != content.Absent
		}) {
			return save.Save.Result.Size() < save.Save.Base.Size()
		}
	}
	return false
}
