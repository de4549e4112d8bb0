package check

import (
	"slices"
	"time"

	"vouch/test/independent/content"
	"vouch/test/independent/record"
)

// checkSaves accounts for every save that its application saw succeed.
func (c *checker) checkSaves() {
	visible := map[content.Shape]bool{}
	for _, shapes := range c.live() {
		for _, shape := range shapes {
			visible[shape] = true
		}
	}
	// heirs are the changes that took effect, by the content that their writers had seen.
	heirs := map[content.Shape][]*event{}
	for _, e := range c.saves {
		// A slow move-away save is a move, a new file and a deletion, of which the new file may be lost alone.
		removes := e.Save.Result == content.Absent || e.Save.Pattern == record.MoveAway && e.succeeded() && e.End.Sub(e.Start) > momentary
		if !e.Save.Killed && (c.published[e.Save.Result] || visible[e.Save.Result] || removes) {
			for _, shape := range c.lineage(e) {
				heirs[shape] = append(heirs[shape], e)
			}
		}
	}
	for _, e := range c.saves {
		result := e.Save.Result
		if result == content.Absent {
			c.checkRemoval(e)
			continue
		}
		if c.published[result] && !e.Save.Killed {
			c.demand(Visible, visible[result] || len(heirs[result]) > 0 || c.replacedUnread(e), "%v is gone, and no writer that read it replaced it", e)
		}
		if e.succeeded() {
			c.checkKept(e, c.published[result] || visible[result])
		}
	}
}

// replacedUnread reports whether a save was replaced by a change that takes
// whatever is there: a rename onto its name, a writer that found no file, or a
// deletion made once it had been committed.
func (c *checker) replacedUnread(save *event) bool {
	return slices.ContainsFunc(c.log, func(r *revision) bool {
		if r.parent == nil || r.parent.shape != save.Save.Result {
			return false
		}
		if r.Deleted {
			return slices.ContainsFunc(c.family[record.Family(r.name)], func(e *event) bool {
				return e.Save.Pattern == record.Delete && e.Save.Path == r.name && e.Node == r.Device &&
					e.overlaps(r.parent.Time.Add(-c.skew), r.Time.Add(c.skew))
			})
		}
		heir := c.author[r.shape]
		return heir != nil && heir != save && c.foundNothing(heir, r.parent) ||
			r.parent.name == renamed(save.Save.Path) && heir != save
	})
}

// foundNothing reports whether save's writer found no file, and r was there by the time it wrote.
// It may then take its own device's file, but not a colleague's that has plainly arrived since.
func (c *checker) foundNothing(save *event, r *revision) bool {
	// A touch is a later revision of bytes that were there already.
	for r.parent != nil && r.parent.shape == r.shape && r.parent.name == r.name {
		r = r.parent
	}
	earlier := c.author[r.shape]
	there := r.Time.Before(save.End.Add(c.skew)) || earlier != nil && earlier.Node == save.Node && earlier.Start.Before(save.Start)
	return there && slices.Contains(c.lineage(save), content.Absent) && (earlier == nil || earlier.Node == save.Node || c.mayHaveHidden(save, r))
}

// mayHaveHidden reports whether something other than a late arrival may be why save's writer found no file, or the client may
// have forgotten that it did: r was removed on that device, or replaced by an unsent change, or the client restarted.
func (c *checker) mayHaveHidden(save *event, r *revision) bool {
	if save.Save.Base != content.Absent || save.Save.Pattern == record.Accept || record.IsLeaf(save.Save.Path) ||
		c.struck(save.Node, crashes, save.Save.Opened, c.settled(save.Node, save.End)) {
		return true
	}
	since := c.lastWait(save.Node, save.Save.Opened)
	return slices.ContainsFunc(c.family[record.Family(save.Save.Path)], func(e *event) bool {
		return e != save && e.Node == save.Node && e.Start.Before(save.Start) && (e.End.After(since) || slices.Contains(c.lineage(e), r.shape))
	})
}

func renamed(name string) string { return record.Family(name) + record.RenamedMark }

