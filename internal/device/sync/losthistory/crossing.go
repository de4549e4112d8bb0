package losthistory

import (
	"cmp"
	"math"
	"slices"

	"vouch/internal/device/rules/resend"
	"vouch/internal/device/rules/safe"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A position in a lost history says nothing to the servers. So the device itself weighs its deletions
// and moves against the snapshot that takes it to the new history, and the servers weigh what follows.

// Crossing is a folder's step to a snapshot, which may be of another history than it has followed.
type Crossing struct {
	*Keeper
	Folder   *tree.Folder
	Diverged bool
	Lost     *wire.Lost
	// Parting is the first position that the histories cannot share, or zero if no fork says.
	Parting uint64

	first    *wire.SnapshotReply
	from, to uint64            // The position in each. from is zero if a snapshot was cut short.
	followed uint64            // How far the device followed the present one before an earlier restore.
	own      []*wire.Revision  // The snapshot's revisions that may undo this device's work.
	missed   map[uint64]bool   // What the servers have moved, unseen here.
	above    map[uint64]uint64 // The servers' directory for each entry whose revision is still to be taken.
	undoings resend.Undoings
	stranded map[uint64]wire.Hash // A block of each edit that no member has lent.
	unproven bool                 // Nothing says whether the histories are one,
	shared   uint64               // beyond this position.
}

// Cross judges a snapshot before any of it is applied. A position that has expired is lost if the servers say so, if the histories part before it, or after a
// restore by a release that recorded no forks. Otherwise eachPage is used to look for a contradiction. The core is not locked.
func (k *Keeper) Cross(f *tree.Folder, first *wire.SnapshotReply, eachPage func(func(*wire.SnapshotReply) error) error) (*Crossing, error) {
	c := &Crossing{Keeper: k, Folder: f, first: first, to: first.Cursor.GetSeq()}
	var cursor, known *wire.Cursor
	var restored bool
	k.core.Locked(func() {
		parting := func(forks []*wire.Fork) uint64 { return safe.Parting(forksOf(f.Forks), forksOf(forks)) }
		c.Parting, c.undoings = parting(first.Forks), resend.Missed(first.Undoings, k.cfg.Device, f.Cursor, parting)
		c.Lost, c.Diverged = resend.Lost(first.Undoings, f.Cursor, f.Forks), f.RolledBack
		cursor, known = f.Cursor, cmp.Or(f.Cursor, f.Taking)
		restored = k.grants[f].restored != k.Known(f) && !slices.Contains(k.grants[f].recoveries, k.Known(f))
		for range k.core.Children(f.Root()) {
			c.unproven = known == nil // A wipe by the sixth release left files, and no position.
			break
		}
	})
	if c.Diverged {
		return c, nil
	}
	history, remembered, err := k.compare(f, known, first.Cursor)
	c.unproven = c.unproven || history == safe.Unknown && !remembered && c.Parting == 0
	if err != nil || history != safe.Unknown || c.Parting == 0 && restored || c.Parting != 0 && c.Parting <= known.Seq {
		c.Diverged = history != safe.Same
		return c, err
	}
	return c, eachPage(func(page *wire.SnapshotReply) error {
		tree.InChunks(k.core, page.Revisions, func(revision *wire.Revision) {
			if k.isUnasked(f, revision) {
				return
			}
			newest := string(c.known(revision.File).GetId())
			if c.Diverged = c.Diverged || safe.Contradicts(positionOf(cursor), positionOfRevision(revision), newest); newest == string(revision.Id) {
				c.shared = max(c.shared, revision.Seq)
			}
		})
		return nil
	})
}

// isUnasked reports a revision of a file that the device had no cause to know, so that its not knowing says nothing.
func (k *Keeper) isUnasked(f *tree.Folder, r *wire.Revision) bool {
	return k.core.Peek(f.Key(r.File)).GetRemote() == nil && !k.cfg.Listing.IsListed(f.Key(r.Place.GetDirectory()))
}

// unknownRestore is the number of none, so that a folder's history is in doubt until it has been confirmed.
const unknownRestore = math.MaxInt64

// Begin runs in the transaction that drops the folder's cursor. It reports whether the servers
// have lost its log with no restore or recovery, which only devices can tell.
func (c *Crossing) Begin() (isRollback bool) {
	f := c.Folder
	if c.from, c.followed = f.Cursor.GetSeq(), c.followedBefore(f, c.first.Forks); c.Diverged && c.Parting != 0 {
		c.abandon(f)
	}
	if c.from != 0 || f.Rebuilding {
		c.partings[f] = min(cmp.Or(c.Parting, c.from+1), c.from+1)
	}
	// Each restore or recovery raises the number, so a lower one is from before the last of those.
	restored, known := c.grants[f].restored, c.Known(f)
	isRollback = c.Diverged && !f.RolledBack && (restored < known || restored == known && c.Parting == 0)
	for _, other := range c.core.Folders() {
		if isRollback && !other.Member { // That may be what took it.
			c.cfg.Index.Put(c.cfg.Tables.Restore.In(other), tree.EncodeCount(unknownRestore))
		}
	}
	return isRollback
}

// known returns the last revision that the device has of a file, or nil.
func (c *Crossing) known(file uint64) *wire.Revision {
	return c.core.Peek(c.Folder.Key(file)).GetRemote()
}

// movesDirectoryUnseen reports whether a snapshot's revision is newer than what is known of a directory, and has it elsewhere.
// A colleague's move that was seen here and has been sent again is not one.
func (c *Crossing) movesDirectoryUnseen(revision *wire.Revision) bool {
	if revision.Deleted || revision.Kind != wire.Kind_DIRECTORY {
		return false
	}
	known := c.known(revision.File)
	newer := revision.TimeNs > known.GetTimeNs() || c.Parting != 0 && revision.Seq >= c.Parting && revision.Seq > c.followed
	return known != nil && newer && !revision.Place.EqualVT(known.Place)
}

// findMissedMoves takes the files of c.own, in that order.
func (c *Crossing) findMissedMoves(files []*resend.File) {
	c.missed, c.above = map[uint64]bool{}, map[uint64]uint64{}
	for i, head := range c.own {
		if c.above[head.File] = head.Place.GetDirectory(); !files[i].LostWork() {
			c.missed[head.File] = c.movesDirectoryUnseen(head)
		} else {
			c.missed[head.File] = files[i].MovedThere() && !head.Place.EqualVT(c.known(head.File).GetPlace())
		}
	}
}

// Carried returns a queued op as the new history is to get it. A commit may be on its way with the old one, which stays as it is.
func (c *Crossing) Carried(op *wire.Op) *wire.Op {
	if op.Verb == wire.Op_DELETE && op.SavedAfter != 0 {
		op = op.CloneVT()
		op.First = cmp.Or(op.First, &wire.FirstCommit{History: HistoryOf(c.Folder), Seq: op.SavedAfter + 1, Unsent: true})
		op.SavedAfter, op.Crossed = c.SeenBy(op), true
	} else if c.Parting != 0 && op.SavedAfter >= c.Parting { // That position would date it after the restore.
		op = op.CloneVT()
		op.SavedAfter = c.Parting - 1
	}
	return op
}

// SeenBy returns how much of the new history a deletion counts as having seen. It has a position only if it was still queued.
func (c *Crossing) SeenBy(deletion *wire.Op) uint64 {
	const nothing = 1 // Zero would turn the rule off.
	missed := c.missed[deletion.File]
	for id, depth := deletion.Place.GetDirectory(), 0; id > wire.RootDirectory && depth <= wire.MaxDepth; depth++ {
		missed = missed || c.missed[id]
		if above, is := c.above[id]; is {
			id = above
		} else {
			id = c.known(id).GetPlace().GetDirectory()
		}
	}
	switch had := deletion.SavedAfter; {
	case missed && deletion.First != nil && c.Parting != 0: // It came after all that the histories share up to its own place.
		return max(min(c.Parting, deletion.First.Seq)-1, nothing)
	case missed:
		return nothing
	case had != 0 && (c.from == 0 || had < c.from): // The device may have learnt of a move since.
		return max(min(had, c.to), nothing)
	}
	return max(c.to, nothing)
}

// beneathOwnMoves picks those of a snapshot's deletions that a move of this device's may have carried. own are the revisions that may undo its work.
func (c *Crossing) beneathOwnMoves(deletions, own []*wire.Revision) (picked []*wire.Revision) {
	f, moved := c.Folder, map[uint64]bool{}
	tree.InChunks(c.core, own, func(head *wire.Revision) {
		if known := c.known(head.File); head.Kind == wire.Kind_DIRECTORY && known != nil {
			moved[head.File] = (head.Deleted || !head.Place.EqualVT(known.Place)) && c.WorkOn(f.Key(head.File)).Took(known.Place)
		}
	})
	tree.InChunks(c.core, deletions, func(deletion *wire.Revision) {
		for above := c.core.Get(f.Key(deletion.File)); above.Entry != nil; {
			if above = tree.Parent(c.core, above); above.Entry != nil && (moved[above.ID] || c.core.IsMoving(above.Key)) {
				picked = append(picked, deletion)
				return
			}
		}
	})
	return picked
}
