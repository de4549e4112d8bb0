package check

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"vouch/test/independent/content"
	"vouch/test/independent/record"
)

// revision is an entry of the final log, with its bytes.
type revision struct {
	record.Revision
	name    string // the last part of its path
	shape   content.Shape
	fetched bool
	parent  *revision
}

// state is what a name held from some revision on.
type state struct {
	shape    content.Shape
	revision *revision
}

// history is what the servers hold at the end.
type history struct {
	log       []*revision
	byID      map[string]*revision
	timeline  map[string][]state          // by name, each starting with its absence
	published map[content.Shape]bool      // under a name that is not scratch
	origin    map[content.Shape]*revision // the first with those bytes
	// acknowledged is a time by which each revision surely was.
	acknowledged map[*revision]time.Time
}

func (c *checker) buildHistory() {
	c.history = history{byID: map[string]*revision{}, timeline: map[string][]state{}, published: map[content.Shape]bool{}, origin: map[content.Shape]*revision{}}
	for _, entry := range c.finals[0].Final.Log {
		r := &revision{Revision: entry, name: path.Base(entry.Path), parent: c.byID[entry.Parent]}
		if r.isTwin() {
			r.name = r.parent.name
		}
		c.log = append(c.log, r)
		c.byID[entry.Revision] = r
	}
	for _, e := range c.commands["cat"] {
		if r := c.byID[e.Command.Revision]; r != nil && !r.Deleted && e.succeeded() {
			// Only a fetch after the last collection shows that the blocks were kept.
			r.shape, r.fetched = e.Command.Shape, e.Start.After(c.finals[0].Start.Add(-c.skew))
		}
	}
	for _, r := range c.log {
		if record.IsDirectory(r.name) {
			continue
		}
		if r.shape != content.Absent && c.origin[r.shape] == nil {
			c.origin[r.shape] = r
		}
		if r.shape != content.Absent && (!scratch(r.name) || r.followed() || c.lostBehindBackup(r)) {
			c.published[r.shape] = true
		}
		if r.parent != nil && (r.Deleted || r.parent.name != r.name) {
			if states := c.states(r.parent.name); states[len(states)-1].revision == r.parent {
				c.timeline[r.parent.name] = append(states, state{content.Absent, r})
			}
		}
		if !r.Deleted {
			c.timeline[r.name] = append(c.states(r.name), state{r.shape, r})
		}
	}
	c.nameTwinReads()
	c.acknowledged = c.acknowledgments()
	c.Happened["revisions"] = len(c.log)
}

func (h *history) states(name string) []state {
	if states, ok := h.timeline[name]; ok {
		return states
	}
	return []state{{}}
}

// scratch reports whether a name is one that a save only passes through.
func scratch(name string) bool {
	return strings.Contains(name, record.TemporaryMark) || strings.Contains(name, record.BackupMark)
}

// followed reports whether r is an edit that followed its file to the backup name
// of another device's save, which was too slow to hide the move.
func (r *revision) followed() bool {
	mover := r
	for mover.parent != nil && mover.parent.name == r.name {
		mover = mover.parent
	}
	return strings.Contains(r.name, record.BackupMark) && mover.parent != nil && mover.Device != r.Device && mover.shape != r.shape
}

// lostBehindBackup reports whether r is the conflict copy of an edit that followed its file in that way.
// A backup's name ends in the id of the save that made it. To a device with an old disk, its forgotten saves are another's.
func (f *facts) lostBehindBackup(r *revision) bool {
	edit := f.author[r.shape]
	return edit != nil && edit.Node == r.Device && strings.Contains(r.name, "conflict") &&
		slices.ContainsFunc(f.family[record.Family(r.name)], func(mover *event) bool {
			other := mover.Node != r.Device || f.struck(r.Device, []record.FaultKind{record.OldDisk}, mover.End, edit.Start) && mover.End.Before(edit.Start)
			return other && strings.HasSuffix(r.name, fmt.Sprintf("%s%x", record.BackupMark, mover.Save.ID))
		})
}

// lineage lists what the writer of save had seen: its base, and the bases of
// the saves beneath it that a fault kept from being published.
func (c *checker) lineage(save *event) []content.Shape {
	seen := []content.Shape{save.Save.Base}
	for {
		base := c.author[seen[len(seen)-1]]
		if base == nil || base.Node != save.Node || c.published[base.Save.Result] && !c.resurfaced(base, save) {
			return append(seen, c.broughtBack(save)...)
		}
		seen = append(seen, base.Save.Base)
	}
}

// broughtBack lists the device's own saves that an old disk may have put under save's name after its program read it.
// They were unsent at the kill that the disk dates from. Programs on one device never conflict, so it may replace those unread.
func (f *facts) broughtBack(save *event) (shapes []content.Shape) {
	for _, e := range f.family[record.Family(save.Save.Path)] {
		if e.Node == save.Node && e.Save.Result != content.Absent && f.unsentOnOldDisk(e, save.Save.Opened, save.Start) != nil {
			shapes = append(shapes, e.Save.Result)
		}
	}
	return shapes
}

