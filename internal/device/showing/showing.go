// Package showing says when sync may change what programs see, and when they may be answered: never with what a restart could take back, or with names that are not known yet.
//
// It is a part of the core, as package tree describes.
package showing

import (
	"errors"
	"fmt"
	"maps"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"vouch/internal/device/backlog"
	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/device/index"
	"vouch/internal/device/mirror"
	"vouch/internal/device/rebuild"
	"vouch/internal/device/rounds"
	"vouch/internal/device/tree"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// Core is what this part needs of the device.
type Core interface {
	tree.Host
	Connected() bool
	IsClosed() bool
	InDoubt() bool
	LastPosition() uint64
	// Unlocked ends the transaction, runs work, and begins another.
	Unlocked(work func())
	// AwaitChange does so until the next change, or for at most some time.
	AwaitChange(time.Duration)
	// ExpectBacklog warns the kernel of all that is behind, until done. The core is not locked.
	ExpectBacklog() (done func())
}

// Config is what it is made of.
type Config struct {
	Core      Core
	Disk      disk.FS
	Index     *index.Index
	Store     *content.Store
	Rounds    *rounds.Rounds
	Mirror    *mirror.Mirror
	Rebuilder *rebuild.Rebuilder
	Backlog   *backlog.Backlog
	Table     tree.Table // Has a row once the servers have listed the folders to this index.
}

// Gate stands between the two. Its methods need the core locked, unless they say otherwise.
type Gate struct {
	Config
	Opened   time.Time // When the client had recovered.
	Welcomed bool      // The servers have listed this device's folders since then.

	lastWelcome time.Time

	round      uint64                         // Counts the syncs of the index that have begun.
	changedIn  map[tree.Spot]uint64           // The round in which sync changed a place, until a later one has made that durable. The nil folder is their list.
	DurableOps uint64                         // The last position in the queue that a round has synced.
	halted     bool                           // The last round failed, or left the index no room to spare.
	refusal    atomic.Uintptr                 // The errno of the last round, if it could not sync the index.
	overdue    struct{ ofFiles, ofNames int } // The syncs that their calls have stopped waiting for.
	distrusted bool                           // The next start would rebuild the index anyway.

	// While these are above zero, revisions show in another order than the log's.
	snapshots    map[*tree.Folder]int
	refollowings int
}

// New starts no work.
func New(cfg Config) *Gate {
	return &Gate{Config: cfg, changedIn: map[tree.Spot]uint64{}, snapshots: map[*tree.Folder]int{}}
}

// Write, then show: a restart must show nothing older than was shown before it. So a change by sync is in the
// index's file before a lookup answers with it, and an op before it is sent. While the disk refuses, both wait.

var errUnrecorded = fmt.Errorf("it has changed, and the disk cannot record that: %w", syscall.EIO)

// Recall runs during recovery.
func (g *Gate) Recall(distrusted bool) {
	surely := g.Rounds.Recall()
	g.distrusted = distrusted
	for _, f := range g.Core.Folders() {
		if !surely && !g.Core.InDoubt() { // The index may lack the marks of what was done under files/.
			g.Mirror.MarkAll(f)
		}
	}
}

// TakesArrivals reports whether sync may change what a folder shows.
func (g *Gate) TakesArrivals(f *tree.Folder) bool {
	return !g.halted || g.distrusted || g.NamesUnknown(f)
}

// NoteSynced hears that sync has changed what is at a place, which may be nil.
func (g *Gate) NoteSynced(f *tree.Folder, place *wire.Place) {
	if place != nil {
		g.changedIn[tree.SpotOf(f, place)], g.changedIn[tree.ListingOf(f, place.Directory)] = g.round, g.round
	}
}

// checkRecorded fails if sync changed a spot just as the disk stopped recording.
func (g *Gate) checkRecorded(s tree.Spot) error {
	if _, changed := g.changedIn[s]; changed && !g.distrusted && !g.Index.Flush() {
		return errUnrecorded
	}
	return nil
}

func (g *Gate) beginSync() (round uint64) {
	g.round++
	return g.round
}

func (g *Gate) noteDurable(round uint64) {
	maps.DeleteFunc(g.changedIn, func(_ tree.Spot, changed uint64) bool { return changed < round })
}

// SyncIndex begins each round. The core is not locked.
func (g *Gate) SyncIndex() error {
	var round, ops uint64
	var wasHalted bool
	g.Core.Locked(func() { round, ops, wasHalted = g.beginSync(), g.Core.LastPosition(), g.halted })
	err := g.Index.Sync()
	g.refusal.Store(uintptr(errnoOf(err)))
	halted, shownUnsynced := err != nil || !g.Index.Reserve(), false
	if wasHalted && !halted {
		done := g.Core.ExpectBacklog()
		defer g.Core.Locked(func() {
			g.Core.Spawn(func() { _ = g.Core.Until(g.Core.Context(), func() bool { return g.refollowings == 0 }); done() })
		})
	}
	g.Core.Locked(func() {
		if err == nil {
			g.noteDurable(round)
			tree.Renew(&g.changedIn)
			g.DurableOps, g.distrusted = ops, false
		}
		g.setHalted(halted)
		shownUnsynced = len(g.changedIn) > 0 && !g.distrusted
	})
	g.Rounds.Testify(err == nil, shownUnsynced)
	return err
}

func errnoOf(err error) syscall.Errno {
	switch {
	case err == nil:
		return 0
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return syscall.ENOSPC
	case errors.Is(err, syscall.EMFILE), errors.Is(err, syscall.ENFILE):
		return 0 // That passes, and the disk is well.
	}
	return syscall.EIO
}

// Refusal returns the error for a change that only the index would hold, while that
// cannot be written, or zero. A full disk still takes deletions, which are what ends that. The core is not locked.
func (g *Gate) Refusal(deletes bool) syscall.Errno {
	if errno := syscall.Errno(g.refusal.Load()); errno == 0 || errno == syscall.ENOSPC && deletes {
		return 0
	}
	return errnoOf(g.Index.Sync()) // The next round may be a second away, and the disk well again.
}

// setHalted says whether arrivals must wait for the disk.
func (g *Gate) setHalted(halted bool) {
	if g.halted != halted {
		g.Core.Review(g.FollowAgain())
	}
	if g.halted = halted; halted {
		g.Core.WantUpkeep()
	}
}

// KeepsOnDemand reports whether a copy whose bytes a crash took stays on show without them. It is a
// revision that a full or failing disk may have held unsynced for long, and not just for a last second.
func (g *Gate) KeepsOnDemand(e tree.File, gone *entry.Stored) bool {
	isRevision := gone.CtimeNs == 0 || entry.SameContent(gone.Content, e.Remote.GetContent())
	return gone == e.Saved && isRevision && e.Draft == nil && e.Unsent == nil && e.Link == 0 && !g.Rounds.IsWell() && !g.Core.InDoubt()
}

// RemoveOldMarkers removes the markers that only format 3 had, and their rows in the index.
func (g *Gate) RemoveOldMarkers() {
	items, _ := g.Disk.List(".")
	for _, item := range items {
		if strings.HasPrefix(item.Name, "shown.") || item.Name == "files.complete" {
			_ = g.Disk.Remove(item.Name)
		}
	}
	tree.DeleteAll(g.Index, []byte{'F'})
	tree.DeleteAll(g.Index, []byte{'W'})
}

// IsHalted reports that the last round failed, or left the index no room to spare.
func (g *Gate) IsHalted() bool { return g.halted }

// KeepsArrivalsBack reports whether that matters.
func (g *Gate) KeepsArrivalsBack() bool { return g.halted && !g.distrusted }

// Record has the index's file take the last transaction, or else halts.
func (g *Gate) Record() error {
	if g.distrusted || g.Index.Flush() {
		return nil
	}
	g.setHalted(true)
	return errUnrecorded
}
