package files

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/content"
	"vouch/internal/device/entry"
)

const (
	// settleDelay gathers changes, so that they share their fsyncs and none is on a save's path.
	// It grows while saves keep coming, since each round's fsyncs slow them down.
	settleDelay    = 50 * time.Millisecond
	maxSettleDelay = 800 * time.Millisecond
	// A large file's sync would take the disk from whoever is waiting for it.
	maxWriteOutWait = time.Second
	// Tidying syncs the whole disk, so it waits for a lull, within limits.
	tidyDelay    = 2 * time.Second
	maxTidyDelay = 10 * time.Second
	// A start after a crash takes about 20 µs for each version that was not tidied away.
	maxSpent = 8192
)

// settler makes changes durable, in an order that a power cut cannot harm:
//
//  1. Sync new versions, and the index that names them.
//  2. Apply them to their bodies. Only now do their entries let go of earlier saves.
//  3. Link them under files/.
//  4. Sync the index again, then free what it no longer names.
type settler struct {
	tracked   map[uint64]*tracked
	unapplied []*tracked
	spent     map[*tracked]struct{} // Perhaps no longer needed.
	unsettled signal
	diskError error // From the last round.

	roundMu clock.Mutex // One round at a time. Taken before the core's lock.
}

func newSettler() settler {
	return settler{tracked: map[uint64]*tracked{}, spent: map[*tracked]struct{}{}, unsettled: newSignal()}
}

func (c *Core) settleLoop() {
	var tidyAt, tidyBy time.Time // Zero while there is nothing to tidy.
	for delay := settleDelay; c.awaitRound(delay, tidyAt); {
		var unapplied []*tracked
		tidying := !tidyAt.IsZero() && !time.Now().Before(tidyAt)
		c.locked(func() { unapplied, tidying = slices.Clone(c.unapplied), tidying || len(c.spent) >= maxSpent })
		busy, deadline := len(unapplied) > 0, time.Now().Add(maxWriteOutWait)
		for _, t := range unapplied {
			t.version.AwaitWriteOut(deadline)
		}
		if delay = min(2*delay, maxSettleDelay); !busy {
			delay = settleDelay
		}
		err := c.settle(tidying)
		if err != nil {
			c.cfg.Logger.Warn("cannot write to the device's disk", "error", err)
			c.pause(time.Second)
			c.unsettled.raise()
		}
		switch now := time.Now(); {
		case tidying && err == nil:
			tidyAt = time.Time{}
		case tidying || tidyAt.IsZero():
			tidyAt, tidyBy = now.Add(tidyDelay), now.Add(maxTidyDelay)
		case busy:
			tidyAt = now.Add(min(tidyDelay, tidyBy.Sub(now)))
		}
	}
}

// awaitRound waits until delay after a change, or until tidyAt. It reports false if the core closes first.
func (c *Core) awaitRound(delay time.Duration, tidyAt time.Time) bool {
	var tidy <-chan time.Time
	if left := time.Until(tidyAt); left > 0 {
		tidy = time.After(left)
	} else if !tidyAt.IsZero() {
		return c.ctx.Err() == nil
	}
	select {
	case <-c.unsettled:
		return c.pause(delay)
	case <-tidy:
		return true
	case <-c.ctx.Done():
		return false
	}
}

// pause reports false if the core closes first.
func (c *Core) pause(d time.Duration) bool { return clock.Sleep(c.ctx, d) }

// settle runs one round. Step 4 syncs the whole disk, so it runs only if tidying.
func (c *Core) settle(tidying bool) error {
	c.roundMu.Lock()
	defer c.roundMu.Unlock()
	if err := c.finishRelinking(); err != nil {
		return err
	}
	c.mirror.Glance()
	err := c.applyVersions()
	c.listWaiting()
	var garbage []uint64
	var doubtful bool
	// What is garbage now has lost its links by the end of step 3.
	c.locked(func() {
		if doubtful = c.inDoubt(); tidying && !doubtful {
			garbage = c.lastParts(garbageTable.key())
		}
	})
	if !c.mirror.Update(c.ctx) { // A link that outlived its body would look like a stray.
		garbage = slices.DeleteFunc(garbage, func(body uint64) bool {
			linked, err := c.store.IsLinked(content.Path(content.ID(body)))
			return linked || err != nil
		})
	}
	if tidying {
		if err = errors.Join(err, c.tidy(garbage)); errors.Is(err, syscall.ENOSPC) {
			c.freeInHaste(garbage)
		} else if err == nil {
			c.endLacking()
		}
	}
	var wasWell bool
	c.locked(func() {
		wasWell = c.diskError == nil
		c.wellWritten.Set(err == nil && !doubtful && !c.inDoubt() && !c.mirror.Failing())
		if err != nil || tidying {
			c.diskError = err
		}
	})
	if err != nil && wasWell { // A full disk can still sync the marker's removal, and all that was written before it filled.
		_, _ = c.store.SyncAll(), c.cfg.Disk.SyncDir(".")
	}
	return err
}

func (c *Core) applyVersions() error {
	var batch []*tracked
	var versions []*content.Version
	c.locked(func() { batch, c.unapplied = c.unapplied, nil })
	for _, t := range batch {
		versions = append(versions, t.version)
	}
	var syncErr error
	if err := together(func() error {
		if len(versions) > 0 {
			syncErr = c.store.Sync(versions...)
		}
		return nil
	}, c.syncIndex); err != nil {
		c.locked(func() { c.unapplied = append(batch, c.unapplied...) })
		return err
	}
	c.advanceAnchor(false) // Before any body is changed in place.

	var failed []*tracked
	var failure error
	for part := range slices.Chunk(batch, chunk) {
		named, shares := make([]bool, len(part)), make([]bool, len(part))
		c.locked(func() {
			for i, t := range part {
				named[i], shares[i] = len(t.holders) > 0, c.sharesBody(t)
			}
		})
		var done []*tracked
		for i, t := range part {
			var err error
			if syncErr != nil { // One bad version must not hold up the rest.
				err = c.store.Sync(t.version)
			}
			if err == nil && shares[i] {
				err = t.version.Fork()
			}
			if err == nil && named[i] {
				_, err = t.version.Apply()
			}
			switch {
			case errors.Is(err, content.ErrUnhashed):
				failed = append(failed, t)
			case err != nil:
				failed, failure = append(failed, t), err
			default:
				done = append(done, t)
			}
		}
		inChunks(c, done, c.noteApplied)
	}
	c.locked(func() { c.unapplied = append(failed, c.unapplied...) })
	return failure
}

// sharesBody reports whether applying a version in place could change bytes that
// another entry, or a queued op, still stands on.
func (c *Core) sharesBody(t *tracked) bool {
	return len(t.holders) == 0 || slices.ContainsFunc(entry.BodiesOf(c.get(t.holders[0]).Entry), func(body uint64) bool {
		return decodeCount(c.index.Get(sharedTable.key(body))) > uint64(len(t.holders))
	})
}
