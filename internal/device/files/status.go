package files

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"
	"syscall"

	"vouch/internal/device/files/status"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/plan"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/sync/ignorefiles"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/mirror"
	"vouch/internal/wire"
)

const maxProblems = report.MaxProblems

// forStatus is the core as a status.Core.
type forStatus struct{ view }

func (c *Core) newStatus() (*status.Reporter, status.Questions) {
	return status.New(status.Config{
		Core: forStatus{view{c}}, Disk: c.cfg.Disk, Index: c.index, Quarantine: c.quarantine, Journals: c.journals, Rules: c.rules, Space: c.space, Stopped: c.stopped,
		Tables: status.Tables{Conflict: tree.Table(conflictTable), Marked: tree.Table(markedTable), Unsettled: tree.Table(unsettledTable)}, Device: c.cfg.Device,
	})
}

func (v forStatus) IsBeingWritten(k tree.Key) bool {
	n := v.c.byEntry[ownKey(k)]
	return n != nil && n.beingWritten()
}

func (v forStatus) HasWritten(k tree.Key) bool {
	return v.c.workOn(ownKey(k)).Wrote(v.file(k).Remote.GetContent())
}

func (v forStatus) SettleDoubt(k tree.Key)                 { v.c.sendDoubt(v.file(k), new(wire.Doubt)) }
func (v forStatus) DecideHeld(listed *wire.HeldFile) error { return v.c.DecideHeld(listed) }

func (v forStatus) HeldVersion(k tree.Key) uint64 {
	_, version := v.c.heldVersion(v.file(k))
	return version
}

func (v forStatus) IsBehind(k tree.Key) bool {
	_, behind := v.c.incoming[ownKey(k)]
	return behind
}

func (c *Core) stateAttribute(number Node) ([]byte, error) {
	c.mu.Lock()
	defer c.unlock()
	if n := c.byNumber[number]; n != nil && c.entryOf(n) != nil {
		return []byte(c.status.State(c.entryOf(n).view()).String()), nil
	}
	return nil, syscall.ENODATA
}

// Status says what is pending, and what happened to each file that needs attention.
func (c *Core) Status() report.Status {
	quarantined, aside, listErr := c.Quarantined()
	undone := c.rebuilder.Undone()
	c.mu.Lock()
	defer c.unlock()
	if c.hearDamage(); c.connected.Load() {
		c.notices = slices.DeleteFunc(c.notices, func(p report.Problem) bool { return p.Kind == report.Unavailable })
	}
	s := &report.Status{
		Problems: slices.Concat(undone, c.notices, aside), Quarantined: quarantined + c.errands.Len(), Repaired: c.repaired,
		Pending: len(c.due) + c.rules.Undecided(), Incoming: len(c.incoming), StoredBytes: c.space.StoredBytes(),
	}
	for k, behind := range c.incoming {
		if behind.blocker != 0 && !behind.byName && c.excused(k) && !c.get(k).Alive() {
			s.Incoming-- // A deleted directory stays for what is only here, and nothing is on its way.
		}
	}
	for what, err := range map[string]error{
		"cannot read the quarantine": listErr, "cannot write to the quarantine": c.errands.Err(),
		"cannot write to the disk": c.rounds.Err(), "cannot keep the plain copies under files/ up to date": c.mirror.Err(),
	} {
		if err != nil {
			s.Add("", "%s: %v. Check the disk and its free space; Vouch keeps trying", what, err)
		}
	}
	if c.admitSave() != nil {
		s.Add("", "new saves fail with \"no space left\", because the unsent ones take all the memory that the client may use. That ends as they are sent or discarded")
	}
	if c.halted && !c.distrusted {
		s.Add("", "changes from other devices are waiting, because the disk cannot record them. Check the disk and its free space")
	}
	if c.inDoubt() && len(c.all) == 0 {
		s.Add("", "the index was lost. The folders come back once the servers can be reached; until then their files are under %s", c.cfg.Disk.Path(mirror.Dir))
	}
	for _, f := range c.all {
		c.reportFolder(s, f)
	}
	c.reportDrafts(s)
	c.space.Report(s)
	c.reportUnhashed(s)
	c.reportDownloads(s)
	for k := range c.refusals {
		e := c.get(k)
		s.AddHeld(c.path(e), "it is only on this device, because %s. Move or delete it, or run `vouch accept` to try again", e.Refused)
	}
	s.Problems = append([]report.Problem{}, s.Problems...)
	c.status.TagHeld(s.Problems)
	for _, problems := range [][]report.Problem{s.Problems, s.Unsynced} {
		slices.SortFunc(problems, func(a, b report.Problem) int {
			return cmp.Or(strings.Compare(a.Path, b.Path), strings.Compare(a.Message, b.Message))
		})
	}
	return *s
}

