package space

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/readahead"
	"vouch/internal/device/tree"
)

const (
	// streamBytes of an open file may pass the budget. Evicting it loses its read-ahead, so that must be rare.
	streamBytes = 48 << 20
	// leastStreamed has small files counted often enough for their inodes.
	leastStreamed = 256 << 10
	// A walk over every file finds victims for many rounds, and takes a tenth of the time at most.
	maxVictims = 1 << 16
	victimLife = 10 * time.Minute
	walkRest   = 10
)

// evictor frees what was used longest ago.
type evictor struct {
	parts      map[tree.Key]int64 // What reads have fetched of the files kept on demand, as last measured.
	cached     int64              // Their sum.
	unmeasured map[tree.Key]struct{}
	sequences  readahead.Sequences[tree.Key]
	fetching   map[tree.Key]int // Blocks on their way ahead of an open.
	streamed   atomic.Int64
	gushing    outbox.Signal // Reads fetch too fast to wait for the next round.

	// Only Run uses these.
	oldest           []victim // Whole files, as of the last walk.
	walked, nextWalk time.Time
}

// NoteStreamed hears that a read needs a block from the servers. The core is not locked.
func (s *Keeper) NoteStreamed(size int) {
	if s.streamed.Add(max(int64(size), leastStreamed)) >= streamBytes/4 {
		s.streamed.Store(0)
		s.gushing.Raise()
	}
}

func (s *Keeper) recallParts() {
	for _, f := range s.core.Folders() {
		for row := range s.index.From(s.tables.Cached.In(f), s.tables.Cached.In(f)) {
			s.unmeasured[f.Key(tree.LastPart(row))] = struct{}{}
		}
	}
}

func (s *Keeper) remeasure(k tree.Key) {
	if _, measured := s.parts[k]; measured {
		s.unmeasured[k] = struct{}{}
	}
}

// Opened hears that an application opened a file.
func (s *Keeper) Opened(e tree.File) {
	if s.Stock.Opened(e); e.Saved.GetPartial() {
		s.noteWalk(e)
	}
	if s.noteUse(e); e.Saved.GetPartial() {
		s.fetchAhead(e)
	}
}

func (s *Keeper) noteUse(e tree.File) {
	if e.Saved.GetPartial() {
		s.index.Put(s.tables.Cached.In(e.Folder, e.ID), tree.Present)
		s.unmeasured[e.Key] = struct{}{}
		s.rebalance.Raise()
	}
	if len(s.lastUse) >= maxRemembered {
		for other := range s.lastUse {
			delete(s.lastUse, other)
			break
		}
	}
	s.lastUse[e.Key] = s.clock().UnixNano()
}

// measureCache looks at the files on demand that were opened or changed. It reports whether any is still open.
func (s *Keeper) measureCache() (streaming bool) {
	var keys []tree.Key
	s.core.Locked(func() { keys = slices.Collect(maps.Keys(s.unmeasured)) })
	tree.InChunks(s.core, keys, func(k tree.Key) {
		e, size := s.core.Get(k), int64(0)
		if e.Exists() && e.Saved.GetPartial() {
			size = s.store.BytesOnDisk(e.Saved.Body)
		}
		s.cached += size - s.parts[k]
		if s.parts[k] = size; (s.core.IsOpen(k) || s.fetching[k] > 0) && e.GetSaved().GetPartial() {
			streaming = true
			return
		}
		if delete(s.unmeasured, k); size == 0 {
			delete(s.parts, k)
			s.index.Delete(s.tables.Cached.In(k.Folder, k.ID))
		}
	})
	s.core.Locked(func() {
		for k, size := range s.reserved {
			if !s.core.Downloading(k).Wanted {
				s.release(k, size)
			}
		}
	})
	return streaming
}

// victim is a file that could be evicted.
type victim struct {
	tree.Key
	lastUse int64
	isUsed  bool // It was opened in this run, or saved here.
	// isOutdated says that what is to go is its earlier revision.
	isOutdated bool
}

func (s *Keeper) victimOf(e tree.File) victim {
	if s.budget > 0 && int64(e.Saved.Content.GetSize()) > s.budget {
		return victim{Key: e.Key, lastUse: math.MinInt64} // It can never fit, so nothing else should make way for it.
	}
	opened := s.lastUse[e.Key]
	return victim{Key: e.Key, lastUse: cmp.Or(opened, min(s.clock().UnixNano(), e.Saved.Attributes.GetMtimeNs())), isUsed: opened != 0 || !e.Saved.Foreign}
}

func byLastUse(a, b victim) int { return cmp.Compare(a.lastUse, b.lastUse) }

// excess is how much has to go.
type excess struct{ bytes, files int64 }

func (x excess) remains() bool { return x.bytes > 0 || x.files > 0 }

