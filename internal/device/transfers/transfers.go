// Package transfers gets the bytes that entries lack or have damaged, and remembers what has failed.
//
// It is a part of the core, as package tree describes.
package transfers

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"vouch/internal/device/backlog"
	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/device/fetch"
	"vouch/internal/device/rulebook"
	"vouch/internal/device/space"
	"vouch/internal/device/supply"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Core is what this part needs of the device.
type Core interface {
	tree.Host
	Connected() bool
	IsClosed() bool
	// AwaitChange unlocks the core until the next change, or for at most some time unless that is zero.
	AwaitChange(time.Duration)
	OpenWhole(tree.Key) *content.Version
	// FillsAnew reports a file that is to be downloaded into a new body, and not filled in place.
	FillsAnew(tree.Key) bool
	// EndFill gives it that body.
	EndFill(tree.Key, Fill, *content.Version)
	// NoteWhole hears that a version was found, or made, whole.
	NoteWhole(tree.Key, *content.Version)
	LeaveOnDemand(tree.Key)
	// ExpectNothing hears that no revision is on its way to an entry.
	ExpectNothing(tree.Key)
	// ExamineResting checks a damaged file's queued save, if the servers refuse that for now.
	ExamineResting(tree.Key)
}

// Config is what it is made of.
type Config struct {
	Core    Core
	Lock    sync.Locker // The core's.
	Store   *content.Store
	Supply  *supply.Supply
	Space   *space.Keeper
	Backlog *backlog.Backlog
}

// Set is those downloads and repairs. Its methods need the core locked, unless they say otherwise.
type Set struct {
	Config
	wanted      map[tree.Key]*transfer // Nil while it is queued, or leftToUpdate.
	stalled     map[tree.Key]error     // Failed, and tried again now and then.
	damaged     map[tree.Key]error     // Files with bytes that could not be repaired yet.
	downloads   fetch.Queue[tree.Key]
	localCopies fetch.Queue[tree.Key] // Downloads of what another file here holds. They wait for no network.
	copying     map[tree.Key]bool     // Those, until they end.
	learning    *Learning             // Set while an update is applied.
}

// New starts no work.
func New(cfg Config) *Set {
	s := &Set{Config: cfg, wanted: map[tree.Key]*transfer{}, stalled: map[tree.Key]error{}, damaged: map[tree.Key]error{}, copying: map[tree.Key]bool{}}
	s.localCopies = fetch.Queue[tree.Key]{
		Lock: cfg.Lock, Spawn: cfg.Core.Spawn,
		Online:   func() bool { return !cfg.Core.IsClosed() },
		Download: func(k tree.Key) { s.download(cfg.Core.LocalContext(), k, nil) },
	}
	s.downloads = fetch.Queue[tree.Key]{
		Lock: cfg.Lock, Spawn: cfg.Core.Spawn,
		Online:   func() bool { return cfg.Core.Connected() && !cfg.Core.IsClosed() },
		Download: func(k tree.Key) { s.download(cfg.Core.Context(), k, nil) },
	}
	return s
}

// Fill is what an entry showed when its download began.
type Fill struct {
	Shown      *entry.Stored  // What gets a new body. Nil to repair or fill the old one instead.
	Revision   *wire.Revision // That of Shown.
	KeptParent []byte         // The revision that the entry kept in its stead.
}

// Resume follows a new connection.
func (s *Set) Resume() { s.downloads.Resume() }

// NewLearning takes an update's blocks. It needs no lock.
func NewLearning(blocks []*wire.Block) *Learning { return &Learning{inline: fetch.NewInline(blocks)} }

// SetLearning runs before the update is applied, and with nil afterwards. DownloadInline must follow.
func (s *Set) SetLearning(l *Learning) { s.learning = l }

// Learning collects the downloads that an update's own blocks may finish.
type Learning struct {
	inline fetch.Inline
	keys   []tree.Key
}

// leftToUpdate stands for a transfer that is left to the update which may have its bytes.
var leftToUpdate = new(transfer)

// Want asks for the bytes that an entry lacks.
func (s *Set) Want(k tree.Key, wanted *wire.Content) {
	l := s.learning
	if t, already := s.wanted[k]; already && (l == nil || !l.inline.Overtakes(wanted) || s.copying[k] || t != nil && t.Shown == nil) {
		return
	} else if t != nil {
		t.overtaken = true
	}
	isInline := l != nil && l.inline.MayFinish(wanted)
	if e := s.Core.Get(k); s.stalled[k] == nil && e.IsComing() && s.Supply.Reserve(e, wanted, isInline) {
		s.wanted[k], s.copying[k] = nil, true
		s.localCopies.Add(k, wanted)
		s.Core.Announce()
		return
	}
	if isInline {
		s.wanted[k], l.keys = leftToUpdate, append(l.keys, k)
		return
	}
	s.schedule(k, wanted)
}

func (s *Set) schedule(k tree.Key, wanted *wire.Content) {
	s.wanted[k] = nil
	s.downloads.Add(k, wanted)
	s.Core.Announce()
}

// DownloadInline finishes the downloads that an update has the bytes for, and queues the rest. The core is not locked.
func (s *Set) DownloadInline(l *Learning) {
	fetch.WithInline(l.keys, l.inline, func(k tree.Key, inline fetch.Inline) { s.download(s.Core.LocalContext(), k, inline) })
}

// transfer is one attempt to get an entry's bytes.
type transfer struct {
	name content.Name
	Fill
	overtaken bool // A later revision has brought its own bytes.
	supply.Sources
}

