package check

import (
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"vouch/test/independent/content"
	"vouch/test/independent/record"
)

// checkAnswers holds what commands said during the run against the final history.
func (c *checker) checkAnswers() {
	for _, e := range c.commands["log"] {
		c.checkLog(e)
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

// checkCommands demands that faults within the assumptions cost a command only time.
func (c *checker) checkCommands() {
	for _, e := range c.commands["wait"] {
		if (e.succeeded() || e.Command.Flags != "--timeout 1s") && c.undisturbed(e, e.Start) && !c.repairWaits(e) {
			c.demand(Prompt, e.succeeded() && e.End.Sub(e.Start) <= promised, "%v", e)
		}
	}
	for _, e := range slices.Concat(c.commands["status"], c.commands["pause"]) {
		if !c.struck(e.Node, append([]record.FaultKind{record.Start}, halts...), e.Start, e.End) {
			c.demand(Responsive, e.End.Sub(e.Start) <= promised && (e.succeeded() || c.struck(e.Node, []record.FaultKind{record.FullDisk}, e.Start, e.End)), "%v", e)
		}
	}
	for _, e := range slices.Concat(c.commands["log"], c.commands["cat"]) {
		// Users also ask about names that never existed. checkLog judges that answer.
		unknown := e.Command.Name == "log" && strings.Contains(e.Err, noRecord)
		if c.undisturbed(e, e.Start.Add(-promised)) && !unknown {
			c.demand(Answers, e.succeeded(), "%v", e)
		}
	}
}

const (
	noRecord    = "has no record of"
	unreachable = "the servers cannot be reached"
)

// checkLog demands that the log of a name has what was acknowledged under it
// before the device's last wait, or ten seconds ago, unless it has since left that name.
func (c *checker) checkLog(e *event) {
	if e.Command.Path == "" || !e.succeeded() && !strings.Contains(e.Err, noRecord) {
		return
	}
	since := c.lastWait(e.Node, e.Start)
	if c.struck(e.Node, setBack, since, e.End) {
		since = time.Time{}
	}
	if from := e.Start.Add(-promised); c.undisturbed(e, from) && from.After(since) {
		since = from
	}
	states := c.states(e.Command.Path)
	states = states[c.newest(states, since):]
	if slices.ContainsFunc(states, func(s state) bool {
		return s.shape == content.Absent && (s.revision == nil || s.revision.Time.Before(e.End.Add(c.skew)))
	}) || slices.ContainsFunc(c.family[record.Family(e.Command.Path)], func(save *event) bool {
		// This device may have given the name to a file that the servers do not know yet.
		return save.Node == e.Node && save.overlaps(since, e.End)
	}) {
		return
	}
	c.demand(FreshLog, slices.Contains(e.Command.Log, states[0].revision.Revision), "%v lacks %v", e, states[0].revision)
}

// repairWaits reports whether a save that rotted unsent may have kept a wait from returning. It cannot
// be given up while a block server is out, since that server might have its bytes.
func (f *facts) repairWaits(wait *event) bool {
	since := f.lastWait(wait.Node, wait.Start)
	return slices.ContainsFunc(f.faults, func(e *event) bool {
		return strings.HasPrefix(e.Node, "block") && e.overlaps(wait.Start, wait.End)
	}) && slices.ContainsFunc(f.saves, func(e *event) bool {
		return e.Node == wait.Node && e.overlaps(since, wait.End) && f.rotted(e.Node, e.Save.Path, e.Start, wait.End)
	})
}

// checkClaims judges the stories. One may stop early only if two of the servers that it uses were out.
func (c *checker) checkClaims() {
	for _, e := range c.claims {
		apart := slices.Contains([]record.Topic{record.Disasters, record.LargeFiles, record.Vault}, e.Claim.Topic)
		from := e.Start
		// A gateway may still be looking for the servers just after they are all back.
		if strings.Contains(e.Err, unreachable) {
			from = from.Add(-reconnecting)
		}
		if e.Err == "" || apart || c.withinAssumptions(from, e.End) {
			c.demand(Story(e.Claim.Topic), e.Err == "" && e.Claim.Got == e.Claim.Want, "%v", e)
		}
	}
	if len(c.claims) > 0 {
		c.demand(Converged, c.office != nil, "the stories never ended")
	}
}

// live is the folder as the history leaves it, by last name.
func (h *history) live() map[string][]content.Shape {
	files := map[string][]content.Shape{}
	for _, states := range h.timeline {
		if last := states[len(states)-1]; last.shape != content.Absent {
			name := path.Base(last.revision.Path)
			files[name] = append(files[name], last.shape)
		}
	}
	return files
}

func (c *checker) checkEnd() {
	finished := map[string]bool{}
	live := record.Listing(c.live())
	for _, e := range c.finals {
		finished[e.Node] = true
		status := e.Final.Status
		c.demand(Converged, slices.Equal(e.Final.Log, c.finals[0].Final.Log), "%s and %s list different histories", e.Node, c.finals[0].Node)
		c.demand(Converged, slices.Equal(e.Final.Paths, c.finals[0].Final.Paths), "%s and %s have different trees", e.Node, c.finals[0].Node)
		c.demand(Converged, status.Connected && status.Pending+status.Held+status.Open == 0, "%s ends with status %+v", e.Node, status)
		if c.office != nil {
			names := maps.Clone(c.office.Final.Stories)
			maps.Copy(names, e.Final.Stories)
			for name := range names {
				c.demand(Converged, e.Final.Stories[name] == c.office.Final.Stories[name],
					"%s ends with %s as %s, and the office with %s", e.Node, name, e.Final.Stories[name], c.office.Final.Stories[name])
			}
		}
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

const (
	discarding = 3 * time.Second        // how long the recorder leaves a draft held
	exiting    = 500 * time.Millisecond // how long a killed process takes to go
)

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
	judged, drafts := map[string]bool{}, c.drafts()
	for _, e := range c.commands["quarantine"] {
		for _, item := range e.Command.Quarantine {
			if !judged[item.ID] {
				judged[item.ID] = true
				c.demand(NotNeedless, !c.needless(e.Node, item, drafts[place{e.Node, record.Family(item.Path)}]), "%s set aside %+v, which the servers had under that name", e.Node, item)
			}
		}
	}
	for _, e := range c.saves {
		// Unsynced stores to a mapping reach the client only as their process exits, and fail unseen on a full disk.
		unseen := e.Save.Pattern == record.Mapped && !e.Save.Fsync && c.struck(e.Node, append([]record.FaultKind{record.FullDisk}, crashes...), e.Start, e.End.Add(exiting))
		if e.Err != "killed" || unseen || c.accepted(e) {
			continue
		}
		if released := c.settled(e.Node, e.End).Add(discarding); !c.struck(e.Node, lostBytes, e.Start, released) && !c.overwritten(e, released) {
			c.demand(SetAside, c.quarantined(e.Node, holding(e)), "%v is not in quarantine", e)
		}
	}
}

// needless reports whether an item is a whole revision of its name, acknowledged
// before it was set aside. The draft of a save that failed is not, nor is an unsynced save that a crash made a draft again.
// A failed save excuses nothing after the first wait that overlaps no draft.
func (c *checker) needless(node string, item record.Item, drafts []span) bool {
	wait := c.lastWaitOutside(node, item.Time, drafts)
	// An old disk or index brings back drafts of any age.
	if c.struck(node, []record.FaultKind{record.OldDisk, record.OldIndex}, wait, item.Time) {
		wait = time.Time{}
	}
	return slices.ContainsFunc(c.states(path.Base(item.Path)), func(s state) bool {
		return s.revision != nil && s.shape == item.Shape && c.acknowledged[s.revision].Add(c.skew).Before(item.Time)
	}) && !slices.ContainsFunc(c.family[record.Family(item.Path)], func(e *event) bool {
		if e.Node != node || e.Start.After(item.Time) {
			return false
		}
		if e.succeeded() {
			return e.Save.Result == item.Shape && !e.Save.Fsync && (c.struck(node, powerCuts, e.End, e.End.Add(syncing)) || c.sealUnrecorded(e, item.Time))
		}
		if e.End.Before(wait) {
			return false
		}
		if e.Err == "killed" {
			// A store to a mapping fails on a full disk without its program knowing.
			return e.Save.Base == item.Shape && e.Save.Pattern == record.Mapped && c.struck(node, []record.FaultKind{record.FullDisk}, e.Start, e.End.Add(exiting))
		}
		return e.Save.Base == item.Shape || e.Save.Result == item.Shape
	})
}

// sealUnrecorded reports whether save ended on a full disk that stayed so until a crash, with no wait from its end until t.
func (f *facts) sealUnrecorded(save *event, t time.Time) bool {
	return slices.ContainsFunc(f.faultsOf[save.Node], func(full *event) bool {
		return full.Fault.Kind == record.FullDisk && full.overlaps(save.End, save.End.Add(exiting)) &&
			f.struck(save.Node, crashes, save.End, full.End) && f.lastWait(save.Node, t).Before(full.End)
	})
}

func (f *facts) accepted(killed *event) bool {
	return slices.ContainsFunc(f.family[record.Family(killed.Save.Path)], func(e *event) bool {
		return e.Save.Pattern == record.Accept && e.Save.ID == killed.Save.ID && !e.refused()
	})
}

func holding(save *event) func(record.Item) bool {
	return func(item record.Item) bool { return item.Shape.Holds(save.Save.ID) }
}

func (f *facts) quarantined(node string, match func(record.Item) bool) bool {
	return slices.ContainsFunc(f.commands["quarantine"], func(e *event) bool {
		return e.Node == node && slices.ContainsFunc(e.Command.Quarantine, match)
	})
}
