// Package rebuild brings a device back from the loss of its index, or from an earlier state of that.
//
// A folder is then Rebuilding: it changes and deletes nothing on the disk, because any byte there may be newer
// than the index believes. It follows the remote tree as if every file were kept on demand, so once it has caught
// up it is whole and current, however much it holds. Then the disk is compared with that tree (survey.go), and
// the good bytes are adopted by hash (adopt.go). What is still lacking is fetched. Nothing found is ever uploaded.
//
// It is a part of the core, as package tree describes. Exported methods need the core locked unless they say otherwise.
package rebuild

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/index"
	"vouch/internal/device/store/quarantine"
	"vouch/internal/device/store/verdict"
	"vouch/internal/device/sync/ignorefiles"
	"vouch/internal/device/sync/listing"
	"vouch/internal/device/sync/purged"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/bodies"
	"vouch/internal/device/upkeep/mirror"
	"vouch/internal/device/upkeep/space"
	"vouch/internal/device/upkeep/unsentlog"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// Core is what a Rebuilder needs of the device.
type Core interface {
	tree.Host
	NoteIncident(path string, judged verdict.Verdict)
	// HasBytes reports whether an op's have survived.
	HasBytes(tree.Op) bool
	// SetBody puts another body under what an entry shows.
	SetBody(tree.Key, *entry.Stored)
	// DropBody leaves it with none, if the servers have all that it holds, and reports whether they do.
	DropBody(tree.Key) bool
	// AdoptIgnored gives a place an entry that stays here, or gives the one that it has a save. It returns that entry.
	AdoptIgnored(f *tree.Folder, place *wire.Place, kind wire.Kind, saved *entry.Stored, isIgnored bool) tree.File
	// DisownOpenBodies keeps reads from "repairing" the bodies that a stale index named and that programs still have open.
	DisownOpenBodies(*tree.Folder)

	// The core is not locked for the rest.

	// Donating is a LocalContext whose reads take what they lack from another version.
	Donating(donor *content.Version) context.Context
	// CatchUp waits until the stale queue has been answered as far as it can be, and the remote tree is current.
	CatchUp(*tree.Folder) error
	// Settle finishes with the saves under way, before their bodies are judged.
	Settle() error
	// LeaveBodies gives a body of its own to each unsent save that has one of these.
	LeaveBodies(f *tree.Folder, bodies map[uint64]bool) error
	// Rebuilt ends a folder's Rebuilding. Some of its files may have been given bodies that need repair.
	Rebuilt(f *tree.Folder, needRepair map[uint64]bool)
}

// Remote is the part of the servers that a rebuild asks.
type Remote interface {
	Block(context.Context, *wire.GetBlockRequest) (*wire.Block, error)
	History(context.Context, *wire.HistoryRequest) (*wire.HistoryReply, error)
}

// Tables are a Rebuilder's in the index.
type Tables struct{ Doubt, Order, Unheard tree.Table }

// Config is what a Rebuilder is made of.
type Config struct {
	Core       Core
	Remote     Remote
	Disk       disk.FS
	Index      *index.Index
	Tables     Tables
	Store      *content.Store
	Quarantine *quarantine.Store
	Bodies     *bodies.Count
	Orphanage  *Orphanage
	Mirror     *mirror.Mirror
	Space      *space.Keeper
	Rules      *ignorefiles.Book
	Listing    *listing.Lister
	Purger     purged.Purger
	Device     string
	Clock      clock.Clock
	Logger     *slog.Logger
}

// Rebuilder is what the rebuilds of all folders share.
type Rebuilder struct {
	cfg  Config
	core Core

	running      map[*tree.Folder]bool // The nil folder is what belongs to none.
	hasFailed    bool                  // Since it connected.
	lastProgress time.Time
	unwritten    []unsentlog.Undone  // See NoteLost.
	unclaimed    []content.Recovered // In flight at the start, and unknown to the index.
	// passed has the contents that the log has replaced while each folder is rebuilt, and their files.
	passed  map[*tree.Folder]map[entry.ContentKey]sighting
	hashing clock.Mutex // One folder is hashed at a time. Taken before the core's lock.
}

const retryDelay = time.Second

// New returns a Rebuilder with nothing under way.
func New(cfg Config) *Rebuilder {
	return &Rebuilder{cfg: cfg, core: cfg.Core, lastProgress: time.Now(), running: map[*tree.Folder]bool{}, passed: map[*tree.Folder]map[entry.ContentKey]sighting{}}
}

// Doubts runs at the start, and reports whether the index cannot be trusted to describe the disk. Then every folder must be rebuilt.
func (b *Rebuilder) Doubts(condition index.Condition, inFlight bool) bool {
	// A rebuild that was cut short starts over: what was in flight has to be judged again.
	if condition == index.Sound && !b.InDoubt() {
		return false
	}
	if condition == index.Absent && !b.cfg.Index.Preceded() && !inFlight && b.diskIsEmpty() {
		return false // A new device.
	}
	if condition != index.Sound {
		b.endDoubt() // Whatever an earlier rebuild had learned is stale too.
		b.core.NoteIncident("", verdict.StaleIndex)
	}
	b.Doubt()
	return true
}