// unsentOnOldDisk finds an old disk, put back between from and to, that dates from when no wait had vouched for save.
func (f *facts) unsentOnOldDisk(save *event, from, to time.Time) *event {
	unsent := false
	for _, fault := range f.faultsOf[save.Node] {
		if fault.Fault.Detail == record.BackedUp {
			unsent = fault.overlaps(save.Start, f.settled(save.Node, save.End))
		} else if unsent && fault.Fault.Kind == record.OldDisk && fault.overlaps(from, to) {
			return fault
		}
	}
	return nil
}

// resurfaced reports whether base was published only after save, by an old disk that had it unsent.
func (c *checker) resurfaced(base, save *event) bool {
	if c.unsentOnOldDisk(base, save.End, never) == nil {
		return false
	}
	first := func(e *event) int {
		return slices.IndexFunc(c.log, func(r *revision) bool { return r.shape == e.Save.Result })
	}
	early, late := first(save), first(base)
	return early >= 0 && early < late && c.unsentOnOldDisk(base, c.log[early].Time.Add(-c.skew), c.acknowledged[c.log[late]].Add(c.skew)) != nil
}

func (c *checker) checkHistory() {
	child := map[string]string{}
	replaced := map[content.Shape]bool{} // by other bytes, or by leaving its name
	first := map[content.Shape]*revision{}
	for _, r := range c.log {
		id := r.Revision.Revision
		if r.Parent != "" {
			c.demand(OneChain, r.parent != nil && child[r.Parent] == "",
				"%s of %s has parent %s, which is unknown or also has child %s", id, r.name, r.Parent, child[r.Parent])
			child[r.Parent] = id
		}
		if r.parent != nil && !scratch(r.parent.name) && (r.parent.shape != r.shape || r.parent.name != r.name) {
			replaced[r.parent.shape] = true
		}
		if r.Deleted || record.IsDirectory(r.name) {
			continue
		}
		c.demand(Retained, r.fetched, "%s of %s could not be fetched at the end", id, r.name)
		if r.shape == content.Absent {
			continue
		}
		save := c.author[r.shape]
		whole := save != nil && record.Family(save.Save.Path) == record.Family(r.name)
		c.demand(WholeHistory, whole, "%s of %s from %s at %v is %q, which no finished save of it wrote", id, r.name, r.Device, r.Time, r.shape)
		if !whole || scratch(r.name) && !c.lostBehindBackup(r) || r.parent != nil && r.parent.shape == r.shape {
			continue
		}
		if strings.Contains(r.name, "conflict") && r.parent == nil {
			c.Happened["conflict copies"]++
			if base := first[save.Save.Base]; base != nil && !c.notBackYet(save) {
				c.demand(NoFalseCopy, replaced[base.shape], "%v became %v, though nothing had replaced %v", save, r, base)
			}
		}
		if strings.HasSuffix(r.name, record.RenamedMark) {
			// Renaming over a file carries published content into that file's chain.
			continue
		}
		c.demand(Once, first[r.shape] == nil, "%v is both %v and %v", save, first[r.shape], r)
		first[r.shape] = r
		if r.parent != nil && !r.parent.Deleted {
			c.demand(KnownParent, slices.Contains(c.lineage(save), r.parent.shape) || c.foundNothing(save, r.parent),
				"%v became %v, over %v", save, r, r.parent)
		}
	}
	for name, states := range c.timeline {
		for _, s := range states[1:] {
			if s.shape == content.Absent && (s.revision.Deleted || s.revision.name != name) && !scratch(name) {
				c.demand(NoAbsence, c.removed(name, s.revision), "%s was taken away by %v", name, s.revision)
			}
		}
	}
}

// momentary is how long a multi-step save may take and still count as one.
// internal/device/sync/README.md gives it 5 s, and the client may start its clock early.
const momentary = 4900 * time.Millisecond

// removed reports whether an application on r's device had taken name away,
// for good or for more than a moment.
func (c *checker) removed(name string, r *revision) bool {
	return slices.ContainsFunc(c.family[record.Family(name)], func(e *event) bool {
		if e.Node != r.Device || e.Start.After(r.Time.Add(c.skew)) {
			return false
		}
		// A disk from the past may bring back a queue of any age.
		sent := c.settled(e.Node, e.End)
		if r.Time.After(sent.Add(c.skew)) && !c.struck(e.Node, setBack, e.Start, r.Time) {
			return false
		}
		interrupted := !e.succeeded() || e.End.Sub(e.Start) > momentary ||
			c.struck(e.Node, setBack, e.Start, sent) || !e.Save.Fsync && c.struck(e.Node, crashes, e.Start, sent)
		return e.Save.Result == content.Absent || e.Save.Pattern == record.MoveAway && interrupted
	})
}

func (r *revision) String() string {
	if r == nil {
		return "none"
	}
	return "{" + strings.Join([]string{r.Revision.Revision, r.name, r.Device, r.Time.UTC().Format("15:04:05.000"), string(r.shape)}, ", ") + "}"
}
