package files

import (
	"syscall"

	"vouch/internal/device/plan"
	"vouch/internal/device/report"
	"vouch/internal/device/rulebook"
	"vouch/internal/device/status"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// forStatus is the core as a status.Core.
type forStatus struct{ view }

func (c *Core) newStatus() (*status.Reporter, status.Questions) {
	return status.New(status.Config{
		Core: forStatus{view{c}}, Disk: c.cfg.Disk, Index: c.index, Quarantine: c.quarantine, Journals: c.journals, Rules: c.rules, Space: c.space, Stopped: c.stopped,
		Tables: status.Tables{Conflict: conflictTable, Marked: markedTable, Unsettled: unsettledTable}, Device: c.cfg.Device,
	})
}

func (v forStatus) IsBeingWritten(k tree.Key) bool {
	n := v.c.byEntry[ownKey(k)]
	return n != nil && n.beingWritten()
}

func (c *Core) stateAttribute(number Node) ([]byte, error) {
	c.mu.Lock()
	defer c.unlock()
	if n := c.byNumber[number]; n != nil && c.entryOf(n) != nil {
		return []byte(c.status.State(c.entryOf(n).view()).String()), nil
	}
	return nil, syscall.ENODATA
}

// Incidents returns the damage that the servers have yet to hear of, oldest first.
func (c *Core) Incidents() (incidents []*wire.Incident) {
	c.locked(func() {
		c.health.HearDamage()
		incidents = c.health.Incidents.All()
	})
	return incidents
}

// ForgetIncidents follows their report. One that is reported twice counts once.
func (c *Core) ForgetIncidents(reported []*wire.Incident) {
	inChunks(c, reported, c.health.Incidents.Forget)
}

func (c *Core) notify(path, message string) { c.health.Notify(path, message) }

// Status says what is pending, and what happened to each file that needs attention.
func (c *Core) Status() report.Status {
	return status.Overview{
		Core: forStatus{view{c}}, Backlog: c.backlog, Transfers: c.transfers, Owed: c.owed(), Health: c.health, Showing: c.showing,
		Names: c.names, Errands: c.errands, Rebuilder: c.rebuilder, Rounds: c.rounds, Mirror: c.mirror,
	}.Status(c.Questions)
}

func (v forStatus) CountSettling() int            { return len(v.c.due) }
func (v forStatus) IsOutOfMemory() bool           { return v.c.admitSave() != nil }
func (v forStatus) NextStep(k tree.Key) plan.Step { return v.c.nextStep(v.file(k)) }

func (v forStatus) ReportQueue(s *report.Status, f *tree.Folder) {
	v.c.reportHoldup(s, ownFolder(f))
	v.c.moves().Report(s, f, rulebook.MaxListed)
}

func (v forStatus) ReportWaits(s *report.Status) {
	c := v.c
	c.reportUnhashed(s)
	for k, b := range c.fallbacks {
		if c.showsFallback(k) {
			s.Add(c.path(c.get(k)), "only a part of its newest revision is here. Until the rest comes, the one before is beside it as %q", b.place.Name)
		}
	}
}

func (c *Core) reportHoldup(s *report.Status, f *folder) {
	holdup := f.queue.Holdup()
	if holdup.Behind == 0 || !c.connected.Load() {
		return
	}
	path := tree.PathOfOp(view{c}, holdup.Op.view())
	for k := range c.due {
		if holdup.Turn != 0 && c.get(k).view().GetTurn() == holdup.Turn {
			path = c.path(c.get(k))
		}
	}
	s.Holdups = append(s.Holdups, report.Holdup{Path: path, Reason: holdup.Reason, Bytes: holdup.Bytes, Behind: holdup.Behind})
}