// checkKept follows the table "What survives" in internal/device/store/README.md.
func (c *checker) checkKept(e *event, kept bool) {
	settled := c.settled(e.Node, e.End)
	struck := func(kinds ...record.FaultKind) bool { return c.struck(e.Node, kinds, e.Start, settled) }
	// Rot in bytes that the servers have costs nothing.
	rotted := c.rotted(e.Node, e.Save.Path, c.firstUnsent(e), settled)
	switch {
	case !struck(crashes...) && !rotted:
		c.demand(Acknowledged, kept, "%v is not in the history, though wait returned at %v", e, settled)
	case struck(newDisk...), !e.Save.Fsync && struck(powerCuts...), c.overwritten(e, settled):
		// Nothing is promised.
	case rotted:
		// A few flipped bits can put a tiny save beyond recognition.
		c.demand(Survives, kept || c.setAside(e) || e.Save.Result.Cells(e.Save.ID) <= 2 && c.quarantined(e.Node, func(item record.Item) bool {
			return record.Family(item.Path) == record.Family(e.Save.Path) && item.Shape.Damaged()
		}), "%v rotted, and is neither in the history nor in quarantine", e)
	case struck(lostIndex...) || !e.Save.Fsync:
		c.demand(Survives, kept || c.setAside(e), "%v is neither in the history nor in quarantine", e)
	default:
		c.demand(Survives, kept, "%v was fsynced and closed, and is not in the history", e)
	}
}

// overwritten reports whether an old index came with its drafts by t, and so may have destroyed a save:
// an edit in place, whose pages were there, or one that was new and not synced.
func (f *facts) overwritten(save *event, t time.Time) bool {
	inPlace := slices.ContainsFunc(f.family[record.Family(save.Save.Path)], func(e *event) bool {
		// An accepted draft has the id of its killed writer.
		return e.Save.ID == save.Save.ID && e.Save.Pattern.InPlace()
	})
	return slices.ContainsFunc(f.faultsOf[save.Node], func(e *event) bool {
		return e.Fault.Detail == record.IndexAndDrafts && e.overlaps(save.Start, t) &&
			(inPlace || !save.Save.Fsync && f.struck(save.Node, crashes, save.Start, save.End.Add(syncing)))
	})
}

// firstUnsent is the start of the earliest save beneath this one that no wait had vouched for.
func (f *facts) firstUnsent(save *event) time.Time {
	wait := f.lastWait(save.Node, save.Start)
	for _, e := range f.family[record.Family(save.Save.Path)] {
		// An accepted draft was written long before.
		if e.Node == save.Node && (e.overlaps(wait, save.Start) || e.Save.ID == save.Save.ID) {
			return e.Start
		}
	}
	return save.Start
}

func (f *facts) successors(save *event) (next []*event) {
	for _, e := range f.family[record.Family(save.Save.Path)] {
		if e.Node == save.Node && e.Save.Base == save.Save.Result && !e.Save.Killed {
			next = append(next, e)
		}
	}
	return next
}

// setAside reports whether save, or one that replaced it, is in quarantine.
func (f *facts) setAside(save *event) bool {
	return save.Save.Result != content.Absent &&
		(f.quarantined(save.Node, holding(save)) || slices.ContainsFunc(f.successors(save), f.setAside))
}

// checkRemoval demands that a name is gone from the history once wait has
// vouched for its deletion or renaming, unless it was written again first.
// Another device's edit may undo a deletion.
func (c *checker) checkRemoval(e *event) {
	settled := c.settled(e.Node, e.End)
	if !e.succeeded() || !e.Save.Fsync && c.struck(e.Node, crashes, e.Start, settled) || c.struck(e.Node, setBack, c.lastWait(e.Node, e.Start), settled) ||
		slices.ContainsFunc(c.family[record.Family(e.Save.Path)], func(later *event) bool {
			return later.Node == e.Node && later.Start.After(e.Start) && later.Start.Before(settled)
		}) {
		return
	}
	var held state
	for _, s := range c.states(e.Save.Path)[1:] {
		if s.shape == e.Save.Base || held.shape == e.Save.Base {
			held = s
		}
	}
	c.demand(Acknowledged, held.shape == content.Absent || held.shape != e.Save.Base && held.revision.Device != e.Node, "%v is not in the history, where the name goes on to hold %v", e, held.revision)
}
