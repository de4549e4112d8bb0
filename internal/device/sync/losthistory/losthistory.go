// Package losthistory carries a device from a history that the servers have lost to their present one.
//
// It records the device's acknowledged work, finds what a snapshot would undo of that, and plans its sending again.
// It is a part of the core, as package tree describes. Packages safe and resend have the rules that it applies.
// Methods need the core locked unless they say otherwise.
package losthistory

import (
	"context"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/resend"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/index"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Core is what a Keeper needs of the device.
type Core interface {
	tree.Host
	Connected() bool
	// NamesUnknown reports a folder that has not caught up since the index was lost.
	NamesUnknown(*tree.Folder) bool
	// Claimant returns the file that the servers give a place to, if it does not have that here yet, or zero.
	Claimant(*tree.Folder, *wire.Place) uint64
	// IsMoving reports whether an entry has a move that comes after all that is known of the log.
	IsMoving(tree.Key) bool
	// IsHeld reports a folder whose ops are kept back.
	IsHeld(*tree.Folder) bool
	// OpenCopy opens one of an entry's saves, and reports whether nothing else uses its body.
	OpenCopy(tree.Key, *entry.Stored) (_ *content.Version, isAlone bool, _ error)

	SetHeld(*tree.Folder, bool)
	// GiveUpBody leaves an entry without the bytes that quarantine now has, so that no revision is applied over them.
	GiveUpBody(k tree.Key, body uint64)
	// QuarantineLater keeps one of an entry's saves on the disk until an errand has put it there.
	QuarantineLater(k tree.Key, saved *entry.Stored, reason string) error
	// Replace puts a revision in the remote tree, in the stead of content that the servers have lost.
	Replace(*tree.Folder, *wire.Revision)
	// SendFirst puts a plan ahead of the queue. worked are the files that it was made for.
	SendFirst(across *Crossing, plan resend.Plan, worked []*resend.File)
	// Carry brings a file back if a queued move of a directory carries it.
	Carry(k tree.Key, deletion *wire.FirstCommit)
	// NoteLogged hears that a move came before all that is about to be learnt.
	NoteLogged(tree.Op)
	// Withdraw takes a deletion out of the queue.
	Withdraw(tree.Op)
	// Follow has an op, and its entry, follow a revision.
	Follow(tree.Op, *wire.Revision)

	// QueueNow makes ops of the changes that are still settling. The core is not locked.
	QueueNow()
}

// Remote is the part of the servers that a Keeper asks.
type Remote interface {
	Block(context.Context, *wire.GetBlockRequest) (*wire.Block, error)
	Heads(context.Context, *wire.HeadsRequest) (*wire.HeadsReply, error)
	History(context.Context, *wire.HistoryRequest) (*wire.HistoryReply, error)
	Recommit(ctx context.Context, folder uint64, ops []*wire.Op) ([]*wire.Outcome, error)
}

// Listing tells what a device knows of a folder whose names come on demand.
type Listing interface {
	// IsQuiet reports a file that is being taken from a directory's listing.
	IsQuiet(tree.Key) bool
	// IsListed reports a directory whose every name is known.
	IsListed(directory tree.Key) bool
}

// Tables are a Keeper's in the index.
type Tables struct{ Work, Abandoned, Gap, Restore tree.Table }

// Config is what a Keeper is made of.
type Config struct {
	Core       Core
	Remote     Remote
	Index      *index.Index
	Tables     Tables
	Store      *content.Store
	Device     string
	EnrolledNs int64 // When it took its name, by the servers' clock.
	Clock      clock.Clock
	Contact    func() int64 // When the device was last connected, by the servers' clock.
	Listing    Listing
	Progress   func() // Hears, with the core unlocked, that a snapshot is getting on.
}

// Keeper is what a device knows of the histories of its folders.
type Keeper struct {
	cfg    Config
	core   Core
	grants map[*tree.Folder]grant
	// partings holds, for the last crossing, the first position in the new history that the device cannot have followed.
	partings    map[*tree.Folder]uint64
	sendingLate map[*tree.Folder]bool
}

// grant is what the last welcome said of restores.
type grant struct {
	restored   uint64
	recoveries []uint64
}

const retryDelay = time.Second

// New returns a Keeper of what an index says.
func New(cfg Config) *Keeper {
	return &Keeper{cfg: cfg, core: cfg.Core, grants: map[*tree.Folder]grant{}, partings: map[*tree.Folder]uint64{}, sendingLate: map[*tree.Folder]bool{}}
}

// Known returns the number of the last restore that a folder has caught up with.
func (k *Keeper) Known(f *tree.Folder) uint64 {
	return tree.DecodeCount(k.cfg.Index.Get(k.cfg.Tables.Restore.In(f)))
}

// Welcome keeps a folder's ops back once the servers say that they were restored, until it is known what they lost.
// An op that left before then would take a lost parent for a race.
func (k *Keeper) Welcome(f *tree.Folder, restored uint64, recoveries []uint64) {
	k.sendLate(f)
	if k.grants[f] = (grant{restored, recoveries}); restored == k.Known(f) {
		k.core.SetHeld(f, f.RolledBack)
		return
	}
	k.core.SetHeld(f, true)
	k.core.Spawn(func() {
		for asks := true; asks; asks = asks && clock.Sleep(k.core.Context(), retryDelay) {
			err := k.Confirm(f)
			k.core.Locked(func() {
				if err == nil && k.grants[f].restored == restored && !f.RolledBack {
					k.Confirmed(f)
				}
				asks = k.core.IsHeld(f) && f.Member && f.Cursor != nil && k.core.Connected() // A snapshot answers by itself.
			})
		}
	})
}

// Confirmed runs when a folder is known to follow the servers' present history.
func (k *Keeper) Confirmed(f *tree.Folder) {
	if k.core.IsHeld(f) {
		k.core.SetHeld(f, false)
		k.cfg.Index.Put(k.cfg.Tables.Restore.In(f), tree.EncodeCount(k.grants[f].restored))
	}
}

// IsOfPresentHistory reports whether the welcomes of other folders show no restore since a lost one's last.
func (k *Keeper) IsOfPresentHistory(lost *tree.Folder) bool {
	for f, g := range k.grants {
		if f.Member {
			return g.restored == k.Known(lost) && !lost.RolledBack
		}
	}
	return false
}