func (b *Rebuilder) diskIsEmpty() bool {
	stored, storeErr := b.cfg.Store.List()
	folders, err := b.cfg.Disk.ReadDir(mirror.Dir)
	return len(stored)+len(folders) == 0 && storeErr == nil && (err == nil || disk.IsAbsence(err))
}

// Doubt records that some folder is to be rebuilt.
func (b *Rebuilder) Doubt() { b.cfg.Index.Put(b.cfg.Tables.Doubt.Key(), tree.Present) }

// InDoubt is true from then until all are.
func (b *Rebuilder) InDoubt() bool { return b.cfg.Index.Get(b.cfg.Tables.Doubt.Key()) != nil }

// KnowsNames reports whether a folder that is being rebuilt has caught up.
func (b *Rebuilder) KnowsNames(f *tree.Folder) bool {
	return b.cfg.Index.Get(b.cfg.Tables.Doubt.In(f)) != nil
}

func (b *Rebuilder) endDoubt() { tree.DeleteAll(b.cfg.Index, b.cfg.Tables.Doubt.Key()) }

// HasWork reports whether Step must go on being called.
func (b *Rebuilder) HasWork() bool { return len(b.unclaimed) > 0 || b.InDoubt() }

func (b *Rebuilder) isNeededBy(f *tree.Folder) bool { return f.Rebuilding && f.Member || b.running[f] }

// Step runs at least once a second while there is work. That needs the servers, and their list of folders.
func (b *Rebuilder) Step(isWelcome bool) {
	switch {
	case !isWelcome:
		b.lastProgress, b.hasFailed = time.Now(), false
	case b.running[nil]:
	case slices.ContainsFunc(b.core.Folders(), b.isNeededBy):
		b.Doubt() // A folder may come back long after the others were rebuilt.
		for _, f := range b.core.Folders() {
			if b.isNeededBy(f) && !b.running[f] {
				b.attempt(f, func() error { return b.rebuild(f) })
			}
		}
	case b.InDoubt():
		b.attempt(nil, b.finish)
	case len(b.unclaimed) > 0:
		b.attempt(nil, b.judgeUnheardOf)
	}
}

func (b *Rebuilder) attempt(f *tree.Folder, job func() error) {
	b.running[f] = true
	b.core.Spawn(func() {
		if err := job(); err != nil && b.core.Context().Err() == nil {
			b.cfg.Logger.Warn("cannot rebuild the index yet", "error", err)
			b.core.Locked(func() { b.hasFailed = true })
			clock.Sleep(b.core.Context(), retryDelay)
		}
		b.core.Locked(func() {
			delete(b.running, f)
			b.core.WantUpkeep()
		})
	})
}

// LastProgress is when the device connected, or a folder's names last came nearer to being known.
func (b *Rebuilder) LastProgress() time.Time { return b.lastProgress }

// NoteProgress keeps calls waiting through a rebuild of any size. The core is not locked.
func (b *Rebuilder) NoteProgress() {
	b.core.Locked(func() {
		if !b.hasFailed { // Doing the same again and again is none.
			b.lastProgress = time.Now()
		}
	})
}

func (b *Rebuilder) rebuild(f *tree.Folder) error {
	if err := b.core.CatchUp(f); err != nil {
		return err
	}
	r := b.newRun(f)
	recallPins, leaveEdited := func() error { return b.cfg.Space.RecallPins(f) }, func() error { return b.core.LeaveBodies(f, r.edited) }
	if err := inOrder(recallPins, b.core.Settle, r.learnNames, r.survey, leaveEdited, r.keepIgnored); err != nil {
		return err
	}
	b.core.Locked(func() { b.cfg.Index.Put(b.cfg.Tables.Doubt.In(f), tree.Present) })
	b.hashing.Lock()
	defer b.hashing.Unlock()
	repeatPurges := func() error { return b.cfg.Purger.Rebuilt(f) }
	if err := inOrder(r.findUndone, r.findUnusedBodies, r.adoptPlainFiles, r.adoptLooseBodies, r.recallHistory, r.doubtOwnCopies, r.settleInFlight, r.settleStrangers, repeatPurges, r.reportLostSaves); err != nil {
		return err
	}
	b.core.Rebuilt(f, r.needRepair)
	b.core.Locked(func() { b.ForgetPassed(f) })
	return nil
}

func (b *Rebuilder) finish() error {
	// What is left was in flight in folders that this device no longer has.
	if err := b.settleUnclaimed(b.unclaimedOf(nil), nil); err != nil {
		return err
	}
	if err := b.keepOrphans(); err != nil {
		return err
	}
	b.cfg.Space.Refill()
	// Tidying first lets go of the bodies that the journal still named.
	if err := b.cfg.Store.Tidy(); err != nil {
		return err
	}
	if _, err := b.cfg.Bodies.Sweep(); err != nil {
		return err
	}
	b.core.Locked(func() {
		if !slices.ContainsFunc(b.core.Folders(), b.isNeededBy) {
			b.endDoubt()
		}
	})
	return nil
}

func inOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}
