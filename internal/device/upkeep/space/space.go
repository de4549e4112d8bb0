// Package space decides which files have their bytes on this disk: the budget, pins, and eviction.
//
// Methods that take a path or a context, and SetBudget, are called with the core unlocked. The others need it locked, unless they say otherwise.
package space

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/index"
	"vouch/internal/device/sync/fetchaudit"
	"vouch/internal/device/sync/reuse"
	"vouch/internal/device/tree"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

const (
	rebalanceDelay = time.Second
	starvedDelay   = time.Minute
	minGain        = 64 << 10
	maxRemembered  = 1 << 16 // Files whose last use is known. The rest go by their modification time.
)

// Core is what a Keeper asks of the file system.
type Core interface {
	reuse.Core
	Connected() bool

	// With the core locked:

	// Download asks for the rest of a file's last save, and Downloading says how that stands.
	Download(tree.File)
	Downloading(tree.Key) Download
	// WantNames hears that a pin waits for a name, or has passed to one.
	WantNames()
	// IsOnDemand reports a folder whose names are, so that knowing one is no reason to download its file.
	IsOnDemand(*tree.Folder) bool
	// ForgetFailure clears a Download's.
	ForgetFailure(tree.Key)
	IsOpen(tree.Key) bool
	// IsSaving reports whether any save has yet to be sent, or tidied away.
	IsSaving() bool
	// IsSending reports whether any op waits for nothing but the link and the servers.
	IsSending() bool
	// IsLockedHere reports whether a person has taken a file's lock on this device.
	IsLockedHere(tree.File) bool
	// IsOfPresentHistory reports whether the servers are known not to have been restored since the device followed a folder.
	IsOfPresentHistory(*tree.Folder) bool
	// NeedsBytes reports a file that the core cannot keep on demand.
	NeedsBytes(tree.File) bool
	// SetKeep stores a choice with an entry.
	SetKeep(tree.Key, entry.Keep)
	// DropBytes evicts a file that has this many here.
	DropBytes(k tree.Key, bytes int64)
	// LeaveOnDemand gives up a file's download, and the earlier revision that it keeps meanwhile.
	LeaveOnDemand(tree.Key)

	// With it unlocked:

	// Settle makes changes durable. If tidying, it also frees what they dropped.
	Settle(tidying bool) error
	// ConfirmHistory fails unless the servers say now that they have all that this device has heard of a folder.
	ConfirmHistory(*tree.Folder) error
	// Lacking returns those of some blocks that the servers do not have.
	Lacking(folder uint64, blocks []wire.Hash) ([]wire.Hash, error)
}

// Download is how a file's download stands.
type Download struct {
	Wanted  bool
	Begun   bool
	Fetched int64 // Since it began.
	Failure error // Of the last try.
}

// Tables are a Keeper's tables in the index.
type Tables struct{ Stored, Cached, Starved, Evicted tree.Table }

// Config is what a Keeper needs.
type Config struct {
	Core   Core
	Disk   disk.FS
	Index  *index.Index
	Store  *content.Store
	Clock  clock.Clock
	Tables Tables
	Budget int64 // As for SetBudget.

	Downloads *fetchaudit.Log
	// DropPartway frees what interrupted downloads have left.
	DropPartway func()
}

// Keeper keeps the stored bytes within the budget and the disk.
type Keeper struct {
	// Stock is the bytes that it keeps for a while, to spare a transfer.
	Stock *reuse.Stock

	downloads   *fetchaudit.Log
	dropPartway func()

	core   Core
	disk   disk.FS
	index  *index.Index
	store  *content.Store
	clock  clock.Clock
	tables Tables

	budget        int64
	storedBytes   int64 // Of whole files.
	recordedBytes int64
	former        map[*tree.Folder]int64 // What each lost folder has of them,
	keptOfFormer  map[*tree.Folder]int64 // and had once it had made way.
	evictor
	pressure

	reserved      map[tree.Key]int64 // For downloads under way.
	reservedBytes int64
	admitted      map[*atomic.Int64]int64 // The most that each large one takes, by its count of bytes fetched.
	lastUse       map[tree.Key]int64
	waiting       map[*tree.Folder]*waiting
	walkers       map[*tree.Folder]*walker
	kept          count
	starvations   uint64
	rekeeps       uint64 // Moves that changed what is kept. A walk may miss those that come during it.
	tooLittle     int64  // No file that is starved would fit in this much room.
	rebalance     outbox.Signal
}

