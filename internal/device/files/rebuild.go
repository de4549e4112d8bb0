package files

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/device/index"
	"vouch/internal/device/mirror"
	"vouch/internal/device/safe"
	"vouch/internal/device/verdict"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// After the index is lost or rolled back, a folder is Rebuilding: it changes and
// deletes nothing on the disk, because any byte there may be newer than the index
// believes. It follows the remote tree as if every file were kept on demand, so once
// it has caught up (unknown.go) it is whole and current, however much it holds. Then
// the disk is compared with that tree (survey.go), and the good bytes are adopted
// by hash (adopt.go). What is still lacking is fetched. Nothing found is ever uploaded.

var errNotCaughtUp = errors.New("the folder has not caught up yet")

// rebuilds is what the rebuilds of all folders share.
type rebuilds struct {
	rebuildRunning bool
	rebuildFailed  bool        // Since it connected.
	lastProgress   time.Time   // While in doubt: when it connected, or the names last came nearer to being known.
	adoptMu        clock.Mutex // One folder is hashed at a time. Taken before sweepMu.
}

// doubt runs at the start, and decides whether the index can be trusted to describe the disk.
func (c *Core) doubt(condition index.Condition, inFlight bool) {
	// A rebuild that was cut short starts over: what was in flight has to be judged again.
	if condition == index.Sound && !c.inDoubt() {
		return
	}
	if condition == index.Absent && !c.index.Preceded() && !inFlight && c.diskIsEmpty() {
		return // A new device.
	}
	if condition != index.Sound {
		c.endDoubt() // Whatever an earlier rebuild had learned is stale too.
		c.noteIncident("", verdict.StaleIndex)
	}
	c.index.Put(doubtTable.key(), present)
	for _, f := range c.all {
		f.Rebuilding = true
	}
}

func (c *Core) diskIsEmpty() bool {
	bodies, storeErr := c.store.List()
	folders, err := c.cfg.Disk.ReadDir(mirror.Dir)
	return len(bodies)+len(folders) == 0 && storeErr == nil && (err == nil || disk.IsAbsence(err))
}

func (c *Core) inDoubt() bool { return c.index.Get(doubtTable.key()) != nil }

func (c *Core) endDoubt() { c.deleteAll(doubtTable.key()) }

func needsRebuild(f *folder) bool { return f.Rebuilding && f.Member || f.rebuildRunning }

// fetchInRebuild returns neither a block nor an error if the servers may be asked.
func (c *Core) fetchInRebuild(ctx context.Context, name content.Name, hash wire.Hash, size int) ([]byte, error) {
	if offset, filling := content.Filling(ctx); filling {
		return c.plainBlock(name.Path, offset, hash, size), nil
	}
	// A repair would overwrite bytes that have yet to be judged.
	for start := time.Now(); ctx.Value(noFetchKey{}) == nil && c.mayHearSoon(start) && clock.Sleep(ctx, settleTick); {
		if _, rebuilding := c.gate.Load(name.Folder); !rebuilding {
			return nil, nil
		}
	}
	return nil, errRebuilding
}

// withoutWaiting runs background work that may need a repair. That would wait for the
// rebuild, which may be waiting for the work, so it fails at once and is tried again.
func (c *Core) withoutWaiting(ctx context.Context, folder uint64, work func(context.Context) error) error {
	if _, rebuilding := c.gate.Load(folder); !rebuilding {
		return work(ctx)
	}
	err := work(withoutFetch(ctx))
	if errors.Is(err, errNoFetch) { // The servers may have it.
		return fmt.Errorf("%w: %w", content.ErrUnavailable, errRebuilding)
	}
	return err
}

// plainBlock returns a block from a file under files/, or nil if that holds something else.
func (c *Core) plainBlock(fullPath string, offset int64, hash wire.Hash, size int) []byte {
	name := path.Join(mirror.Dir, fullPath)
	if info, err := c.cfg.Disk.Lstat(name); err != nil || !info.Mode().IsRegular() {
		return nil
	}
	file, err := c.cfg.Disk.OpenFile(name, os.O_RDONLY, 0)
	if err != nil {
		return nil
	}
	defer file.Close()
	data := make([]byte, size)
	if n, _ := file.ReadAt(data, offset); n < size || wire.Sum(data) != hash {
		return nil
	}
	return data
}

