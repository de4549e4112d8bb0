package files

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"
	"time"

	"vouch/internal/device/report"

	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/wire"
)

const progressEvery = 200 * time.Millisecond

// keepOf is chosenFor, except that a file which a person has locked here is pinned: they may work on it offline.
func (c *Core) keepOf(e *file) entry.Keep {
	if e.exists() && e.Kind == wire.Kind_FILE {
		if lock := e.folder.locks.Of(e.id, e.Place); lock != nil && c.foreign(lock) == nil && !lock.Automatic {
			return entry.Keep_PINNED
		}
	}
	return c.chosenFor(e)
}

// chosenFor returns the choice made for an entry, or for the nearest directory above it.
func (c *Core) chosenFor(e *file) entry.Keep {
	for depth := 0; e != nil && depth <= wire.MaxDepth; depth++ {
		if e.Keep != entry.Keep_INHERIT || e.isRoot() {
			return e.Keep
		}
		e = c.get(key{e.folder, whereabouts(e).GetDirectory()})
	}
	return entry.Keep_INHERIT
}

// choose sets what is kept at a path, in place of those choices beneath it that overrides picks.
func (c *Core) choose(path string, keep entry.Keep, overrides func(entry.Keep) bool, visit func(*file)) error {
	var top key
	var err error
	c.locked(func() {
		var e *file
		if e, err = c.findKnown(path); err != nil {
			return
		}
		if keep == entry.Keep_ON_DEMAND && c.chosenFor(e) == entry.Keep_PINNED {
			err = errors.New("it is pinned: run `vouch unpin` first")
			return
		}
		if keep == entry.Keep_ON_DEMAND {
			c.index.Put(evictedTable.in(e.folder), present)
		}
		if top = e.key; overrides(c.chosenFor(e)) {
			e.Keep = keep
			c.save(e)
		}
	})
	if err != nil {
		return err
	}
	c.eachBeneath(top, func(e *file) {
		if e.key != top && e.Keep != entry.Keep_INHERIT && overrides(e.Keep) {
			e.Keep = entry.Keep_INHERIT
			c.save(e)
		}
		visit(e)
	})
	return nil
}

// Pin downloads a file or a tree and keeps it. If that cannot be done now, it stays pinned and arrives later.
func (c *Core) Pin(ctx context.Context, path string, progress report.Progress) error {
	var missing []key
	var done, total int64
	err := c.choose(path, entry.Keep_PINNED, func(entry.Keep) bool { return true }, func(e *file) {
		if e.Saved.GetPartial() {
			missing, total = append(missing, e.key), total+int64(e.Saved.Content.GetSize())
			delete(c.stalled, e.key)
			c.want(e.key, e.Saved.Content)
			c.noteStarved()
			c.tooLittle = math.MinInt64
		}
	})
	for ; len(missing) > 0 && err == nil; missing = missing[1:] {
		var size int64
		size, err = c.awaitWhole(ctx, missing[0], func(fetched int64) {
			if progress != nil {
				progress(min(done+fetched, total), total)
			}
		})
		done += size
	}
	if err != nil {
		return fmt.Errorf("pin %s: %w", path, err)
	}
	return c.settle(false)
}

// awaitWhole reports, now and then, how much of the file has come.
func (c *Core) awaitWhole(ctx context.Context, k key, report func(fetched int64)) (size int64, failure error) {
	var fetched int64
	whole := func() bool {
		if t := c.wanted[k]; t != nil {
			fetched = t.fetched.Load()
		}
		e := c.get(k)
		if !e.exists() || !e.Saved.GetPartial() {
			if e != nil {
				size = int64(e.Saved.GetContent().GetSize())
			}
			return true
		}
		if failure = c.stalled[k]; failure == nil && !c.connected.Load() {
			failure = errors.New("the servers cannot be reached; it will arrive once they can")
		}
		c.want(k, e.Saved.Content)
		return failure != nil
	}
	for {
		report(fetched)
		round, cancel := context.WithTimeout(ctx, progressEvery)
		err := c.until(round, whole)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return size, errors.Join(err, failure)
		}
	}
}

