package folder

import (
	"slices"
	"time"

	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// A lock that has followed its file comes back if its holder soon fills a name that it left. Each such name has a row for as long as the lock lists it.

func (v view) trailKey(p *wire.Place) kv.Key {
	return v.table(trailTag).Number(p.Directory).Raw(p.Name)
}

func (w *writer) isRecent(move *wire.LockMove) bool {
	return time.Duration(w.savedNs-move.TimeNs) < saveGap
}

// lockThatLeft returns nil unless it is this device's.
func (w *writer) lockThatLeft(place *wire.Place) *wire.Lock {
	if move := kv.Load[wire.LockMove](w, w.trailKey(place)); move != nil && w.isRecent(move) {
		if lock := w.lockAt(move.To); lock.GetId() == move.Id && lock.Device == w.device {
			return lock
		}
	}
	return nil
}

// trailAfter returns a lock's once it has come to a place. A long one loses its middle, since the first name is the one that was locked.
func (w *writer) trailAfter(lock *wire.Lock, to *wire.Place) []*wire.LockMove {
	trail := slices.DeleteFunc(slices.Clone(lock.Trail), func(move *wire.LockMove) bool { return !w.isRecent(move) })
	if back := slices.IndexFunc(trail, func(move *wire.LockMove) bool { return move.From.EqualVT(to) }); back >= 0 {
		return trail[:back]
	} else if w.format < formats.LockTrails || lock.Place.EqualVT(to) {
		return trail
	} else if len(trail) == rememberedMoves {
		trail = slices.Delete(trail, 1, 2)
	}
	return append(trail, &wire.LockMove{From: lock.Place, TimeNs: w.savedNs})
}

func (w *writer) putTrail(lock *wire.Lock) {
	for _, move := range lock.Trail {
		kv.Save(w.tx, w.trailKey(move.From), &wire.LockMove{Id: lock.Id, To: lock.Place, TimeNs: move.TimeNs})
	}
}

func (w *writer) dropTrail(lock *wire.Lock) {
	for _, move := range lock.Trail {
		if kv.Load[wire.LockMove](w, w.trailKey(move.From)).GetId() == lock.Id {
			w.tx.Delete(w.trailKey(move.From))
		}
	}
}
