package files

import (
	"math"
	"time"

	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/wire"
)

const (
	rebalanceDelay = time.Second
	starvedDelay   = time.Minute
	minGain        = 64 << 10
	maxRemembered  = 1 << 16 // Files whose last use is known. The rest go by their modification time.
)

// space decides which files have their bytes on this disk.
type space struct {
	budget        int64
	storedBytes   int64 // Of whole files.
	recordedBytes int64
	evictor

	reserved      map[key]int64 // For downloads under way.
	reservedBytes int64
	admitted      map[*transfer]int64 // The most that each large one takes.
	lastUse       map[key]int64
	starvations   uint64
	rekeeps       uint64 // Moves that changed what is kept. A walk may miss those that come during it.
	tooLittle     int64  // No file that is starved would fit in this much room.
	rebalance     signal
}

func newSpace(budget int64) space {
	return space{evictor: newEvictor(), budget: budget, tooLittle: math.MinInt64, reserved: map[key]int64{}, admitted: map[*transfer]int64{}, lastUse: map[key]int64{}, rebalance: newSignal()}
}

// recordSpace ends each transaction.
func (c *Core) recordSpace() {
	for _, e := range c.dirty {
		if size, ok := c.reserved[e.key]; ok && !e.Saved.GetPartial() {
			c.release(e.key, size)
		}
		if _, ok := c.parts[e.key]; ok {
			c.unmeasured[e.key] = struct{}{}
		}
	}
	if c.storedBytes == c.recordedBytes {
		return
	}
	if c.budget > 0 && (c.storedBytes+c.cached > c.budget || c.storedBytes < c.recordedBytes && c.starved()) {
		c.rebalance.raise()
	}
	c.recordedBytes = c.storedBytes
	c.index.Put(storedTable.key(), encodeCount(uint64(c.storedBytes)))
}

func (c *Core) release(k key, size int64) {
	delete(c.reserved, k)
	c.reservedBytes -= size
}

// SetBudget sets the most bytes of content to keep. Zero means as many as fit.
func (c *Core) SetBudget(bytes int64) {
	c.locked(func() {
		c.budget = bytes
		c.rebalance.raise()
	})
}

// starved reports whether some file that should be whole was left on demand for lack of room.
func (c *Core) starved() bool { return c.index.Get(starvedTable.key()) != nil }

func (c *Core) noteStarved() {
	if c.starvations++; !c.starved() {
		c.index.Put(starvedTable.key(), present)
		c.rebalance.raise()
	}
}

func (c *Core) budgetRoom() int64 {
	if c.budget <= 0 {
		return math.MaxInt64
	}
	return c.budget - c.storedBytes - c.cached
}

func (c *Core) diskRoom() int64 { return content.RoomOn(c.cfg.Disk).Spare() }

// admitTransfer refuses a large download that does not fit beside those that are under way. The core is not locked.
func (c *Core) admitTransfer(t *transfer) (err error) {
	if t.want.GetSize() <= wire.MaxSmallBytes || t.shown == nil && !t.base.Manifest().Partial {
		return nil
	}
	need := content.NeedToDownload(t.have, t.want)
	if t.shown == nil {
		cached := c.cachedBytes(uint64(t.base.Manifest().Body))
		need = content.Need{Peak: need.Peak - cached, Growth: need.Growth - cached}
	}
	c.locked(func() {
		room := content.RoomOn(c.cfg.Disk)
		for other, peak := range c.admitted {
			room.Free -= max(0, peak-other.fetched.Load())
		}
		if err = room.Admit(need); err == nil {
			c.admitted[t] = need.Peak
		}
	})
	return err
}

// worthAWalk is how much more room there must be before every file is looked at again.
func (c *Core) worthAWalk() int64 { return max(minGain, c.budget/100) }

func (c *Core) room() int64 { return min(c.budgetRoom(), c.diskRoom()) }

// weigh returns the room that content is given. A budget counts holes, and a disk does not.
func (c *Core) weigh(wanted *wire.Content) int64 {
	if c.budget > 0 {
		return int64(wanted.GetSize())
	}
	return content.BytesOf(wanted)
}

