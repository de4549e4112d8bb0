package unsentlog

import (
	"log/slog"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/index"
	"vouch/internal/device/tree"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// waitingAfter is how long an op is taken to be on its way, so that a connected device rarely writes the list.
const waitingAfter = time.Second

// Core is what a Keeper needs of the device.
type Core interface {
	tree.Host
	// InDoubt reports an index that is being rebuilt.
	InDoubt() bool
	// CountOps counts those that are queued up to a position.
	CountOps(f *tree.Folder, upTo uint64) int
	// IsHeldUp reports an op that waits for an earlier change to become one.
	IsHeldUp(tree.Op) bool
	// IsOnItsWay reports an op that was queued within some time, while the device is sending.
	IsOnItsWay(o tree.Op, within time.Duration) bool
}

// Keeper keeps the list and the notes in step with a device's unsent work. It is a part of the core, as package tree describes.
type Keeper struct {
	Core   Core
	Disk   disk.FS
	Index  *index.Index
	Noted  tree.Table
	Clock  clock.Clock
	Logger *slog.Logger

	listedUpTo map[*tree.Folder]uint64 // By position. Nil until an earlier run's list has been removed.
	lines      int

	notes    *Unsent // Nil if there is nowhere to keep them.
	lastNote uint64
	fresh    []*Note // Of the current transaction.
}

// List brings the list up to date. If the disk refuses, the next call tries again. Calls do not overlap, and the core is not locked.
func (k *Keeper) List() {
	var noted uint64
	if k.Core.Locked(func() { noted = k.lastNote }); k.notes != nil && k.Index.Flush() {
		k.notes.Write(noted) // So `vouch wait` never returns ahead of the transaction that made one.
	}
	var spent bool
	if k.Core.Locked(func() { spent = !k.Core.InDoubt() && (k.listedUpTo == nil || k.isMostlySent()) }); spent {
		if Clear(k.Disk) != nil {
			return
		}
		k.listedUpTo, k.lines = map[*tree.Folder]uint64{}, 0
	} else if k.listedUpTo == nil { // A rebuild has yet to read it.
		k.listedUpTo, k.lines = map[*tree.Folder]uint64{}, 1
	}
	for _, f := range tree.AllFolders(k.Core) {
		lines, last := k.describe(f, k.listedUpTo[f])
		if Append(k.Disk, lines) == nil {
			k.listedUpTo[f], k.lines = last, k.lines+len(lines)
		}
	}
}

func (k *Keeper) isMostlySent() bool {
	left := 0
	for f, last := range k.listedUpTo {
		left += k.Core.CountOps(f, last)
	}
	return k.lines > 4*left
}

// describe returns the lines for the overdue ops after a position, and the last one's position.
func (k *Keeper) describe(f *tree.Folder, after uint64) (lines []Op, last uint64) {
	var ops []tree.Op
	k.Core.Locked(func() {
		for o := range k.Core.Queue(f, after) {
			if k.Core.IsHeldUp(o) || k.Core.IsOnItsWay(o, waitingAfter) {
				break
			}
			// A new file's bytes speak for themselves.
			if after = o.Position; o.Op.Verb != wire.Op_CREATE || o.Op.Content.GetSize() == 0 {
				ops = append(ops, o)
			}
		}
	})
	tree.InChunks(k.Core, ops, func(o tree.Op) {
		saved := entry.KeyOf(o.Op.Content)
		line := Op{
			Folder: f.Id, ID: o.Op.Id, Verb: o.Op.Verb, Kind: o.Op.Kind, Path: []byte(k.Core.PathWithin(f, o.Op.Place)),
			Of: o.Entry, In: o.Op.Place.GetDirectory(), Size: saved.Size, Hashes: saved.Hashes[:], Target: o.Op.Content.GetLinkTarget(),
		}
		if o.From != nil {
			line.From = []byte(k.Core.PathWithin(f, o.From))
		}
		lines = append(lines, line)
	})
	return lines, after
}
