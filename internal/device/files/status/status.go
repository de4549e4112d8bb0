// Package status says how it stands with a device's files, for its person.
//
// It is a part of the core, as package tree describes. Package report has the types of its answers.
package status

import (
	"encoding/hex"
	"strings"
	"time"

	"vouch/internal/device/programs/dbfiles"
	"vouch/internal/device/rules/deferral"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/store/index"
	"vouch/internal/device/store/quarantine"
	"vouch/internal/device/sync/deferred"
	"vouch/internal/device/sync/ignorefiles"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/mirror"
	"vouch/internal/device/upkeep/space"
	"vouch/internal/disk"
	"vouch/internal/doubt"
	"vouch/internal/wire"
)

// Core is what a Reporter needs of the device.
type Core interface {
	tree.Host
	Decider
	Deferral(*tree.Folder) *deferral.State
	// NamesUnknown reports a folder that has not caught up since the index was lost.
	NamesUnknown(*tree.Folder) bool
	// IsHeld reports one whose ops are kept back until it is known what the servers have lost.
	IsHeld(*tree.Folder) bool
	IsBeingWritten(tree.Key) bool
	// HasWritten reports an entry whose content on the servers is this device's save.
	HasWritten(tree.Key) bool
	// IsBehind reports an entry that does not show its newest revision whole.
	IsBehind(tree.Key) bool
}

// Tables are a Reporter's in the index, and two of the core's that it only reads.
type Tables struct{ Conflict, Marked, Unsettled tree.Table }

// Config is what a Reporter is made of.
type Config struct {
	Core       Core
	Disk       disk.FS
	Index      *index.Index
	Tables     Tables
	Quarantine *quarantine.Store
	Journals   *dbfiles.Finder
	Rules      *ignorefiles.Book
	Space      *space.Keeper
	Stopped    *deferred.Work
	Device     string
}

// Reporter needs the core locked, and Questions needs it unlocked.
type Reporter struct {
	cfg     Config
	core    Core
	rescued quarantine.Comparer
}

// Questions is what the commands ask.
type Questions struct{ r *Reporter }

// New returns both.
func New(cfg Config) (*Reporter, Questions) {
	r := &Reporter{cfg: cfg, core: cfg.Core}
	return r, Questions{r}
}

// Folder adds a folder's queue, and those of its files that need a person's word.
func (r *Reporter) Folder(s *report.Status, f *tree.Folder) {
	unsent, isBraked := 0, r.core.Deferral(f).Braked()
	for o := range r.core.Queue(f, 0) {
		if o.State != outbox.Answered {
			unsent++
		}
		if !isBraked && (o.State == outbox.Ready || o.State == outbox.NeedsUpload || o.State == outbox.Uploading) {
			s.UploadBytes += entry.BytesIn(o.Op.Content, o.Blocks)
		}
	}
	s.Pending += unsent
	s.Conflicts += len(r.ConflictCopies(f))
	switch {
	case f.Forgotten:
	case !f.Member:
		s.Add(f.Name, "this device is no longer a member. Its files stay here, read-only, with %d changes that were never sent; copy out what you need, and then `vouch forget` removes them", unsent)
	case !f.Writer && unsent > 0:
		s.Add(f.Name, "this device may no longer write here. %d changes stay here unsent until it may again", unsent)
	case f.Unlisted && !f.Rebuilding:
		s.Add(f.Name, "the servers have yet to list this folder's files. Programs wait for that, and get I/O errors while the servers cannot be reached")
	case r.core.NamesUnknown(f):
		s.Add(f.Name, "the index was lost or out of date. Until the servers can be reached, this folder gives I/O errors. Its files are under %s", r.cfg.Disk.Path(mirror.Dir))
	case f.Rebuilding:
		s.Add(f.Name, "the index was lost or out of date. It is being rebuilt from the servers; nothing needs doing")
	}
	r.cfg.Stopped.Report(s, f, unsent)
	r.cfg.Rules.Report(s, f)
	for _, id := range tree.LastParts(r.cfg.Index, r.cfg.Tables.Marked.In(f)) {
		if e := r.core.Get(f.Key(id)); r.IsDoubted(e) && f.Member {
			if s.Doubted++; s.Doubted <= report.MaxProblems {
				mark, path, tag := e.Remote.Doubt, r.core.Path(e), DoubtTag(e.ID, e.Saved.Content, e.Doubt())
				s.AddOf(report.Problem{Kind: report.Doubted, Path: path, Message: doubt.Advice(mark, path, tag), Before: hex.EncodeToString(mark.Before), Tag: tag})
			}
		}
	}
}

// DoubtTag is that of some content with a mark, and empty without one.
func DoubtTag(file uint64, content *wire.Content, mark *wire.Doubt) string {
	if mark == nil || doubt.Settles(mark) {
		return ""
	}
	return report.TagOf(report.Doubted, file, entry.SumOf(content), mark.Reason)
}

// IsDoubted reports a file with a mark that this device's person is to be told of.
func (r *Reporter) IsDoubted(e tree.File) bool {
	return e.Exists() && !doubt.Settles(e.Doubt()) && e.Doubt() != nil && doubt.Concerns(e.Remote.GetDoubt(), r.cfg.Device)
}

// at runs one transaction on the entry at a path.
func (q Questions) at(path string, do func(tree.File)) (err error) {
	q.r.core.Locked(func() {
		var e tree.File
		if e, err = q.r.core.Find(path); err == nil {
			do(e)
		}
	})
	return err
}

// Inspect ties a path to its history. It names the folder even if there is no such file.
func (q Questions) Inspect(path string) (info report.FileInfo, err error) {
	err = q.at(path, func(e tree.File) {
		info = report.FileInfo{Held: e.Draft.GetHeld() != "", Pinned: q.r.cfg.Space.KeepOf(e) == entry.Keep_PINNED, Complete: !e.Saved.GetPartial()}
		if e.IsRoot() || e.Agreed != nil {
			info.File = e.ID
		}
		if e.Agreed != nil {
			info.Shown = &wire.Revision{Id: e.Agreed.Parent, File: e.ID, Kind: e.Kind, Place: e.Place, Attributes: e.Saved.GetAttributes(), Content: e.Saved.GetContent()}
		}
		if q.r.core.IsBehind(e.Key) {
			info.Coming = e.Remote
		}
	})
	q.r.core.Locked(func() {
		if f := tree.FolderOf(q.r.core, strings.TrimLeft(path, "/")); f != nil {
			info.Folder = f.Id
		}
	})
	return info, err
}

// Occupant describes the file at a path. It is zero if there is none.
func (q Questions) Occupant(path string) (o report.Occupant) {
	_ = q.at(path, func(e tree.File) {
		if e.Kind != wire.Kind_FILE {
			return
		}
		if o.OnlyHere = e.Saved != nil && (e.Ignored || e.Refused != ""); e.Saved.GetForeign() {
			o.Author, o.Time = "a colleague", time.Unix(0, e.Saved.GetAttributes().GetMtimeNs())
		}
	})
	return o
}
