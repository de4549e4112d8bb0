package check

import (
	"slices"
	"strings"
	"time"

	"vouch/test/independent/content"
	"vouch/test/independent/record"
)

const (
	promised = 10 * time.Second
	// reconnecting is how long a device may take to find a gateway, by internal/device/store/README.md.
	reconnecting = 5 * time.Second
	// syncing is how long a download may be shown before it is on the disk. The same page gives it a second.
	syncing = 3 * time.Second
)

func (c *checker) checkReads() {
	type sighting struct {
		read     *event
		position int
	}
	last, drafts, effects := map[place][]sighting{}, c.drafts(), effects{}
	for _, e := range c.reads {
		if !c.checkBytes(e) {
			continue
		}
		c.checkOwnSave(e)
		effects.note(e, c.author[e.Read.Shape])
		states := c.states(e.Read.Path)
		// found is the first position from floor on that explains the read.
		found := func(floor int) int {
			i := slices.IndexFunc(states[floor:], func(s state) bool { return s.shape == e.Read.Shape })
			if i < 0 {
				return -1
			}
			return floor + i
		}
		wait := c.lastWaitOutside(e.Node, e.Start, drafts[place{e.Node, record.Family(e.Read.Path)}])
		if c.ownUnsettled(e, wait) {
			continue
		}

		here := place{e.Node, e.Read.Path}
		// What a fault may have undone is forgotten, and what was read earlier still binds.
		last[here] = slices.DeleteFunc(last[here], func(s sighting) bool { return c.undone(e.Node, s.read.Start, e.End) })
		var before sighting
		if n := len(last[here]); n > 0 {
			before = last[here][n-1]
		}
		position := found(before.position)
		c.demand(InOrder, position >= 0, "%v is not in the name's history at or after %v", e, before.read)
		last[here] = append(last[here], sighting{e, max(position, 0)})

		if !c.struck(e.Node, oldFiles, wait, e.End) {
			floor := c.newest(states, wait)
			c.demand(AfterWait, found(floor) >= 0, "%v follows a wait begun at %v, but is older than %v", e, wait, states[floor].revision)
		}
		if from := e.Start.Add(-promised); c.undisturbed(e, from) {
			floor := c.newest(states, from)
			c.demand(TenSeconds, found(floor) >= 0, "%v is older than %v", e, states[floor].revision)
		}
		if floor, effect := c.lastCause(e, states, wait, effects); effect != nil && c.long() {
			c.demand(CauseFirst, found(floor) >= 0, "%v follows %v, but is older than %v", e, effect, states[floor].revision)
		}
	}
	for _, e := range c.saves {
		if !e.Save.Killed {
			c.checkError(e, e.Save.Path)
		}
	}
}

// undone reports whether what node showed at from may have been taken from its disk by to.
func (f *facts) undone(node string, from, to time.Time) bool {
	return slices.ContainsFunc(f.faultsOf[node], func(e *event) bool {
		if !e.overlaps(from, to) || !slices.Contains(oldFiles, e.Fault.Kind) {
			return false
		}
		return !slices.Contains(powerCuts, e.Fault.Kind) || f.struck(node, delays, from, from.Add(syncing))
	})
}

// newest is the last position in states that was surely acknowledged before t.
func (c *checker) newest(states []state, t time.Time) (position int) {
	for i, s := range states[1:] {
		if c.acknowledged[s.revision].Add(c.skew).Before(t) {
			position = i + 1
		}
	}
	return position
}

// checkOwnSave demands that a read does not show what its device's last save
// replaced, unless a fault may have taken that save.
func (c *checker) checkOwnSave(read *event) {
	for _, e := range slices.Backward(c.family[record.Family(read.Read.Path)]) {
		if e.Node != read.Node || e.Save.Path != read.Read.Path || e.Start.After(read.Start) || !e.succeeded() {
			continue
		}
		takes := slices.Concat(newDisk, lostIndex)
		if !e.Save.Fsync {
			takes = crashes
		}
		if e.Save.Base != content.Absent && e.Save.Result != content.Absent && !c.notBackYet(e) &&
			!c.struck(e.Node, takes, e.Start, read.End) && !c.rotted(e.Node, e.Save.Path, c.firstUnsent(e), c.settled(e.Node, e.End)) {
			c.demand(OwnSaves, read.Read.Shape != e.Save.Base, "%v shows what %v replaced", read, e)
		}
		return
	}
}

// place is a name, or a family of names, on one device.
type place struct{ node, name string }

type span struct{ from, to time.Time }