// Unpin lets the budget evict a file or a tree.
func (c *Core) Unpin(path string) error {
	if err := c.choose(path, entry.Keep_UNPINNED, func(keep entry.Keep) bool { return keep == entry.Keep_PINNED }, func(*file) {}); err != nil {
		return fmt.Errorf("unpin %s: %w", path, err)
	}
	c.rebalance.raise()
	return nil
}

// evictBatch files are freed at a time, each batch at the cost of syncing the disk.
const evictBatch = 8192

// Evict frees a file or a tree, apart from what is unsaved or pinned, and keeps it on demand. Progress counts files.
func (c *Core) Evict(path string, progress report.Progress) (freed int64, err error) {
	var stored []key
	var whole bool
	var unconfirmed error
	list := func(e *file) {
		if c.evictable(e) && (!e.Saved.Partial || c.cachedBytes(e.Saved.Body) > 0) {
			stored, whole = append(stored, e.key), whole || !e.Saved.Partial
		}
	}
	if err = c.settle(false); err == nil || errors.Is(err, syscall.ENOSPC) { // Freeing room needs none.
		err = c.eachAt(path, list)
	}
	if whole {
		unconfirmed = c.confirmHistory(stored[0].folder)
	}
	confirmed, lacking := whole && unconfirmed == nil, 0
	if err == nil && unconfirmed == nil { // A choice that failed must not take effect later.
		stored = nil
		err = c.choose(path, entry.Keep_ON_DEMAND, func(keep entry.Keep) bool { return keep != entry.Keep_PINNED }, list)
	}
	for done := 0; err == nil; {
		batch := stored[done:min(done+evictBatch, len(stored))]
		var there onServers
		if confirmed {
			there, unconfirmed = c.findOnServers(batch)
			confirmed = unconfirmed == nil
		}
		inChunks(c, batch, func(k key) {
			if e := c.get(k); c.evictable(e) && there.covers(e) {
				freed += c.evict(e)
			}
		})
		lacking += there.lacking
		c.measureCache()
		if err = c.settle(true); errors.Is(err, syscall.ENOSPC) {
			err = c.settle(true) // The first round has made room for itself.
		}
		if done += len(batch); done == len(stored) {
			break
		} else if progress != nil {
			progress(int64(done), int64(len(stored)))
		}
	}
	if lacking > 0 {
		err = errors.Join(err, fmt.Errorf("%d files stay, since the servers lack some of their bytes: ask an administrator to run 'vouch admin fsck --repair'", lacking))
	}
	if err = errors.Join(err, unconfirmed); err != nil {
		return freed, fmt.Errorf("evict %s: %w", path, err)
	}
	return freed, nil
}

// eachAt visits what is at or beneath a path.
func (c *Core) eachAt(path string, visit func(*file)) (err error) {
	var top key
	c.locked(func() {
		var e *file
		if e, err = c.findKnown(path); err == nil {
			top = e.key
		}
	})
	if err == nil {
		c.eachBeneath(top, visit)
	}
	return err
}

// Usage is how much of a file or a tree is on this device.
type Usage struct {
	Path   string `json:"path"`
	Files  int64  `json:"files"`
	Size   int64  `json:"size"`
	Stored int64  `json:"stored_bytes"`
	Pinned int64  `json:"pinned_bytes"`
}

