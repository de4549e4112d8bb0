package files

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"vouch/internal/device/content"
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
	parts      map[key]int64 // What reads have fetched of the files kept on demand, as last measured.
	cached     int64         // Their sum.
	unmeasured map[key]struct{}
	streamed   *atomic.Int64
	gushing    signal // Reads fetch too fast to wait for the next round.

	// Only spaceLoop uses these.
	oldest           []victim // Whole files, as of the last walk.
	walked, nextWalk time.Time
}

func newEvictor() evictor {
	return evictor{parts: map[key]int64{}, unmeasured: map[key]struct{}{}, streamed: new(atomic.Int64), gushing: newSignal()}
}

// noteStreamed hears that a read needs a block from the servers. The core is not locked.
func (c *Core) noteStreamed(size int) {
	if c.streamed.Add(int64(size)) >= streamBytes/4 {
		c.streamed.Store(0)
		c.gushing.raise()
	}
}

func (c *Core) recallParts() {
	for _, f := range c.all {
		for _, id := range c.lastParts(cachedTable.in(f)) {
			c.unmeasured[key{f, id}] = struct{}{}
		}
	}
}

func (c *Core) cachedBytes(body uint64) int64 {
	info, err := c.cfg.Disk.Lstat(content.Path(content.ID(body)))
	if err != nil {
		return 0
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); ok && stat.Blocks > 0 {
		return min(info.Size(), stat.Blocks*512)
	}
	return info.Size()
}

func (c *Core) isOpen(k key) bool { return c.byEntry[k] != nil && c.byEntry[k].version != nil }

// measureCache looks at the files on demand that were opened or changed. It reports whether any is still open.
func (c *Core) measureCache() (streaming bool) {
	var keys []key
	c.locked(func() { keys = slices.Collect(maps.Keys(c.unmeasured)) })
	inChunks(c, keys, func(k key) {
		e, size := c.get(k), int64(0)
		if e.exists() && e.Saved.GetPartial() {
			size = c.cachedBytes(e.Saved.Body)
		}
		c.cached += size - c.parts[k]
		if c.parts[k] = size; c.isOpen(k) && e.Saved.GetPartial() {
			streaming = true
			return
		}
		if delete(c.unmeasured, k); size == 0 {
			delete(c.parts, k)
			c.index.Delete(cachedTable.in(k.folder, k.id))
		}
	})
	c.locked(func() {
		for k, size := range c.reserved {
			if _, coming := c.wanted[k]; !coming {
				c.release(k, size)
			}
		}
	})
	return streaming
}

// victim is a file that could be evicted.
type victim struct {
	key
	lastUse int64
}

func (c *Core) victimOf(e *file) victim {
	if c.budget > 0 && int64(e.Saved.Content.GetSize()) > c.budget {
		return victim{e.key, math.MinInt64} // It can never fit, so nothing else should make way for it.
	}
	return victim{e.key, cmp.Or(c.lastUse[e.key], min(c.now(), e.Saved.Attributes.GetMtimeNs()))}
}

func byLastUse(a, b victim) int { return cmp.Compare(a.lastUse, b.lastUse) }

// shrink evicts until there is room. Whole files go only for the budget, never for
// the disk. It reports whether it should run again soon.
func (c *Core) shrink() (again bool) {
	streaming := c.measureCache()
	var overBudget, overDisk int64
	var victims []victim
	c.locked(func() {
		if overBudget, overDisk = -c.budgetRoom(), min(-c.diskRoom(), c.cached); overBudget <= 0 && overDisk <= 0 {
			return
		}
		for k, size := range c.parts {
			if c.isOpen(k) && size < streamBytes && overDisk <= 0 {
				overBudget -= size
			} else {
				victims = append(victims, victim{key: k})
			}
		}
	})
	excess := max(overBudget, overDisk)
	if excess <= 0 {
		return streaming
	}
	var fetched []victim
	partial := map[key]bool{}
	inChunks(c, victims, func(v victim) {
		if e := c.get(v.key); c.evictable(e) {
			fetched, partial[v.key] = append(fetched, c.victimOf(e)), true
		}
	})
	current := true
	if victims = fetched; overBudget > 0 && c.connected.Load() {
		current = c.findOldest()
		whole := c.confirmed(c.oldest)
		victims, current = append(victims, whole...), current && len(whole) == len(c.oldest)
	}
	slices.SortStableFunc(victims, byLastUse)
	passed := map[key]bool{}
	for len(victims) > 0 && excess > 0 {
		var next []victim
		var keys []key
		c.locked(func() { // No more are asked about than it takes.
			for size := int64(0); len(next) < min(chunk, len(victims)) && size < excess; next = victims[:len(next)+1] {
				keys = append(keys, victims[len(next)].key)
				size += int64(c.peek(keys[len(next)]).GetSaved().GetContent().GetSize())
			}
		})
		there, err := c.findOnServers(keys)
		if victims = victims[len(next):]; err != nil {
			victims, current = slices.DeleteFunc(victims, func(v victim) bool { return !partial[v.key] }), false
		}
		inChunks(c, next, func(v victim) {
			if excess <= 0 {
				return
			}
			passed[v.key] = true
			if e := c.get(v.key); c.evictable(e) && there.covers(e) && (e.Saved.Partial || c.lastUse[v.key] <= max(v.lastUse, 0) || v.lastUse == math.MinInt64) {
				excess -= c.evict(e)
				c.noteStarved()
				c.tooLittle = c.worthAWalk()
			}
		})
	}
	c.oldest = slices.DeleteFunc(c.oldest, func(v victim) bool { return passed[v.key] })
	if streaming = c.measureCache() || streaming; overDisk > 0 {
		_ = c.settle(true) // Saves need the room now. Status reports a failure.
	}
	unsaved := false
	c.locked(func() { unsaved = len(c.tracked) > 0 && c.connected.Load() })
	return streaming || excess > 0 && (unsaved || !current) // What is being sent can go once it has been.
}

// confirmed leaves out the victims in folders whose history the servers do not confirm now.
func (c *Core) confirmed(victims []victim) []victim {
	refused := map[*folder]bool{}
	return slices.DeleteFunc(slices.Clone(victims), func(v victim) bool {
		if _, asked := refused[v.folder]; !asked {
			refused[v.folder] = c.confirmHistory(v.folder) != nil
		}
		return refused[v.folder]
	})
}

// findOldest lists the whole files that could go, unless it has a list. It reports whether it just made one that has them all.
func (c *Core) findOldest() (complete bool) {
	began := time.Now()
	if len(c.oldest) > 0 && began.Sub(c.walked) < victimLife || began.Before(c.nextWalk) {
		return false
	}
	var all []victim
	for _, f := range c.allFolders() {
		c.eachEntry(f, func(e *file) {
			if !e.Saved.GetPartial() && c.evictable(e) {
				all = append(all, c.victimOf(e))
			}
		})
	}
	slices.SortFunc(all, byLastUse)
	c.oldest, c.walked = slices.Clone(all[:min(len(all), maxVictims)]), time.Now()
	c.nextWalk = c.walked.Add(walkRest * c.walked.Sub(began))
	return len(all) <= maxVictims
}