// drafts lists when each family may have had a held draft: from the start of a
// save that failed until a status showed none, or the file was read free of it.
func (f *facts) drafts() map[place][]span {
	spans := map[place][]span{}
	for _, save := range f.saves {
		if save.succeeded() {
			continue
		}
		family, freed := record.Family(save.Save.Path), never
		for _, e := range f.commands["status"] {
			if status := e.Command.Status; e.Node == save.Node && e.Start.After(save.End) && e.succeeded() && status.Held+status.Open == 0 {
				freed = earliest(freed, e.End)
			}
		}
		for _, e := range f.reads {
			if e.Node == save.Node && e.Start.After(save.End) && e.Err == "" && !e.Read.Draft && record.Family(e.Read.Path) == family &&
				!f.struck(e.Node, crashes, e.Start, e.End) {
				freed = earliest(freed, e.Start)
				break
			}
		}
		spans[place{save.Node, family}] = append(spans[place{save.Node, family}], span{save.Start, freed})
	}
	return spans
}

// lastWaitOutside is lastWait for a file with drafts, since wait does not vouch for one that is held.
func (f *facts) lastWaitOutside(node string, t time.Time, drafts []span) time.Time {
	for _, wait := range slices.Backward(f.waits[node]) {
		if wait.End.Before(t) && !slices.ContainsFunc(drafts, func(s span) bool { return wait.overlaps(s.from, s.to) }) {
			return wait.Start
		}
	}
	return time.Time{}
}

// checkBytes judges a read by itself, and reports whether it shows a version of its file.
func (c *checker) checkBytes(e *event) bool {
	read := e.Read
	c.checkError(e, read.Path)
	if e.Err != "" {
		c.demand(RightBytes, !read.Shape.Damaged(), "%v", e)
		return false
	}
	if read.Shape == content.Absent {
		// A dead client's mount point is an empty directory, and a leaf may have moved.
		return !read.Draft && !record.IsLeaf(read.Path) && !c.struck(e.Node, crashes, e.Start, e.End) && !c.traceless(e)
	}
	c.demand(RightBytes, !read.Shape.Damaged(), "%v", e)
	if read.Draft {
		return false
	}
	save := c.author[read.Shape]
	whole := save != nil && record.Family(save.Save.Path) == record.Family(read.Path)
	c.demand(WholeReads, whole, "%v is not what any finished save of that file wrote", e)
	return whole
}

// traceless reports whether a device that has not yet caught up had lost both traces of a name: its index
// was rolled back, and the link under STATE/files was removed and not made again by an open.
func (f *facts) traceless(read *event) bool {
	since := f.lastWait(read.Node, read.Start)
	return f.struck(read.Node, []record.FaultKind{record.OldIndex}, since, read.End) && !f.undisturbed(read, read.Start.Add(-reconnecting)) &&
		slices.ContainsFunc(f.faultsOf[read.Node], func(e *event) bool {
			return e.Fault.Kind == record.Unlink && e.Fault.Path == read.Read.Path && e.Start.Before(read.End) && !f.relinked(e, read)
		})
}

// relinked reports whether the file was read between the removal of its link and a later read.
func (f *facts) relinked(unlink, later *event) bool {
	return slices.ContainsFunc(f.reads, func(e *event) bool {
		return e.Node == later.Node && e.Read.Path == later.Read.Path && e.Start.After(unlink.End) && e.End.Before(later.Start.Add(-time.Second)) &&
			e.Err == "" && e.Read.Shape != content.Absent
	})
}

// checkError allows errors from a crashed client, a failed write on a full disk,
// EIO for bytes that the device lacks while it cannot fetch them, and ENOENT
// from a name that another device took away.
func (c *checker) checkError(e *event, name string) {
	if c.struck(e.Node, crashes, e.Start, e.End) {
		return
	}
	eio := strings.Contains(e.Err, "input/output error")
	full := e.Save != nil && (eio || strings.Contains(e.Err, "no space left")) && c.struck(e.Node, []record.FaultKind{record.FullDisk}, e.Start, e.End)
	// What arrives at a full disk is kept on demand until there is room.
	lacking := c.rotted(e.Node, name, time.Time{}, e.End) || c.onDemand(e.Node) ||
		c.struck(e.Node, append([]record.FaultKind{record.FullDisk}, setBack...), c.lastWait(e.Node, e.Start), e.End)
	unfetched := eio && (lacking && !c.undisturbed(e, e.Start.Add(-reconnecting)) || c.rottedUnsent(e, name) || c.pausedInMidRead(e))
	// A backup that was a rotten, unsent save has no good revision to go back to.
	backupLost := strings.HasPrefix(e.Err, "remove") && strings.Contains(e.Err, record.BackupMark) && c.rottedUnsent(e, name)
	gone := strings.Contains(e.Err, "no such file") && (record.IsLeaf(name) || c.deletedUnder(e) || backupLost || c.notBackYet(e) || c.creationLost(e))
	c.demand(Available, e.succeeded() || full || c.inheritsError(e) || unfetched || gone || e.refused() && c.overtaken(e), "%v", e)
}

