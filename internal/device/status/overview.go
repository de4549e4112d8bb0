package status

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"vouch/internal/device/backlog"
	"vouch/internal/device/errand"
	"vouch/internal/device/health"
	"vouch/internal/device/mirror"
	"vouch/internal/device/names"
	"vouch/internal/device/plan"
	"vouch/internal/device/rebuild"
	"vouch/internal/device/report"
	"vouch/internal/device/rounds"
	"vouch/internal/device/showing"
	"vouch/internal/device/transfers"
	"vouch/internal/device/tree"
)

// Device is what an Overview needs of the core.
type Device interface {
	tree.Host
	Connected() bool
	InDoubt() bool
	// CountSettling counts the changes that wait to become ops.
	CountSettling() int
	// IsOutOfMemory reports that the unsent saves take all that they may.
	IsOutOfMemory() bool
	NextStep(tree.Key) plan.Step
	Refused() []tree.File
	ReportDrafts(*report.Status)
	// ReportQueue adds what holds up a folder's changes, and ReportWaits the files that wait for bytes from the servers.
	ReportQueue(*report.Status, *tree.Folder)
	ReportWaits(*report.Status)
}

// Overview gathers what all the parts have to say.
type Overview struct {
	Core      Device
	Backlog   *backlog.Backlog
	Transfers *transfers.Set
	Owed      transfers.Owed
	Health    *health.Record
	Showing   *showing.Gate
	Names     *names.Names
	Errands   *errand.List
	Rebuilder *rebuild.Rebuilder
	Rounds    *rounds.Rounds
	Mirror    *mirror.Mirror
}

// Status says what is pending, and what happened to each file that needs attention.
func (o Overview) Status(q Questions) (s report.Status) {
	quarantined, aside, listErr := q.Quarantined()
	undone := o.Rebuilder.Undone()
	o.Core.Locked(func() {
		s.Problems, s.Quarantined = slices.Concat(undone, o.Health.Notices(o.Core.Connected()), aside), quarantined+o.Errands.Len()
		o.fill(&s, q.r, listErr)
	})
	return s
}

func (o Overview) fill(s *report.Status, r *Reporter, listErr error) {
	s.Repaired, s.Pending, s.Incoming, s.StoredBytes = o.Health.Repaired, o.Core.CountSettling()+r.cfg.Rules.Undecided(), o.Backlog.Len(), r.cfg.Space.StoredBytes()
	for k, behind := range o.Backlog.All() {
		if behind.Blocker != 0 && !behind.ByName && o.Backlog.Excused(k) && !o.Core.Get(k).Alive() {
			s.Incoming-- // A deleted directory stays for what is only here, and nothing is on its way.
		}
	}
	for what, err := range map[string]error{
		"cannot read the quarantine": listErr, "cannot write to the quarantine": o.Errands.Err(),
		"cannot write to the disk": o.Rounds.Err(), "cannot keep the plain copies under files/ up to date": o.Mirror.Err(),
	} {
		if err != nil {
			s.Add("", "%s: %v. Check the disk and its free space; Vouch keeps trying", what, err)
		}
	}
	if o.Core.IsOutOfMemory() {
		s.Add("", "new saves fail with \"no space left\", because the unsent ones take all the memory that the client may use. That ends as they are sent or discarded")
	}
	if o.Showing.KeepsArrivalsBack() {
		s.Add("", "changes from other devices are waiting, because the disk cannot record them. Check the disk and its free space")
	}
	if o.Core.InDoubt() && len(o.Core.Folders()) == 0 {
		s.Add("", "the index was lost. The folders come back once the servers can be reached; until then their files are under %s", r.cfg.Disk.Path(mirror.Dir))
	}
	for _, f := range o.Core.Folders() {
		r.Folder(s, f)
		o.Names.Report(s, f)
		o.Owed.Report(s, f)
		o.Core.ReportQueue(s, f)
	}
	o.Core.ReportDrafts(s)
	r.cfg.Space.Report(s)
	o.Core.ReportWaits(s)
	o.reportDownloads(s)
	for _, e := range o.Core.Refused() {
		s.AddHeld(o.Core.Path(e), "it is only on this device, because %s. Move or delete it, or run `vouch accept` to try again", e.Refused)
	}
	s.Problems = append([]report.Problem{}, s.Problems...)
	for _, problems := range [][]report.Problem{s.Problems, s.Unsynced} {
		slices.SortFunc(problems, func(a, b report.Problem) int {
			return cmp.Or(strings.Compare(a.Path, b.Path), strings.Compare(a.Message, b.Message))
		})
	}
}

func (o Overview) reportDownloads(s *report.Status) {
	seen := 0
	for k, behind := range o.Backlog.All() {
		if seen++; seen > 10*report.MaxProblems {
			s.DownloadBytes = int64(float64(s.DownloadBytes) / float64(seen) * float64(o.Backlog.Len()))
			break
		}
		e := o.Core.Get(k)
		if e.Exists() && !e.IsComing() && o.Core.NextStep(k) == plan.AwaitBytes {
			s.Add(o.Core.Path(e), "it shows an older revision, because the newest had not been downloaded. Changes made here will become a conflict copy")
		}
		switch t := o.Transfers.Of(k); {
		case t.Begun:
			s.DownloadBytes += o.Transfers.BytesLeft(k)
		case e.Entry != nil && t.Wanted:
			s.DownloadBytes += int64(e.Remote.GetContent().GetSize())
		case e.Entry != nil && e.Alive() && !bytes.Equal(e.Agreed.GetParent(), e.Remote.Id) && (behind.Held || behind.ByName && o.Backlog.Excused(k)):
			s.AddUnsynced(o.Core.Path(e), "a newer revision is waiting until the file here is closed, accepted or discarded. Changes made here will become a conflict copy")
		}
	}
	o.Transfers.Report(s)

}