// shrink evicts until there is room. Whole files go for the budget, but for the
// disk only on demand. It reports whether it should run again soon.
func (s *Keeper) shrink() (again bool) {
	streaming, room := s.measureCache(), content.RoomOn(s.disk)
	var overBudget int64
	var overDisk excess
	var parts []tree.Key
	s.core.Locked(func() {
		overBudget, overDisk = -s.budgetRoom(), excess{min(-room.Spare(), s.cached), min(-room.SpareFiles(), int64(len(s.parts)))}
		if overBudget <= 0 && !overDisk.remains() {
			return
		}
		for k, size := range s.parts {
			if s.core.IsOpen(k) && size < streamBytes && room.Free > room.Reserve/2 {
				overBudget, overDisk.bytes = max(overBudget, 0)-size, overDisk.bytes-size
			} else {
				parts = append(parts, k)
			}
		}
	})
	over := excess{max(overBudget, overDisk.bytes), overDisk.files}
	if !over.remains() {
		return streaming
	}
	victims, current := s.victimsAmong(parts), true
	if overBudget > 0 && s.core.Connected() {
		current = s.findOldest()
		whole := s.confirmed(s.oldest)
		victims, current = append(victims, whole...), current && len(whole) == len(s.oldest)
	}
	slices.SortStableFunc(victims, byLastUse)
	over, answered := s.evictInTurn(victims, over)
	if streaming = s.measureCache() || streaming; overDisk.remains() {
		_ = s.core.Settle(true) // Saves need the room now. Status reports a failure.
	}
	unsaved := false
	s.core.Locked(func() { unsaved = s.core.IsSaving() && s.core.Connected() })
	return streaming || over.remains() && (unsaved || !current || !answered) // What is being sent can go once it has been.
}

func (s *Keeper) victimsAmong(keys []tree.Key) (victims []victim) {
	tree.InChunks(s.core, keys, func(k tree.Key) {
		if e := s.core.Get(k); s.evictable(e) {
			victims = append(victims, s.victimOf(e))
		}
	})
	return victims
}

// evictInTurn returns what is left of an excess, and whether the servers answered every question.
func (s *Keeper) evictInTurn(victims []victim, over excess) (_ excess, answered bool) {
	passed := map[tree.Key]bool{}
	for answered = true; len(victims) > 0 && over.remains(); {
		var keys []tree.Key
		s.core.Locked(func() { // No more are asked about than it takes.
			for left := over; len(keys) < min(tree.Chunk, len(victims)) && left.remains(); left.files-- {
				keys = append(keys, victims[len(keys)].Key)
				left.bytes -= int64(s.core.Peek(keys[len(keys)-1]).GetSaved().GetContent().GetSize())
			}
		})
		var there onServers
		if answered {
			found, err := s.findOnServers(keys)
			there, answered = found, err == nil
		}
		tree.InChunks(s.core, victims[:len(keys)], func(v victim) {
			e := s.core.Get(v.Key)
			if !over.remains() || !answered && !e.GetSaved().GetPartial() {
				return
			}
			passed[v.Key] = true
			switch {
			case !s.evictable(e):
				return
			case v.isOutdated && s.isOutdated(e) && there.has(e):
				over.bytes -= entry.StoredBytes(e.Entry)
				s.core.LeaveOnDemand(e.Key)
			case there.covers(e) && (e.Saved.Partial || s.lastUse[v.Key] <= max(v.lastUse, 0) || v.lastUse == math.MinInt64):
				over.bytes -= s.evict(e)
			default:
				return
			}
			over.files--
			s.NoteStarved()
			s.tooLittle = s.worthAWalk()
		})
		victims = victims[len(keys):]
	}
	isSpent := answered && over.remains() // What is left of the list cannot go, and must not put off the next walk.
	s.oldest = slices.DeleteFunc(s.oldest, func(v victim) bool { return isSpent || passed[v.Key] })
	return over, answered
}

// confirmed leaves out the victims in folders whose history the servers do not confirm now.
func (s *Keeper) confirmed(victims []victim) []victim {
	refused := map[*tree.Folder]bool{}
	return slices.DeleteFunc(slices.Clone(victims), func(v victim) bool {
		if _, asked := refused[v.Folder]; !asked {
			refused[v.Folder] = s.core.ConfirmHistory(v.Folder) != nil
		}
		return refused[v.Folder]
	})
}

// findOldest lists the whole files that could go, unless it has a list. It reports whether it just made one that has them all.
func (s *Keeper) findOldest() (complete bool) {
	began := time.Now()
	if len(s.oldest) > 0 && began.Sub(s.walked) < victimLife || began.Before(s.nextWalk) {
		return false
	}
	var all []victim
	for _, f := range tree.AllFolders(s.core) {
		s.core.Each(f, func(e tree.File) {
			if (!e.Saved.GetPartial() || s.isOutdated(e)) && s.evictable(e) {
				v := s.victimOf(e)
				v.isOutdated = e.Saved.Partial
				all = append(all, v)
			}
		})
	}
	slices.SortFunc(all, byLastUse)
	s.oldest, s.walked = slices.Clone(all[:min(len(all), maxVictims)]), time.Now()
	s.nextWalk = s.walked.Add(walkRest * s.walked.Sub(began))
	return len(all) <= maxVictims
}