func (c *Core) reportFolder(s *report.Status, f *folder) {
	c.status.Folder(s, f.shared())
	c.restores.Report(s, f.shared())
	if f.full() {
		s.Add(f.Name, "it has reached the limit of %d files. Delete some, or move them to another folder, to make new ones", MaxNames)
	}
	c.reportHoldup(s, f)
	c.reportOwed(s, f)
	c.moves().Report(s, f.shared(), ignorefiles.MaxListed)
	odd := c.lastParts(oddNameTable.in(f))
	for _, id := range odd[:min(len(odd), maxProblems)] {
		if e := c.get(key{f, id}); e.exists() && !e.Ignored {
			if why := c.oddName(e); why != "" {
				s.Problems = append(s.Problems, report.Problem{Path: c.path(e), Message: why}) // It syncs all the same.
			}
		}
	}
}

func (c *Core) reportDownloads(s *report.Status) {
	seen := 0
	for k, behind := range c.incoming {
		if seen++; seen > 10*maxProblems {
			s.DownloadBytes = int64(float64(s.DownloadBytes) / float64(seen) * float64(len(c.incoming)))
			break
		}
		e := c.get(k)
		if e.exists() && !isComing(e) && c.nextStep(e) == plan.AwaitBytes {
			s.Add(c.path(e), "it shows an older revision, because the newest had not been downloaded. Changes made here will become a conflict copy")
		}
		switch t, wanted := c.wanted[k]; {
		case t != nil:
			s.DownloadBytes += max(0, entry.BytesIn(t.Want, entry.ChangedBlocks(t.Have, t.Want))-t.Fetched.Load())
		case e != nil && wanted:
			s.DownloadBytes += int64(e.Remote.GetContent().GetSize())
		case e != nil && e.Alive() && !bytes.Equal(e.Agreed.GetParent(), e.Remote.Id) && (behind.held || behind.byName && c.excused(k)):
			s.AddUnsynced(c.path(e), "a newer revision is waiting until the file here is closed, accepted or discarded. Changes made here will become a conflict copy")
		}
	}
	for k, b := range c.fallbacks {
		if c.showsFallback(k) {
			s.Add(c.path(c.get(k)), "only a part of its newest revision is here. Until the rest comes, the one before is beside it as %q", b.place.Name)
		}
	}
	c.reportFills(s)
	seen = 0
	for k, err := range c.stalled {
		e := c.get(k)
		switch seen++; {
		case seen > maxProblems:
		case e == nil || c.damaged[k] != nil:
		case errors.Is(err, syscall.ENOSPC):
			s.Add(c.path(e), "there is not enough disk space to download it. It will arrive once there is")
		case c.connected.Load():
			s.Add(c.path(e), "cannot download it yet: %v", err)
		}
	}
	for k := range c.damaged {
		switch e := c.get(k); {
		case !e.exists():
		case e.Agreed == nil:
			s.Add(c.path(e), "it is damaged on this disk, and no server has a copy. Reads of the bad part fail; save it anew or delete it")
		default:
			s.Add(c.path(e), "it is damaged on this disk. Reads of the bad part fail until it can be repaired from the servers")
		}
	}
}

// reportFills counts the files that are shown already, and whose bytes are on their way, as after a pin.
func (c *Core) reportFills(s *report.Status) {
	var seen, fills, bytes int64
	for k, t := range c.wanted {
		if seen == 10*maxProblems {
			break
		}
		seen++
		if _, behind := c.incoming[k]; behind {
			continue
		}
		if e := c.get(k); e.exists() && e.Saved.GetPartial() {
			if fills, bytes = fills+1, bytes+int64(e.Saved.Content.GetSize()); t != nil {
				bytes -= min(t.Fetched.Load(), int64(e.Saved.Content.GetSize()))
			}
		}
	}
	scale := float64(len(c.wanted)) / float64(max(seen, 1))
	s.Incoming += int(float64(fills) * scale)
	s.DownloadBytes += int64(float64(bytes) * scale)
}