// pausedInMidRead reports whether e met a pause that had begun while its device was reading a colleague's
// revision of that file, which no wait had yet brought. The name may not go back, and the rest cannot come.
func (c *checker) pausedInMidRead(e *event) bool {
	return e.Read != nil && slices.ContainsFunc(c.faultsOf[e.Node], func(pause *event) bool {
		return pause.Fault.Kind == record.CutOff && pause.overlaps(e.Start, e.End) && slices.ContainsFunc(c.reads, func(first *event) bool {
			return first.Node == e.Node && first.Read.Path == e.Read.Path && first.Err != "" && !first.Start.After(e.Start) &&
				first.overlaps(pause.Start, c.pausedBy(pause)) && c.arriving(first)
		})
	})
}

// pausedBy is when the command that began a cut-off returned.
func (f *facts) pausedBy(cutOff *event) time.Time {
	for _, e := range f.commands["pause"] {
		if e.Node == cutOff.Node && e.overlaps(cutOff.Start, cutOff.End) {
			return e.End
		}
	}
	return cutOff.Start
}

// arriving reports whether read may have opened a colleague's revision that is newer than its device's last wait.
func (c *checker) arriving(read *event) bool {
	states := c.states(read.Read.Path)
	return slices.ContainsFunc(states[c.newest(states, c.lastWait(read.Node, read.Start))+1:], func(s state) bool {
		return s.shape != content.Absent && s.revision.Device != read.Node && s.revision.Time.Before(read.End.Add(c.skew))
	})
}

// creationLost reports whether e's file was created on its device and never published, and a fault has since taken it.
func (c *checker) creationLost(e *event) bool {
	if e.Save == nil {
		return false
	}
	base := c.author[e.Save.Base]
	return base != nil && slices.Contains(c.lineage(e), content.Absent) && c.struck(e.Node, setBack, base.Start, e.Start)
}

// notBackYet reports whether e's program read its file before the disk was replaced, and no wait has passed since.
// The name may be absent until then, as it may be for a read, and a save is then a new file whose name is taken.
func (f *facts) notBackYet(e *event) bool {
	return e.Save != nil && slices.ContainsFunc(f.faultsOf[e.Node], func(fault *event) bool {
		return (fault.Fault.Kind == record.OldDisk || fault.Fault.Kind == record.LostPart) &&
			fault.overlaps(e.Save.Opened, e.Start) && f.lastWait(e.Node, e.Start).Before(fault.End)
	})
}

// refused reports whether e is an accept that found no draft under its name.
func (e *event) refused() bool { return strings.Contains(e.Err, "neither held nor being written") }

// overtaken reports whether another device had replaced a draft's base, which moves the draft to a conflict name.
func (c *checker) overtaken(e *event) bool {
	states := c.states(e.Save.Path)
	base := slices.IndexFunc(states, func(s state) bool { return s.shape == e.Save.Base })
	return slices.ContainsFunc(states[max(base, 0)+1:], func(s state) bool {
		return s.shape != e.Save.Base && s.revision.Device != e.Node && s.revision.Time.Before(e.End.Add(c.skew))
	})
}

// inheritsError reports whether e's fsync was told of a full disk that an earlier save's mapped
// pages had met. Linux keeps such an error with the file until some fsync has seen it, on any file system.
func (f *facts) inheritsError(e *event) bool {
	if e.Save == nil || !e.Save.Fsync || e.Err != "no space left on device" {
		return false
	}
	for _, before := range slices.Backward(f.family[record.Family(e.Save.Path)]) {
		if before.Node != e.Node || !before.Start.Before(e.Start) {
			continue
		}
		if before.Save.Fsync {
			return false
		}
		if before.Save.Pattern == record.Mapped && f.struck(e.Node, []record.FaultKind{record.FullDisk}, before.Start, before.End.Add(exiting)) {
			return true
		}
	}
	return false
}

func (f *facts) onDemand(node string) bool {
	return slices.ContainsFunc(f.commands["evict"], func(e *event) bool { return e.Node == node })
}