// Usage adds up the saved files at a path.
func (c *Core) Usage(path string) (usage Usage, err error) {
	usage.Path = path
	err = c.eachAt(path, func(e *file) {
		if e.Kind != wire.Kind_FILE {
			return
		}
		size := int64(e.Saved.GetContent().GetSize())
		usage.Files, usage.Size, usage.Stored = usage.Files+1, usage.Size+size, usage.Stored+entry.StoredBytes(e.Entry)
		if e.Saved.GetPartial() && c.index.Get(cachedTable.in(e.folder, e.id)) != nil {
			usage.Stored += c.cachedBytes(e.Saved.Body)
		}
		if c.keepOf(e) == entry.Keep_PINNED {
			usage.Pinned += size
		}
	})
	if err != nil {
		return usage, fmt.Errorf("%s: %w", path, err)
	}
	return usage, nil
}

// evictable reports whether the servers could give back all that a file holds here.
func (c *Core) evictable(e *file) bool {
	return e.exists() && e.Kind == wire.Kind_FILE && e.Saved.GetContent().GetSize() > 0 && e.folder.Member && !e.folder.Rebuilding &&
		e.ShowsRemote() && len(c.queued[e.key]) == 0 && e.Draft == nil && e.Unsent == nil && !e.Saved.Fresh &&
		!e.OnlyCopy && !c.hasOtherNames(e) && !isRulesFile(e.Place) && !c.inUse(e) && !c.keepsBytes(e)
}

// keepsBytes reports whether a pin or a lock forbids eviction. Either keeps only a file that is whole or whose rest fits,
// since reading any other would fill the disk for good.
func (c *Core) keepsBytes(e *file) bool {
	return c.keepOf(e) == entry.Keep_PINNED && (!e.Saved.Partial || content.BytesOf(e.Saved.Content)-c.cachedBytes(e.Saved.Body) <= c.diskRoom())
}

// hasOtherNames is false for a file whose hard links have all gone again.
func (c *Core) hasOtherNames(e *file) bool {
	return e.Link != 0 && slices.ContainsFunc(c.lastParts(linkTable.in(e.folder, e.Link)), func(id uint64) bool { return id != e.id })
}

// evict drops a file's bytes, and returns how many there were.
func (c *Core) evict(e *file) int64 {
	c.clearSpentJournals(e)
	old, n := e.Saved, c.byEntry[e.key]
	freed := entry.StoredBytes(e.Entry)
	if old.Partial {
		freed = c.cachedBytes(old.Body)
	}
	if _, measured := c.parts[e.key]; measured {
		c.unmeasured[e.key] = struct{}{}
	}
	delete(c.damaged, e.key)
	delete(c.stalled, e.key)
	if n != nil {
		c.cfg.Kernel.InvalidateNode(n.id)
	}
	if n != nil && n.version != nil && old.Partial && c.index.Get(sharedTable.key(old.Body)) == nil {
		// A stream through a file larger than the disk must lose what it has read.
		version := n.version.Retain()
		c.afterwards(func() {
			defer version.Close()
			_ = version.Evict() // If it is refused, the next round picks something else.
		})
		return freed
	}
	if old.Partial && freed == 0 {
		return 0
	}
	e.Saved, e.Link = c.absent(old.Attributes, old.Content), 0
	e.Saved.Coming = old.Coming
	e.Saved.CtimeNs, e.Saved.Foreign, e.Saved.BuiltOn, e.Saved.ArrivedNs = old.CtimeNs, old.Foreign, old.BuiltOn, old.ArrivedNs
	c.save(e)
	return freed
}

// onDemand reports whether a remote revision is kept on demand.
// If not, the room for them is taken.
func (c *Core) onDemand(e *file) bool {
	if _, coming := c.reserved[e.key]; e.Remote.Content.GetSize() == 0 || isRulesFile(e.Remote.Place) {
		return false
	} else if keep := c.keepOf(e); keep == entry.Keep_ON_DEMAND || keep == entry.Keep_PINNED || coming {
		return keep == entry.Keep_ON_DEMAND
	}
	// A full disk never takes away a file that is here: it is kept while its download waits.
	here := entry.StoredBytes(e.Entry)
	return !c.reserve(e.key, c.weigh(e.Remote.Content)-here, here == 0)
}