// download gets an entry's bytes. With inline set, it uses only those blocks.
func (s *Set) download(ctx context.Context, k tree.Key, inline fetch.Inline) {
	var t *transfer
	s.Core.Locked(func() { t = s.beginTransfer(k, inline) })
	if t == nil {
		return
	}
	defer t.Close()
	ctx = t.Within(ctx)
	var version *content.Version
	err := s.admitTransfer(t)
	switch {
	case err != nil:
	case t.Shown != nil:
		version, err = s.Supply.Download(ctx, t.name, &t.Sources)
	default:
		err = t.Base.Check(ctx, nil)
	}
	s.Core.Locked(func() { s.endTransfer(k, t, version, err) })
}

func (s *Set) beginTransfer(k tree.Key, inline fetch.Inline) *transfer {
	if running, wanted := s.wanted[k]; !wanted || running != nil && running != leftToUpdate {
		return nil // An open has hurried it.
	}
	e := s.Core.Get(k)
	if e.IsComing() && s.Space.KeepOf(e) == entry.Keep_ON_DEMAND && !rulebook.IsFileAt(e.Place) && e.Saved.Content.GetSize() > 0 {
		s.Core.LeaveOnDemand(k)
		e = tree.File{}
	}
	t := new(transfer)
	switch {
	case s.Core.IsClosed() || k.Folder.Rebuilding:
	case e.Entry != nil && s.Core.FillsAnew(k):
		t.Shown, t.Revision, t.KeptParent, t.Want = e.AsEarlier()[0], e.Remote, e.LastKept().GetParent(), e.Saved.Content
		if inline != nil && !t.TakeInline(inline, e.LastWhole().GetContent()) {
			s.schedule(k, t.Want)
			return nil
		}
		if t.Base = s.Core.OpenWhole(k); t.Base != nil {
			t.Have = e.LastWhole().Content
		}
		t.Donors = s.openStreamed(e)
	case e.Exists() && e.Kind == wire.Kind_FILE && e.Saved != nil && (e.Saved.Partial || s.damaged[k] != nil):
		if t.Want = e.Saved.Content; inline != nil {
			s.schedule(k, t.Want)
			return nil
		}
		t.Base, _ = s.Core.Open(e.Key)
	}
	if t.Shown == nil && t.Base == nil {
		delete(s.wanted, k)
		delete(s.stalled, k)
		delete(s.damaged, k)
		delete(s.copying, k)
		s.Core.Announce()
		return nil
	}
	s.wanted[k], t.name = t, content.Name{Folder: k.Folder.Id, File: k.ID, Path: s.Core.Path(e)}
	if e.Saved.Partial {
		s.Supply.FindDonors(e, &t.Sources)
	}
	return t
}

func (s *Set) endTransfer(k tree.Key, t *transfer, version *content.Version, err error) {
	e := s.Core.Get(k)
	s.Core.Announce()
	if s.Space.Dismiss(&t.Fetched); t.overtaken {
		if err == nil {
			s.Core.EndFill(k, t.Fill, version)
		}
		return
	}
	if s.copying[k] {
		delete(s.copying, k)
		s.Core.Revisit(k) // Offline, it has to go back if that failed.
	}
	if errors.Is(err, content.ErrNoFetch) {
		s.schedule(k, t.Want)
		return
	}
	delete(s.wanted, k)
	delete(s.stalled, k)
	switch {
	case errors.Is(err, syscall.ENOSPC) && e.IsComing() && e.LastWhole() == nil:
		s.Core.LeaveOnDemand(k) // Until it fits.
		s.stalled[k] = err
		s.Space.Reconsider() // That outlasts a restart.
		s.Core.WantUpkeep()
		return
	case err != nil:
		s.stalled[k] = err
		s.Core.WantUpkeep()
		return
	case t.Shown == nil:
		s.mended(k, t.Base)
	default:
		if s.Core.EndFill(k, t.Fill, version); s.damaged[k] != nil {
			s.Want(k, t.Want) // The new revision may have inherited the damage.
		}
	}
	s.Core.Revisit(k)
}

// openStreamed lends a download what reads have fetched ahead of it.
func (s *Set) openStreamed(e tree.File) []*content.Version {
	if s.Space.MayHaveParts(e.Key) && s.Store.BytesOnDisk(e.Saved.Body) > 0 {
		if version, err := s.Core.Open(e.Key); err == nil {
			return []*content.Version{version}
		}
	}
	return nil
}

// admitTransfer runs with the core unlocked.
func (s *Set) admitTransfer(t *transfer) error {
	return s.Space.Admit(s.Core.Context(), space.Transfer{Name: t.name, Want: t.Want, Have: t.Have, Base: t.Base, InPlace: t.Shown == nil, IsInline: t.Inline != nil, Fetched: &t.Fetched})
}

// Hurry has a small file fetched ahead of any backlog. It returns once that has ended either way, and unlocks the core meanwhile.
func (s *Set) Hurry(coming func() tree.File) {
	for hurried := false; s.Core.Context().Err() == nil && s.Core.Connected() && coming().IsComing(); s.Core.AwaitChange(0) {
		k := coming().Key
		t, wanted := s.wanted[k]
		if !wanted || s.stalled[k] != nil {
			return
		}
		if t == nil && !hurried {
			hurried = true
			s.Core.Spawn(func() { s.download(fetch.Awaited(s.Core.Context()), k, nil) })
		}
	}
}