// deletedUnder reports whether another device had removed the name by the end
// of save e, at or after the content that e read.
func (c *checker) deletedUnder(e *event) bool {
	if e.Save == nil {
		return false
	}
	states := c.states(e.Save.Path)
	base := slices.IndexFunc(states, func(s state) bool { return s.shape == e.Save.Base })
	return slices.ContainsFunc(states[max(base, 1):], func(s state) bool {
		return s.shape == content.Absent && s.revision.Device != e.Node && s.revision.Time.Before(e.End.Add(c.skew))
	})
}

// rottedUnsent reports whether rot had struck a change to name that no wait had vouched for,
// so that no good copy may exist. The rule for wait bounds how long that lasts.
func (c *checker) rottedUnsent(e *event, name string) bool {
	wait := c.lastWait(e.Node, e.Start)
	// An old disk brings back what was unsent then.
	if c.struck(e.Node, []record.FaultKind{record.OldDisk}, wait, e.End) {
		wait = time.Time{}
	}
	return slices.ContainsFunc(c.family[record.Family(name)], func(save *event) bool {
		return save.Node == e.Node && save.overlaps(wait, e.End) && c.rotted(e.Node, name, save.Start, e.End)
	})
}

// ownUnsettled reports whether a read shows its own device's change since wait, which may
// yet be merged, lost to a fault or turned into a conflict copy.
func (c *checker) ownUnsettled(e *event, wait time.Time) bool {
	// A disk from the past brings back what was unsettled then.
	anyWait := c.lastWait(e.Node, e.Start)
	if c.struck(e.Node, oldFiles, wait, e.End) {
		wait = time.Time{}
	}
	if c.struck(e.Node, oldFiles, anyWait, e.End) {
		anyWait = time.Time{}
	}
	return slices.ContainsFunc(c.family[record.Family(e.Read.Path)], func(save *event) bool {
		if save.Node != e.Node || !save.overlaps(wait, e.End) {
			return false
		}
		return save.Save.Result == e.Read.Shape ||
			save.Save.Pattern == record.Rename && save.Save.Base == e.Read.Shape && e.Read.Path != save.Save.Path ||
			// A draft does not prolong the gap of a move-away save that failed.
			save.Save.Pattern == record.MoveAway && !save.succeeded() && e.Read.Shape == content.Absent && save.overlaps(anyWait, e.End)
	})
}

// acknowledgments bounds when each revision was acknowledged, by the first
// sign of it or of a later one: a log that lists it, another device reading
// it, or its writer's wait. A revision's own time is not trusted.
func (c *checker) acknowledgments() map[*revision]time.Time {
	listed, shown := map[string]time.Time{}, map[content.Shape]time.Time{}
	for _, e := range c.commands["log"] {
		for _, entry := range e.Command.Log {
			listed[entry.Revision] = earliest(listed[entry.Revision], e.End)
		}
	}
	for _, e := range c.reads {
		if save := c.author[e.Read.Shape]; save != nil && save.Node != e.Node {
			shown[e.Read.Shape] = earliest(shown[e.Read.Shape], e.End)
		}
	}
	// Content may pass through several names. Only its sole revision is dated by it.
	revisions := map[content.Shape]int{}
	for _, r := range c.log {
		revisions[r.shape]++
	}
	times, bound := map[*revision]time.Time{}, never
	for _, r := range slices.Backward(c.log) {
		bound = earliest(listed[r.Revision.Revision], bound)
		if save := c.author[r.shape]; save != nil && revisions[r.shape] == 1 {
			bound = earliest(shown[r.shape], bound)
			sent := c.settled(save.Node, save.End)
			if save.succeeded() && save.Save.Path == r.name && !c.struck(save.Node, setBack, save.Start, sent) {
				bound = earliest(c.vouched(save, sent), bound)
			}
		}
		times[r] = bound
	}
	return times
}

// vouched is when a wait vouched for a save that is in the history, given the first to return after it.
// That one may have given the save up as rotten, and an old disk then brings back the sound bytes to be sent.
// It has not been given up if its device read it in between.
func (f *facts) vouched(save *event, first time.Time) time.Time {
	if !f.rotted(save.Node, save.Save.Path, f.firstUnsent(save), first) {
		return first
	}
	old := f.unsentOnOldDisk(save, first, never)
	if old == nil || slices.ContainsFunc(f.reads, func(e *event) bool {
		return e.Node == save.Node && e.Read.Shape == save.Save.Result && e.Start.After(first) && e.End.Before(old.Start)
	}) {
		return first
	}
	return f.settled(save.Node, old.End)
}

// earliest is the earlier time, where a zero first one is unknown.
func earliest(known, t time.Time) time.Time {
	if !known.IsZero() && known.Before(t) {
		return known
	}
	return t
}
