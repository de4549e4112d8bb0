// Package rounds makes a device's changes durable, in an order that a power cut cannot harm:
//
//  1. Sync new versions, and the index that names them.
//  2. Apply them to their bodies. Only now do their entries let go of earlier saves.
//  3. Link them under files/.
//  4. Sync the index again, then free what it no longer names.
//
// It is a part of the core, as package tree describes. Methods need the core locked unless they say otherwise.
package rounds

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/store/anchor"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/flagfile"
	"vouch/internal/device/store/index"
	"vouch/internal/device/store/verdict"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/bodies"
	"vouch/internal/device/upkeep/mirror"
	"vouch/internal/device/upkeep/setaside"
	"vouch/internal/device/upkeep/unsentlog"
	"vouch/internal/disk"
)

const (
	// Delay gathers changes, so that they share their fsyncs and none is on a save's path.
	// It grows while saves keep coming, since each round's fsyncs slow them down.
	Delay    = 50 * time.Millisecond
	maxDelay = 800 * time.Millisecond
	// A large file's sync would take the disk from whoever is waiting for it.
	maxWriteOutWait = time.Second
	// Tidying syncs the whole disk, so it waits for a lull, within limits.
	tidyDelay    = 2 * time.Second
	maxTidyDelay = 10 * time.Second
	// A start after a crash takes about 20 µs for each version that was not tidied away.
	maxSpent = 8192
	// Downloads wait while so many versions, of some kilobytes each, wait for a round.
	maxBacklog, backlogPatience = 8192, 10 * time.Second
)

// Core is what Rounds needs of the device.
type Core interface {
	tree.Host
	Connected() bool
	InDoubt() bool
	HasDamage() bool
	// SavesAhead reports whether an earlier save may yet give the servers the block that a version stands on.
	SavesAhead(*Tracked) bool

	// EditSaves changes those of an entry's saves that are a version.
	EditSaves(k tree.Key, version uint64, edit func(*entry.Stored))
	// SendHashed has the ops of a version sent, now that it has its hashes.
	SendHashed(*Tracked)
	// NoteLacking takes a file whose bytes went with the store.
	NoteLacking(tree.Key)
	NoteIncident(path string, judged verdict.Verdict)
	WantRetry()
	WantUploads()
	// FreeMaps returns the memory that a burst has left.
	FreeMaps()
	// Unlocked ends the transaction, runs work, and begins another.
	Unlocked(work func())

	// The core is not locked for these.

	SyncIndex() error
	Scrub() error
}

// Config is what Rounds is made of.
type Config struct {
	Core    Core
	Disk    disk.FS
	Index   *index.Index
	Store   *content.Store
	Anchor  *anchor.Anchor
	Bodies  *bodies.Count
	Errands *setaside.List
	Mirror  *mirror.Mirror
	Waiting *unsentlog.Keeper
	Wanted  outbox.Signal // Raised when a round is.
	Logger  *slog.Logger
}

// Rounds is a device's versions that are not yet done with, and the state of its disk.
type Rounds struct {
	cfg  Config
	core Core

	tracked    map[uint64]*Tracked
	unapplied  []*Tracked
	backlog    atomic.Int64          // Those, and the ones that a round is applying. A round that fails forgets them.
	readAt     time.Time             // When a reader last waited for a sync.
	overdue    [calls]int            // Syncs that their calls have stopped waiting for.
	spent      map[*Tracked]struct{} // Perhaps no longer needed.
	failure    error
	hasApplied bool // The last round had versions.
	// wellWritten exists while rounds succeed. Removing it works on a full disk too.
	wellWritten flagfile.Marker
	running     clock.Mutex       // One round at a time. Taken before the core's lock.
	reached     []index.Testimony // Guarded by that.
	namedAt     atomic.Uint64     // The index's position with all that a directory's sync stands for.
	hasher
	relinker
}

// New returns Rounds with nothing tracked.
func New(cfg Config) *Rounds {
	return &Rounds{cfg: cfg, core: cfg.Core, tracked: map[uint64]*Tracked{}, spent: map[*Tracked]struct{}{}}
}

// Err is why the last round failed.
func (r *Rounds) Err() error { return r.failure }

