package space

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/device/outbox"
	"vouch/internal/device/tree"
)

const (
	// streamBytes of an open file may pass the budget. Evicting it loses its read-ahead, so that must be rare.
	streamBytes = 48 << 20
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
	streamed   atomic.Int64
	gushing    outbox.Signal // Reads fetch too fast to wait for the next round.

	// Only Run uses these.
	oldest           []victim // Whole files, as of the last walk.
	walked, nextWalk time.Time
}

// NoteStreamed hears that a read needs a block from the servers. The core is not locked.
func (s *Keeper) NoteStreamed(size int) {
	if s.streamed.Add(int64(size)) >= streamBytes/4 {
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
	if e.Saved.GetPartial() {
		s.index.Put(s.tables.Cached.In(e.Folder, e.ID), tree.Present)
		s.unmeasured[e.Key] = struct{}{}
		s.rebalance.Raise()
	} else if s.budget <= 0 {
		return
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
		if s.parts[k] = size; s.core.IsOpen(k) && e.Saved.GetPartial() {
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
}

func (s *Keeper) victimOf(e tree.File) victim {
	if s.budget > 0 && int64(e.Saved.Content.GetSize()) > s.budget {
		return victim{e.Key, math.MinInt64} // It can never fit, so nothing else should make way for it.
	}
	return victim{e.Key, cmp.Or(s.lastUse[e.Key], min(s.clock().UnixNano(), e.Saved.Attributes.GetMtimeNs()))}
}

func byLastUse(a, b victim) int { return cmp.Compare(a.lastUse, b.lastUse) }

// shrink evicts until there is room. Whole files go only for the budget, never for
// the disk. It reports whether it should run again soon.
func (s *Keeper) shrink() (again bool) {
	streaming := s.measureCache()
	var overBudget, overDisk int64
	var victims []victim
	s.core.Locked(func() {
		if overBudget, overDisk = -s.budgetRoom(), min(-s.DiskRoom(), s.cached); overBudget <= 0 && overDisk <= 0 {
			return
		}
		for k, size := range s.parts {
			if s.core.IsOpen(k) && size < streamBytes && overDisk <= 0 {
				overBudget -= size
			} else {
				victims = append(victims, victim{Key: k})
			}
		}
	})
	excess := max(overBudget, overDisk)
	if excess <= 0 {
		return streaming
	}
	var fetched []victim
	partial := map[tree.Key]bool{}
	tree.InChunks(s.core, victims, func(v victim) {
		if e := s.core.Get(v.Key); s.evictable(e) {
			fetched, partial[v.Key] = append(fetched, s.victimOf(e)), true
		}
	})
	current := true
	if victims = fetched; overBudget > 0 && s.core.Connected() {
		current = s.findOldest()
		whole := s.confirmed(s.oldest)
		victims, current = append(victims, whole...), current && len(whole) == len(s.oldest)
	}
	slices.SortStableFunc(victims, byLastUse)
	passed := map[tree.Key]bool{}
	for len(victims) > 0 && excess > 0 {
		var next []victim
		var keys []tree.Key
		s.core.Locked(func() { // No more are asked about than it takes.
			for size := int64(0); len(next) < min(tree.Chunk, len(victims)) && size < excess; next = victims[:len(next)+1] {
				keys = append(keys, victims[len(next)].Key)
				size += int64(s.core.Peek(keys[len(next)]).GetSaved().GetContent().GetSize())
			}
		})
		there, err := s.findOnServers(keys)
		if victims = victims[len(next):]; err != nil {
			victims, current = slices.DeleteFunc(victims, func(v victim) bool { return !partial[v.Key] }), false
		}
		tree.InChunks(s.core, next, func(v victim) {
			if excess <= 0 {
				return
			}
			passed[v.Key] = true
			if e := s.core.Get(v.Key); s.evictable(e) && there.covers(e) && (e.Saved.Partial || s.lastUse[v.Key] <= max(v.lastUse, 0) || v.lastUse == math.MinInt64) {
				excess -= s.evict(e)
				s.NoteStarved()
				s.tooLittle = s.worthAWalk()
			}
		})
	}
	s.oldest = slices.DeleteFunc(s.oldest, func(v victim) bool { return passed[v.Key] })
	if streaming = s.measureCache() || streaming; overDisk > 0 {
		_ = s.core.Settle(true) // Saves need the room now. Status reports a failure.
	}
	unsaved := false
	s.core.Locked(func() { unsaved = s.core.IsSaving() && s.core.Connected() })
	return streaming || excess > 0 && (unsaved || !current) // What is being sent can go once it has been.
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
			if !e.Saved.GetPartial() && s.evictable(e) {
				all = append(all, s.victimOf(e))
			}
		})
	}
	slices.SortFunc(all, byLastUse)
	s.oldest, s.walked = slices.Clone(all[:min(len(all), maxVictims)]), time.Now()
	s.nextWalk = s.walked.Add(walkRest * s.walked.Sub(began))
	return len(all) <= maxVictims
}