// reviewKeep hears of each changed entry, since what is kept follows from where a file is.
func (c *Core) reviewKeep(e *file, old *entry.Entry) {
	moved := old.Place != nil && old.Place.Directory != e.Place.GetDirectory()
	switch {
	case e.Place == nil || e.folder.Rebuilding:
		return
	case e.isDir():
		if !moved || c.keepOf(e) == c.keepOf(c.get(key{e.folder, old.Place.Directory})) && c.get(key{e.folder, old.Place.Directory}).exists() {
			return
		}
	case !e.Saved.GetPartial() || e.Saved.Coming || !moved && (old.Saved.GetBody() == e.Saved.Body || e.Unsent == nil && len(c.queued[e.key]) == 0):
		return
	}
	if keep := c.keepOf(e); keep == entry.Keep_PINNED || keep != entry.Keep_ON_DEMAND && c.index.Get(evictedTable.in(e.folder)) != nil {
		c.noteStarved()
		c.tooLittle, c.rekeeps = math.MinInt64, c.rekeeps+1
		c.rebalance.raise()
	}
}

// reserve takes room for a download, if there is any.
func (c *Core) reserve(k key, size int64, askDisk bool) bool {
	if size <= 0 {
		return true
	}
	if needed := c.reservedBytes + size; needed > c.budgetRoom() || askDisk && needed > c.diskRoom() {
		c.noteStarved()
		c.tooLittle = min(c.tooLittle, size-1)
		return false
	}
	c.reservedBytes += size - c.reserved[k]
	c.reserved[k] = size
	return true
}

// noteUse hears that an application opened a file.
func (c *Core) noteUse(e *file) {
	if e.Saved.GetPartial() {
		c.index.Put(cachedTable.in(e.folder, e.id), present)
		c.unmeasured[e.key] = struct{}{}
		c.rebalance.raise()
	} else if c.budget <= 0 {
		return
	}
	if len(c.lastUse) >= maxRemembered {
		for other := range c.lastUse {
			delete(c.lastUse, other)
			break
		}
	}
	c.lastUse[e.key] = c.now()
}

// spaceLoop keeps the stored bytes within the budget and the disk. It sleeps unless something presses.
func (c *Core) spaceLoop() {
	c.locked(c.recallParts)
	c.quarantine.KeepSpare()
	for c.ctx.Err() == nil {
		select {
		case <-time.After(rebalanceDelay):
		case <-c.gushing:
		case <-c.ctx.Done():
			return
		}
		streaming := c.shrink()
		var timer <-chan time.Time
		if starved := c.refill(); streaming {
			continue
		} else if starved {
			timer = time.After(starvedDelay)
		}
		select {
		case <-c.rebalance:
		case <-timer:
		case <-c.ctx.Done():
		}
	}
}

// refill downloads the files that were left on demand for lack of room, as far as
// they fit now. It reports whether any still do not.
func (c *Core) refill() (starved bool) {
	var before, rekeeps uint64
	hopeful := false
	c.locked(func() {
		starved, before, rekeeps, hopeful = c.starved(), c.starvations, c.rekeeps, c.room() > c.tooLittle
	})
	if !starved || !hopeful {
		return starved
	}
	starved, hopeful = false, false
	for _, f := range c.allFolders() {
		c.eachBusyEntry(f, func(e *file) {
			if !e.exists() || !e.Saved.GetPartial() || !f.Member || c.keepOf(e) == entry.Keep_ON_DEMAND {
				return
			}
			starved = true // Until a later pass finds it whole, so that a restart takes it up again.
			if _, coming := c.wanted[e.key]; coming || c.keepOf(e) == entry.Keep_PINNED || c.reserve(e.key, c.weigh(e.Saved.Content), true) {
				c.want(e.key, e.Saved.Content)
				hopeful = true
			}
		})
	}
	c.locked(func() {
		if starved = starved || c.starvations != before; !starved {
			c.index.Delete(starvedTable.key())
		}
		if c.tooLittle = math.MinInt64; starved && !hopeful && c.rekeeps == rekeeps {
			c.tooLittle = c.room() + c.worthAWalk()
		}
	})
	return starved
}
