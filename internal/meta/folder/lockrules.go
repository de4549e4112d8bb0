package folder

import (
	"slices"
	"time"

	"vouch/internal/meta/formats"
	"vouch/internal/wire"
)

// No other device adds a revision to a file whose name is locked, takes that name, or moves a
// directory above it. Its content becomes a conflict copy, and its other changes are dropped.
// The count of locks is in the folder's state, so a folder without any makes no lookup.

const (
	// saveGap is how long after moving a locked file its holder can fill the name again and have that count as a save.
	saveGap         = time.Minute
	rememberedMoves = 16
)

func (w *writer) hasLocks() bool { return w.folder.Locks.GetSummary().GetCount() > 0 }

// foreignLock returns the lock that another device has on a name, or nil.
func (w *writer) foreignLock(place *wire.Place) *wire.Lock {
	if w.hasLocks() {
		if lock := w.lockAt(place); lock != nil && lock.Device != w.device {
			return lock
		}
	}
	return nil
}

// barrier returns the lock that keeps this device from changing a living file, or from moving or deleting a directory.
func (w *writer) barrier(op *wire.Op, s subject) *wire.Lock {
	switch {
	case !w.hasLocks() || !s.alive():
		return nil
	case !isDirectory(s.head):
		return w.foreignLock(s.head.Place)
	case op.Verb != wire.Op_MOVE && op.Verb != wire.Op_DELETE:
		return nil
	case w.locksDirectory(s.head) != nil:
		return w.locksDirectory(s.head)
	case w.aboveLocks == nil: // This device can move none of these, so they stand for the whole commit.
		w.aboveLocks = w.directoriesAbove(w.locksAgainst(w.device))
	}
	return w.aboveLocks[s.file]
}

// locksDirectory returns another device's lock on a directory's own name, which leaves what is in it free.
func (w *writer) locksDirectory(r *wire.Revision) *wire.Lock {
	if w.format < formats.NameLocks || !isDirectory(r) {
		return nil
	}
	return w.foreignLock(r.Place)
}

func (v view) locksAgainst(device string) []*wire.Lock {
	return slices.DeleteFunc(loadAll[wire.Lock](v, v.table(lockTag)), func(lock *wire.Lock) bool { return lock.Device == device })
}

// directoriesAbove maps each directory that has one of the locks beneath it to such a lock.
func (v view) directoriesAbove(locks []*wire.Lock) map[uint64]*wire.Lock {
	above := map[uint64]*wire.Lock{}
	for _, lock := range locks {
		for directory := lock.Place.Directory; directory != wire.RootDirectory && above[directory] == nil; {
			above[directory] = lock
			_, node := v.node(directory)
			directory = node.Directory
		}
	}
	return above
}

// turnAway answers an op that has met a barrier.
func (w *writer) turnAway(op *wire.Op, s subject, lock *wire.Lock) *wire.Memo {
	if memo := w.warnHolder(op, s); memo != nil {
		return memo
	}
	switch {
	case op.Verb != wire.Op_CREATE && op.Verb != wire.Op_WRITE:
		return w.unchanged(s, wire.Outcome_DROPPED, lockedBy(lock, s.head))
	case holds(s.head, op):
		return w.merged(s.head)
	}
	memo := w.conflictCopy(op, w.unusedFile(op), s.head)
	memo.Reason = lockedBy(lock, s.head)
	return memo
}

func lockedBy(lock *wire.Lock, r *wire.Revision) string {
	if isDirectory(r) && !lock.Place.EqualVT(r.Place) {
		return "a file in it" + wire.LockedBy + wire.Author(lock.User, lock.Device)
	}
	return "it" + wire.LockedBy + wire.Author(lock.User, lock.Device)
}

// rival returns what has a name, or nil if this device may take it. A lock keeps a name whose file is deleted.
func (w *writer) rival(place *wire.Place) *wire.Revision {
	if occupant := w.occupant(place); occupant != 0 {
		return w.head(occupant)
	}
	if lock := w.foreignLock(place); lock != nil {
		return &wire.Revision{File: lock.File, Place: place, Deleted: true}
	}
	return nil
}

// carryLocks follows a revision that takes a name or leaves one. Only a lock's holder can have made it.
func (w *writer) carryLocks(previous, next *wire.Revision) {
	switch {
	case !w.hasLocks():
	case isDirectory(next) && next.Deleted:
		for _, lock := range loadAll[wire.Lock](w, w.locksKey(next.File)) {
			w.endLock(lock)
		}
	case !next.Deleted && (!isDirectory(next) || w.format >= formats.NameLocks):
		if lock := w.lockFor(previous, next); lock != nil {
			w.endLock(lock)
			w.putLock(&wire.Lock{Id: lock.Id, Device: lock.Device, User: lock.User, Place: next.Place, File: next.File, Automatic: lock.Automatic, TimeNs: lock.TimeNs, Trail: w.trailAfter(lock, next.Place)})
		}
	}
}

// lockFor returns the lock that a file has once it comes to a name: the name's own, the one that
// has just left the name with a file that was moved out of the way, or the one that the file brings.
func (w *writer) lockFor(previous, next *wire.Revision) *wire.Lock {
	var brought *wire.Lock
	if previous != nil && !previous.Deleted {
		brought = w.lockAt(previous.Place)
	}
	if lock := w.lockAt(next.Place); lock != nil {
		return lock
	}
	if w.format >= formats.LockTrails {
		if brought != nil {
			return brought
		}
		return w.lockThatLeft(next.Place)
	}
	moves, madeNs := &w.folder.Locks.Moves, w.timeNs
	if w.format >= formats.LockReleases { // Changes that were made offline, far apart, are committed together.
		madeNs = w.savedNs
	}
	if brought != nil {
		move := &wire.LockMove{Id: brought.Id, From: previous.Place, To: next.Place, TimeNs: madeNs}
		*moves = append((*moves)[max(0, len(*moves)+1-rememberedMoves):], move)
		return brought
	}
	for _, move := range slices.Backward(*moves) {
		if move.From.EqualVT(next.Place) && time.Duration(madeNs-move.TimeNs) < saveGap {
			if lock := w.lockAt(move.To); lock.GetId() == move.Id && lock.Device == w.device {
				return lock
			}
		}
	}
	return nil
}

// spareLocked has a rewind leave what the device that commits it could not change.
func (t target) spareLocked(asker string) {
	locks := t.locksAgainst(asker)
	if len(locks) == 0 {
		return
	}
	above, at := t.directoriesAbove(locks), map[placeName]*wire.Lock{}
	for _, lock := range locks {
		at[nameOf(lock.Place)] = lock
	}
	for _, c := range t.changes {
		var lock *wire.Lock
		moves := !wanted(c) || c.moves()
		switch {
		case c.has(aDirectory) && moves && above[c.file] != nil:
			lock = above[c.file]
		case !c.has(isDeleted) && at[c.at] != nil:
			lock = at[c.at]
		case wanted(c):
			lock = at[c.to]
		}
		switch tainted := !wanted(c) || c.has(isDeleted|newContent); {
		case lock == nil:
		case c.has(isDeleted):
			c.to = c.at
			c.set(isWanted, false)
			c.set(isTainted, tainted)
			c.leave("its name is locked by " + wire.Author(lock.User, lock.Device))
		case moves || c.has(newContent|newAttributes):
			c.keep()
			c.set(isTainted, tainted)
			c.leave(lockedBy(lock, t.revisionAt(c.seq)))
		}
	}
}