// New returns a Keeper that carries on from the index.
func New(cfg Config) *Keeper {
	stored := int64(tree.DecodeCount(cfg.Index.Get(cfg.Tables.Stored.Key())))
	s := &Keeper{
		core: cfg.Core, downloads: cfg.Downloads, dropPartway: cfg.DropPartway, disk: cfg.Disk, index: cfg.Index, store: cfg.Store, clock: cfg.Clock, tables: cfg.Tables,
		former: map[*tree.Folder]int64{}, keptOfFormer: map[*tree.Folder]int64{}, budget: cfg.Budget, storedBytes: stored, recordedBytes: stored, tooLittle: math.MinInt64, rebalance: outbox.NewSignal(),
		reserved: map[tree.Key]int64{}, admitted: map[*atomic.Int64]int64{}, lastUse: map[tree.Key]int64{}, waiting: map[*tree.Folder]*waiting{},
		walkers:  map[*tree.Folder]*walker{},
		evictor:  evictor{fetching: map[tree.Key]int{}, parts: map[tree.Key]int64{}, unmeasured: map[tree.Key]struct{}{}, gushing: outbox.NewSignal()},
		pressure: pressure{demands: make(chan demand), stopped: make(chan struct{})},
	}
	s.Stock = reuse.New(cfg.Core, s.DiskRoom)
	return s
}

// WholeBytes adds up the whole files.
func (s *Keeper) WholeBytes() int64 { return s.storedBytes }

// StoredBytes adds to those what reads have fetched of the others.
func (s *Keeper) StoredBytes() int64 { return s.storedBytes + s.cached }

// HasEvicted reports whether anything in a folder has been put on demand.
func (s *Keeper) HasEvicted(f *tree.Folder) bool { return s.index.Get(s.tables.Evicted.In(f)) != nil }

// MayHaveParts reports whether reads may have fetched parts of a file that is kept on demand.
func (s *Keeper) MayHaveParts(k tree.Key) bool {
	return s.index.Get(s.tables.Cached.In(k.Folder, k.ID)) != nil
}

// WantsEverything holds if a new file would be downloaded wherever in a folder it lands.
func (s *Keeper) WantsEverything(f *tree.Folder) bool {
	return s.budget <= 0 && !s.starved() && !s.HasEvicted(f) && s.KeepOf(s.core.Get(f.Root())) != entry.Keep_ON_DEMAND
}

// Changed counts what a change stored or freed.
func (s *Keeper) Changed(change tree.Change) {
	e := change.After
	grown := entry.StoredBytes(e.Entry) - entry.StoredBytes(change.Before)
	s.storedBytes += grown
	if _, isMeasured := s.former[e.Folder]; isMeasured {
		s.former[e.Folder] += grown
	}
	s.kept.isStale = true
	s.Stock.Changed(change)
	if s.reviewKeep(e, change.Before); e.Place != nil && (!e.Place.EqualVT(change.Before.Place) || e.Alive() && !change.Before.Alive()) {
		s.notePlaced(e, change.Before.Place)
	}
	if size, ok := s.reserved[e.Key]; ok && !e.Saved.GetPartial() {
		s.release(e.Key, size)
	}
	if s.remeasure(e.Key); s.waiters.Load() > 0 && e.ShowsRemote() && !e.Saved.Foreign {
		s.NoteSent()
	}
}

// EndTransaction follows the changes of each.
func (s *Keeper) EndTransaction() {
	if s.storedBytes == s.recordedBytes {
		return
	}
	if s.budget > 0 && (s.StoredBytes() > s.budget || s.storedBytes < s.recordedBytes && s.starved()) {
		s.rebalance.Raise()
	}
	s.recordedBytes = s.storedBytes
	s.index.Put(s.tables.Stored.Key(), tree.EncodeCount(uint64(s.storedBytes)))
}

// Rebalance has Run look again. It needs no lock.
func (s *Keeper) Rebalance() { s.rebalance.Raise() }

// SetBudget sets the most bytes of content to keep. Zero means as many as fit.
func (s *Keeper) SetBudget(bytes int64) {
	s.core.Locked(func() {
		s.budget = bytes
		s.rebalance.Raise()
	})
}

// Run evicts and refills until ctx ends. It sleeps unless something presses.
func (s *Keeper) Run(ctx context.Context) {
	defer close(s.stopped)
	s.core.Locked(s.recallParts)
	for ctx.Err() == nil {
		select {
		case <-time.After(rebalanceDelay):
		case <-s.gushing:
		case d := <-s.demands:
			s.meet(d)
		case <-ctx.Done():
			return
		}
		s.measureFormer()
		streaming := s.shrink()
		var timer <-chan time.Time
		if starved := s.Refill(); streaming || starved && s.wantsDisk() && s.freeFormer() {
			continue
		} else if starved {
			timer = time.After(starvedDelay)
		}
		select {
		case <-s.rebalance:
		case <-timer:
		case d := <-s.demands:
			s.meet(d)
		case <-ctx.Done():
		}
	}
}
