package files

import (
	"context"
	"errors"
	"slices"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/device/index"
	"vouch/internal/device/verdict"
	"vouch/internal/wire"
)

// After the index is lost or rolled back, a folder is Rebuilding: it follows the
// remote tree, but fetches, repairs and deletes nothing, because any byte on the
// disk may be newer than the index believes. Once it has caught up, the disk is
// compared with that tree by hash, and the good bytes are adopted
// (adopt.go). Nothing found this way is ever uploaded.

const (
	// maxHistoryQuestions is how many files are asked about before the whole folder is.
	maxHistoryQuestions = 64
	rebuildPatience     = 30 * time.Second
)

var errNotCaughtUp = errors.New("the folder has not caught up yet")

// doubt runs at the start, and decides whether the index can be trusted to describe the disk.
func (c *Core) doubt(condition index.Condition, inFlight bool) {
	// A rebuild that was cut short starts over: what was in flight has to be judged again.
	if condition == index.Sound && !c.inDoubt() {
		return
	}
	if bodies, _ := c.store.List(); condition == index.Absent && !inFlight && len(bodies) == 0 {
		if folders, _ := c.cfg.Disk.ReadDir(filesDir); len(folders) == 0 {
			return // A new device.
		}
	}
	c.index.Put(doubtTable.key(), present)
	if condition != index.Sound {
		c.noteIncident("", verdict.StaleIndex)
	}
	for _, f := range c.all {
		f.Rebuilding = true
	}
}

func (c *Core) inDoubt() bool { return c.index.Get(doubtTable.key()) != nil }

func (c *Core) nextToRebuild() *folder {
	return c.findFolder(func(f *folder) bool { return f.Rebuilding && f.Member })
}

// awaitNames waits for a while if a lost index may be hiding names that exist, and
// reports whether it did. which runs locked, and returns nil for the list of folders.
func (c *Core) awaitNames(which func() *folder) (waited bool) {
	for start := time.Now(); time.Since(start) < rebuildPatience; waited = true {
		c.mu.Lock()
		f := which()
		hidden := f != nil && f.Rebuilding && (f.Member || !c.welcomed) || f == nil && !c.welcomed && c.inDoubt()
		c.mu.Unlock()
		// Offline there is nothing to wait for, but a client that has just started has yet to connect.
		if !hidden || !c.connected.Load() && time.Since(c.opened) > retryDelay || !c.pause(settleTick) {
			break
		}
	}
	return waited
}

// awaitRebuild keeps an application's read waiting for a while, rather than failing it.
func (c *Core) awaitRebuild(ctx context.Context, id uint64) (rebuilt bool) {
	if ctx.Value(noFetchKey{}) != nil {
		return false
	}
	for start := time.Now(); time.Since(start) < rebuildPatience; {
		if _, rebuilding := c.gate.Load(id); !rebuilding {
			return true
		}
		// A client that has just started has yet to connect.
		if !c.connected.Load() && time.Since(start) > retryDelay || !clock.Sleep(ctx, settleTick) {
			break
		}
	}
	return false
}

// rebuildWhenReady runs, with the core locked, at least once a second while in doubt.
func (c *Core) rebuildWhenReady() {
	if c.rebuildRunning || !c.welcomed || !c.connected.Load() {
		return
	}
	job := c.judgeUnheardOf
	if c.inDoubt() || c.nextToRebuild() != nil {
		c.index.Put(doubtTable.key(), present) // A folder may come back long after the others were rebuilt.
		job = c.rebuildAll
	} else if len(c.unclaimed) == 0 {
		return
	}
	c.rebuildRunning = true
	c.spawn(func() {
		if err := job(); err != nil && c.ctx.Err() == nil {
			c.cfg.Logger.Warn("cannot rebuild the index yet", "error", err)
			c.pause(retryDelay)
		}
		c.locked(func() { c.rebuildRunning = false })
		c.attend.raise()
	})
}

func (c *Core) rebuildAll() error {
	for {
		var f *folder
		c.locked(func() { f = c.nextToRebuild() })
		if f == nil {
			break
		}
		if err := c.rebuild(f); err != nil {
			return err
		}
	}
	// What is left was in flight in folders that this device no longer has.
	if err := c.settleUnclaimed(c.unclaimedOf(nil), func(*wire.Content) bool { return false }); err != nil {
		return err
	}
	// Tidying first lets go of the bodies that the journal still named.
	if err := errors.Join(c.store.Tidy(), c.sweepLeftovers()); err != nil {
		return err
	}
	c.locked(func() {
		if c.nextToRebuild() == nil {
			c.index.Delete(doubtTable.key())
		}
	})
	return nil
}

func (c *Core) rebuild(f *folder) error {
	if err := c.catchUp(f); err != nil {
		return err
	}
	if err := c.settle(false); err != nil {
		return err
	}
	r := c.newRebuilder(f)
	for _, step := range []func() error{r.adoptPlainFiles, r.adoptLooseBodies, r.recallHistory, r.settleInFlight, r.settleStrangers} {
		if err := step(); err != nil {
			return err
		}
	}
	c.locked(func() {
		f.Rebuilding = false
		c.saveFolder(f)
		c.markDeep(f)
		c.uploadable.raise()
	})
	c.eachEntry(f, func(e *file) {
		if c.revisit(e); r.needRepair[e.id] && e.Saved != nil {
			c.noteDamaged(e, errRebuilding)
		}
	})
	return nil
}