// rebuildWhenReady runs, with the core locked, at least once a second while in doubt.
func (c *Core) rebuildWhenReady() {
	if !c.welcomed || !c.connected.Load() {
		c.lastProgress, c.rebuildFailed = time.Now(), false
		return
	}
	switch {
	case c.rebuildRunning:
	case c.findFolder(needsRebuild) != nil:
		c.index.Put(doubtTable.key(), present) // A folder may come back long after the others were rebuilt.
		for _, f := range c.all {
			if needsRebuild(f) && !f.rebuildRunning {
				c.attempt(&f.rebuildRunning, func() error { return c.rebuild(f) })
			}
		}
	case c.inDoubt():
		c.attempt(&c.rebuildRunning, c.finishRebuild)
	case len(c.unclaimed) > 0:
		c.attempt(&c.rebuildRunning, c.judgeUnheardOf)
	}
}

// attempt runs a job in the background, with a flag set meanwhile.
func (c *Core) attempt(running *bool, job func() error) {
	*running = true
	c.spawn(func() {
		if err := job(); err != nil && c.ctx.Err() == nil {
			c.cfg.Logger.Warn("cannot rebuild the index yet", "error", err)
			c.locked(func() { c.rebuildFailed = true })
			c.pause(retryDelay)
		}
		c.locked(func() { *running = false })
		c.attend.raise()
	})
}

func (c *Core) finishRebuild() error {
	// What is left was in flight in folders that this device no longer has.
	if err := c.settleUnclaimed(c.unclaimedOf(nil), nil); err != nil {
		return err
	}
	if err := c.keepOrphans(); err != nil {
		return err
	}
	c.space.Refill()
	// Tidying first lets go of the bodies that the journal still named.
	if err := c.store.Tidy(); err != nil {
		return err
	}
	if _, err := c.sweepLeftovers(); err != nil {
		return err
	}
	c.locked(func() {
		if c.findFolder(needsRebuild) == nil {
			c.endDoubt()
		}
	})
	return nil
}

func (c *Core) rebuild(f *folder) error {
	if err := c.catchUp(f); err != nil {
		return err
	}
	c.releaseOvertaken(f)
	r := c.newRebuilder(f)
	if err := inOrder(func() error { return c.space.RecallPins(f.shared()) }, r.settleSaves, r.survey, r.leaveEditedBodies, r.keepIgnored); err != nil {
		return err
	}
	c.locked(func() { c.index.Put(doubtTable.in(f), present) })

	c.adoptMu.Lock()
	defer c.adoptMu.Unlock()
	if err := inOrder(r.findUndone, r.findUnusedBodies, r.adoptPlainFiles, r.adoptLooseBodies, r.recallHistory, r.settleInFlight, r.settleStrangers, r.repeatPurges, r.reportLostSaves); err != nil {
		return err
	}
	c.locked(func() {
		f.Rebuilding = false
		c.saveFolder(f)
		f.passed = nil
		c.mirror.Rebuilt(f.shared())
		c.outbox.Uploadable.Raise()
	})
	c.skimEntries(f, func(id uint64, _ entry.Plain) bool { return r.needRepair[id] }, func(e *file) {
		if c.revisit(e); e.Saved.GetPartial() && c.keepOf(e) != entry.Keep_ON_DEMAND {
			c.space.Reconsider()
		} else if r.needRepair[e.id] && e.Saved != nil {
			c.noteDamaged(e, errRebuilding)
		}
	})
	return nil
}

func inOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// catchUp waits until the stale queue has been answered as far as it can be, and the remote tree is current.
func (c *Core) catchUp(f *folder) error {
	if err := c.until(c.ctx, f.askedAll); err != nil {
		return err
	}
	var known *wire.Cursor
	c.locked(func() { known = f.Cursor })
	reply, err := c.cfg.Remote.Heads(c.ctx, &wire.HeadsRequest{Folders: []uint64{f.Id}})
	if err != nil {
		return err
	}
	if len(reply.Heads) != 1 || compareHeads(known, reply.Heads[0]) == safe.Diverged {
		return errNotCaughtUp
	}
	caughtUp := false
	err = c.until(c.ctx, func() bool {
		caughtUp = f.Cursor != nil && f.Cursor.Seq >= reply.Heads[0].GetSeq() && c.reviews == 0
		return caughtUp || !f.Member
	})
	if err == nil && !caughtUp {
		return errNotCaughtUp
	}
	return err
}
