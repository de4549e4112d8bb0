// Package health keeps what has gone wrong on a device, for its person and for the servers.
//
// It is a part of the core, as package tree describes.
package health

import (
	"cmp"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"

	"vouch/internal/clock"
	"vouch/internal/device/content"
	"vouch/internal/device/incident"
	"vouch/internal/device/report"
	"vouch/internal/device/supply"
	"vouch/internal/device/tree"
	"vouch/internal/device/verdict"
	"vouch/internal/wire"
)

// Core is what this part needs of the device.
type Core interface {
	tree.Host
	// Relink has a file's plain copy made anew.
	Relink(tree.File)
	NoteDamaged(tree.Key, error)
}

// Config is what it is made of.
type Config struct {
	Core      Core
	Incidents *incident.Log
	NewID     func() []byte
	Clock     clock.Clock
	Logger    *slog.Logger
}

// Record is that. Its methods need the core locked, unless they say otherwise.
type Record struct {
	Config
	Repaired, Strays int // Since the start.
	notices          []report.Problem
	postponed        map[uint64]map[content.Name]content.Damage // By folder. A rebuild does not read every file, so it would not find them again.

	mu     sync.Mutex
	damage []content.Damage
}

// New starts no work.
func New(cfg Config) *Record {
	return &Record{Config: cfg, postponed: map[uint64]map[content.Name]content.Damage{}}
}

const maxNotices = 100

// NoteDamage takes a report of the content store, which may or may not have the core locked.
func (r *Record) NoteDamage(damage content.Damage) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.damage = append(r.damage, damage)
	r.Core.WantUpkeep()
}

// HearDamage takes in the content store's reports.
func (r *Record) HearDamage() {
	r.mu.Lock()
	reported := r.damage
	r.damage = nil
	r.mu.Unlock()
	for _, damage := range append(reported, r.takePostponed()...) {
		f := tree.FolderWithID(r.Core, damage.Name.Folder)
		if f == nil {
			continue
		} else if f.Rebuilding && errors.Is(damage.Err, supply.ErrRebuilding) {
			r.postpone(damage)
			continue
		}
		e := r.Core.Get(f.Key(damage.Name.File))
		if !e.Exists() {
			e, _ = r.Core.Lookup(damage.Name.Path)
		}
		switch {
		case errors.Is(damage.Err, content.ErrFlipped):
			r.NoteFlip(damage.Name.Path)
		case damage.Err == nil:
			r.Repaired++
			r.NoteIncident(damage.Name.Path, verdict.OfFound(verdict.Found{}))
			if e.Entry != nil {
				r.Core.Relink(e) // The repair may have had to make its body anew.
			}
		case e.Entry != nil && e.Saved != nil && !e.Saved.Partial:
			r.Core.NoteDamaged(e.Key, damage.Err)
		}
	}
}

func (r *Record) postpone(damage content.Damage) {
	if r.postponed[damage.Name.Folder] == nil {
		r.postponed[damage.Name.Folder] = map[content.Name]content.Damage{}
	}
	r.postponed[damage.Name.Folder][damage.Name] = damage
}

func (r *Record) takePostponed() (due []content.Damage) {
	for id, reports := range r.postponed {
		if f := tree.FolderWithID(r.Core, id); f == nil || !f.Rebuilding {
			due = slices.AppendSeq(due, maps.Values(reports))
			delete(r.postponed, id)
		}
	}
	return due
}

// Notify tells the person of something that is over and needs no remedy.
func (r *Record) Notify(path, message string) {
	r.notices = append(r.notices[max(0, len(r.notices)+1-maxNotices):], report.Problem{Path: path, Message: message})
}

// NoteIncident keeps a report of damage for the servers.
func (r *Record) NoteIncident(path string, judged verdict.Verdict) {
	r.Logger.Warn("found damage", "path", path, "verdict", judged)
	name, within, _ := strings.Cut(path, "/")
	found := &wire.Incident{Id: r.NewID(), Path: []byte(within), Verdict: string(judged), Repaired: judged != verdict.Lost, TimeNs: r.Clock().UnixNano()}
	if f := tree.FolderOf(r.Core, name); f != nil {
		found.Folder = f.Id
	}
	r.Incidents.Add(found)
}

// NoteRollback takes a folder whose log the servers have lost with no restore or recovery. Only devices can tell.
func (r *Record) NoteRollback(f *tree.Folder) {
	lost := cmp.Or(cmp.Or(f.Cursor, f.Taking).GetTimeNs(), r.Clock().UnixNano()) // An earlier release stored no time.
	r.Incidents.Add(&wire.Incident{Id: r.NewID(), Folder: f.Id, Verdict: "the servers went back", Repaired: true, TimeNs: r.Clock().UnixNano(), LostNs: lost})
}

// NoteFlip hears of a bit that changed in memory.
func (r *Record) NoteFlip(path string) {
	r.NoteIncident(path, verdict.Flip)
	r.Notify(path, "a bit changed in this device's memory, and was caught before it could be sent. Have the memory tested")
}

// NotifyOnce reports whether that was news.
func (r *Record) NotifyOnce(path, message string) bool {
	isNews := !slices.Contains(r.notices, report.Problem{Path: path, Message: message})
	if isNews {
		r.Notify(path, message)
	}
	return isNews
}

// NoteUnavailable follows a failed read of a file on demand. The notice lasts while the device is offline.
func (r *Record) NoteUnavailable(path string) { r.notices = report.NoteUnavailable(r.notices, path) }

// Notices returns those that still stand.
func (r *Record) Notices(connected bool) []report.Problem {
	if r.HearDamage(); connected {
		r.notices = slices.DeleteFunc(r.notices, func(p report.Problem) bool { return p.Kind == report.Unavailable })
	}
	return r.notices
}

// NoteRelinked hears that a lost body was found among the plain copies.
func (r *Record) NoteRelinked(path string) {
	r.Repaired++
	r.NoteIncident(path, verdict.Missing)
}

// NoteStray hears of a file there that no entry explains.
func (r *Record) NoteStray(path string, inPlace bool) {
	if r.Strays++; inPlace {
		r.Repaired++
	}
	r.NoteIncident(path, verdict.OfFound(verdict.Found{}))
}