// catchUp waits until the remote tree is current, and the stale queue has been answered as far as it can be.
func (c *Core) catchUp(f *folder) error {
	if err := c.until(c.ctx, func() bool { return !f.Writer || !f.committing && len(readyOps(f.queue)) == 0 }); err != nil {
		return err
	}
	heads, err := c.heads(c.ctx)
	if err != nil {
		return err
	}
	head, asked := heads[f]
	if !asked {
		return errNotCaughtUp
	}
	return c.until(c.ctx, func() bool { return !f.Member || f.Cursor != nil && f.Cursor.Seq >= head })
}

// unclaimedOf lists what was in flight in a folder, or in any if f is nil.
func (c *Core) unclaimedOf(f *folder) (found []content.Recovered) {
	c.locked(func() {
		found = slices.DeleteFunc(slices.Clone(c.unclaimed), func(r content.Recovered) bool { return f != nil && r.Name.Folder != f.Id })
	})
	return found
}

// settleUnclaimed quarantines the saves and drafts that the index forgot, unless their content is safe.
func (c *Core) settleUnclaimed(unclaimed []content.Recovered, safe func(*wire.Content) bool) error {
	lost := verdict.OfFound(verdict.Found{RecordGone: true})
	for _, found := range unclaimed {
		var err error
		kept := true
		switch {
		case found.Draft != nil && found.Draft.Size() > 0:
			_, err = found.Draft.SetAside(string(lost) + ": it was being written when the index was lost")
		case found.Draft != nil:
			found.Draft.Discard()
			kept = false
		case found.Download || found.Version.Manifest().Content.Size == 0 || safe(found.Version.Manifest().Content):
			kept = false
		default:
			_, err = found.Version.SetAside(string(lost) + ": the index lost this save before it was sent")
		}
		if err != nil {
			return err
		}
		if found.Version != nil {
			found.Version.Retire()
			found.Version.Close()
		}
		c.locked(func() {
			c.unclaimed = slices.DeleteFunc(c.unclaimed, func(other content.Recovered) bool { return other.ID == found.ID })
			c.index.Delete(unheardTable.key(uint64(found.ID)))
			if c.announceChange(); kept {
				c.noteIncident(found.Name.Path, lost)
			}
		})
	}
	if len(unclaimed) == 0 {
		return nil
	}
	return c.store.Tidy()
}

// recallHistory looks for what is still unexplained among the revisions that have been replaced.
func (r *rebuilder) recallHistory() error {
	unexplained := map[contentKey]string{}
	for _, found := range r.unclaimed {
		if found.Version != nil && !found.Download {
			unexplained[keyOf(found.Version.Manifest().Content)] = pathInFolder(found.Name.Path)
		}
	}
	var paths []string
	for _, stranger := range r.strangers {
		unexplained[keyOf(stranger.Content)] = stranger.path
		if len(r.lacking) > 0 { // Even a copy of another file may be an earlier revision of its own.
			paths = append(paths, stranger.path)
		}
	}
	for k, path := range unexplained {
		if !r.safe[k] {
			paths = append(paths, path)
		}
	}
	slices.Sort(paths)
	if paths = slices.Compact(paths); len(paths) > maxHistoryQuestions {
		return r.recall("", unexplained)
	}
	for _, path := range paths {
		_ = r.recall(path, unexplained) // The servers may never have heard of that path.
	}
	if r.anyUnsafe(unexplained) {
		return r.recall("", unexplained)
	}
	return nil
}

func (r *rebuilder) anyUnsafe(contents map[contentKey]string) bool {
	for k := range contents {
		if !r.safe[k] {
			return true
		}
	}
	return false
}

func (r *rebuilder) recall(path string, sought map[contentKey]string) error {
	request := &wire.HistoryRequest{Folder: r.folder.Id, Path: []byte(path)}
	for {
		reply, err := r.cfg.Remote.History(r.ctx, request)
		if err != nil {
			return err
		}
		for _, revision := range reply.Revisions {
			k := keyOf(revision.Content)
			if _, ok := sought[k]; ok && revision.Kind == wire.Kind_FILE && !revision.Deleted && revision.Check() == nil {
				r.safe[k], r.recalled[k] = true, append(r.recalled[k], revision)
			}
			if _, shown := r.standing[string(revision.Id)]; shown {
				r.standing[string(revision.Id)] = revision.Seq
			}
			request.AfterSeq = revision.Seq
		}
		if !reply.More || len(reply.Revisions) == 0 {
			return nil
		}
	}
}

func (r *rebuilder) settleInFlight() error {
	err := r.settleUnclaimed(r.unclaimed, func(c *wire.Content) bool { return r.safe[keyOf(c)] })
	for _, found := range r.unclaimed {
		if found.Version != nil && err == nil {
			r.safe[keyOf(found.Version.Manifest().Content)] = true // One copy in quarantine is enough.
		}
	}
	return err
}

func storedAs(manifest content.Manifest) *entry.Stored {
	return &entry.Stored{Content: manifest.Content, Body: uint64(manifest.Body), Record: manifest.Record}
}