// Loop runs rounds as they are wanted, until the core closes. The core is not locked.
func (r *Rounds) Loop() {
	var tidyAt, tidyBy time.Time // Zero while there is nothing to tidy.
	for delay := Delay; r.await(delay, tidyAt); {
		var unapplied []*Tracked
		tidying := !tidyAt.IsZero() && !time.Now().Before(tidyAt)
		r.core.Locked(func() { unapplied, tidying = slices.Clone(r.unapplied), tidying || len(r.spent) >= maxSpent })
		busy, deadline := len(unapplied) > 0, time.Now().Add(maxWriteOutWait)
		for _, t := range unapplied {
			t.Version.AwaitWriteOut(deadline)
		}
		if delay = min(2*delay, maxDelay); !busy {
			delay = Delay
		}
		err := r.Run(tidying)
		if err != nil {
			r.cfg.Logger.Warn("cannot write to the device's disk", "error", err)
			clock.Sleep(r.core.Context(), time.Second)
			r.cfg.Wanted.Raise()
		}
		switch now := time.Now(); {
		case tidying && err == nil:
			tidyAt = time.Time{}
		case tidying || tidyAt.IsZero():
			tidyAt, tidyBy = now.Add(tidyDelay), now.Add(maxTidyDelay)
		case busy:
			tidyAt = now.Add(min(tidyDelay, tidyBy.Sub(now)))
		}
	}
}

// AwaitRoom holds a download back while rounds lag, so that memory does not grow with arrivals. The core is not locked.
func (r *Rounds) AwaitRoom(ctx context.Context) {
	for began := time.Now(); r.backlog.Load() > maxBacklog && time.Since(began) < backlogPatience && clock.Sleep(ctx, Delay); {
	}
}

// await waits until delay after a change, or until tidyAt. It reports false if the core closes first.
func (r *Rounds) await(delay time.Duration, tidyAt time.Time) bool {
	var tidy <-chan time.Time
	ctx := r.core.Context()
	if left := time.Until(tidyAt); left > 0 {
		tidy = time.After(left)
	} else if !tidyAt.IsZero() {
		return ctx.Err() == nil
	}
	select {
	case <-r.cfg.Wanted:
		return clock.Sleep(ctx, delay)
	case <-tidy:
		return true
	case <-ctx.Done():
		return false
	}
}

// Run runs one round. Step 4 syncs the whole disk, so it runs only if tidying. The core is not locked.
func (r *Rounds) Run(tidying bool) error {
	r.running.Lock()
	defer r.running.Unlock()
	if err := r.finishRelinking(); err != nil {
		return err
	}
	r.cfg.Mirror.Glance()
	err := r.apply()
	r.cfg.Waiting.List()
	var garbage []uint64
	var doubtful bool
	// What is garbage now has lost its links by the end of step 3.
	r.core.Locked(func() {
		if doubtful = r.core.InDoubt(); tidying && !doubtful {
			garbage = r.cfg.Bodies.Garbage()
		}
	})
	if !r.cfg.Mirror.Update(r.core.Context()) { // A link that outlived its body would look like a stray.
		garbage = slices.DeleteFunc(garbage, func(body uint64) bool {
			linked, err := r.cfg.Store.IsLinked(content.Path(content.ID(body)))
			return linked || err != nil
		})
	}
	if tidying {
		if err = errors.Join(err, r.tidy(garbage)); errors.Is(err, syscall.ENOSPC) {
			r.freeInHaste(garbage)
		} else if err == nil {
			r.endLacking()
		}
	}
	var wasWell bool
	r.core.Locked(func() {
		if r.backlog.Store(0); err == nil {
			r.backlog.Store(int64(len(r.unapplied)))
		}
		wasWell = r.failure == nil
		r.wellWritten.Set(err == nil && !doubtful && !r.core.InDoubt() && !r.cfg.Mirror.Failing())
		if err != nil || tidying {
			r.failure = err
		}
	})
	if err != nil && wasWell { // A full disk can still sync the marker's removal, and all that was written before it filled.
		_, _ = r.cfg.Store.SyncAll(), r.cfg.Disk.SyncDir(".")
	}
	return err
}
