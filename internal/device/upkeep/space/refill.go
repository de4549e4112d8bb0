package space

import (
	"math"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// starved reports whether some file that should be whole was left on demand for lack of room.
func (s *Keeper) starved() bool { return s.index.Get(s.tables.Starved.Key()) != nil }

// NoteStarved hears of such a file. That outlasts a restart.
func (s *Keeper) NoteStarved() {
	if s.starvations++; !s.starved() {
		s.index.Put(s.tables.Starved.Key(), tree.Present)
		s.rebalance.Raise()
	}
}

// Reconsider is NoteStarved for a file that may fit where those before it did not.
func (s *Keeper) Reconsider() {
	s.NoteStarved()
	s.tooLittle = math.MinInt64
}

// reviewKeep hears of each changed entry, since what is kept follows from where a file is.
func (s *Keeper) reviewKeep(e tree.File, old *entry.Entry) {
	moved := old.Place != nil && old.Place.Directory != e.Place.GetDirectory()
	switch {
	case e.Place == nil || e.Folder.Rebuilding:
		return
	case e.Kind == wire.Kind_DIRECTORY:
		if !moved || s.KeepOf(e) == s.KeepOf(s.core.Get(e.Folder.Key(old.Place.Directory))) && s.core.Get(e.Folder.Key(old.Place.Directory)).Exists() {
			return
		}
	case !e.Saved.GetPartial() || e.Saved.Coming || !moved && (old.Saved.GetBody() == e.Saved.Body || e.Unsent == nil && !s.core.IsQueued(e.Key)):
		return
	}
	if keep := s.KeepOf(e); keep == entry.Keep_PINNED || keep != entry.Keep_ON_DEMAND && s.HasEvicted(e.Folder) {
		s.rekeep()
	}
}

// rekeep has whatever is now to be kept fetched.
func (s *Keeper) rekeep() {
	s.NoteStarved()
	s.tooLittle, s.rekeeps = math.MinInt64, s.rekeeps+1
	s.rebalance.Raise()
}

// Refill downloads the files that were left on demand for lack of room, as far as
// they fit now. It reports whether any still do not. The core is not locked.
func (s *Keeper) Refill() (starved bool) {
	var before, rekeeps uint64
	hopeful := false
	s.core.Locked(func() {
		starved, before, rekeeps, hopeful = s.starved(), s.starvations, s.rekeeps, s.room() > s.tooLittle
	})
	if !starved || !hopeful {
		return starved
	}
	starved, hopeful = false, false
	for _, f := range tree.AllFolders(s.core) {
		s.core.EachBusy(f, func(e tree.File) {
			if !e.Exists() || !e.Saved.GetPartial() || !f.Member || s.KeepOf(e) == entry.Keep_ON_DEMAND {
				return
			} else if s.core.IsOnDemand(f) && s.KeepOf(e) != entry.Keep_PINNED && !s.core.Downloading(e.Key).Wanted {
				return
			}
			starved = true // Until a later pass finds it whole, so that a restart takes it up again.
			if s.core.Downloading(e.Key).Wanted || s.KeepOf(e) == entry.Keep_PINNED || !s.isPressed() && s.reserve(e.Key, s.weigh(e.Saved.Content), true) {
				s.core.Download(e)
				hopeful = true
			}
		})
	}
	s.core.Locked(func() {
		if starved = starved || s.starvations != before; !starved {
			s.index.Delete(s.tables.Starved.Key())
		}
		if s.tooLittle = math.MinInt64; starved && !hopeful && s.rekeeps == rekeeps {
			s.tooLittle = s.room() + s.worthAWalk()
		}
	})
	return starved
}
