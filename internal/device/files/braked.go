package files

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"vouch/internal/device/content"
	"vouch/internal/device/deferral"
	"vouch/internal/device/entry"
	"vouch/internal/device/outbox"
	"vouch/internal/wire"
)

const (
	// discardRounds is how often a discard takes in what was changed while it ran.
	discardRounds = 3
	// parallelAsides lets copies to quarantine share their fsyncs.
	parallelAsides = 32
	brakedReason   = "discarded: the brake stopped it"
	noRoomReason   = "discarded: the servers had no room for it"
	noAccess       = "this device may no longer write there"
)

var errStillChanging = errors.New("a program is still changing files there: stop it first")

// waitsForPerson reports a folder whose queue will not move by itself.
func (f *folder) waitsForPerson() bool { return !f.Writer || f.queue.Deferral.AwaitsApproval() }

func (f *folder) unsent() []*op {
	return slices.DeleteFunc(slices.Clone(f.queue.Ops), func(o *op) bool { return o.State == outbox.Answered || o.State == outbox.Gone })
}

// braked returns each braked file's last op.
func (c *Core) braked(f *folder) []*op {
	if !f.queue.Deferral.Braked() {
		return nil
	}
	return slices.DeleteFunc(f.unsent(), func(o *op) bool { return c.queued[o.key()][len(c.queued[o.key()])-1] != o })
}

// pathOfOp names an op by its file, if its own place is in a directory that has since been forgotten.
func (c *Core) pathOfOp(o *op) string {
	if e := c.get(o.key()); e != nil && !c.reachesRoot(o.folder, o.Op.Place) {
		return c.path(e)
	}
	return c.pathAt(o.folder, o.Op.Place)
}

func (c *Core) reachesRoot(f *folder, place *wire.Place) bool {
	for depth := 0; place != nil && depth <= wire.MaxDepth; depth++ {
		directory := c.get(key{f, place.Directory})
		if directory == nil || directory.isRoot() {
			return directory != nil
		}
		place = whereabouts(directory)
	}
	return false
}

// concerns reports whether an op's file is, was or would be at or under a path.
func (c *Core) concerns(f *folder, q *entry.Queued, path string) bool {
	places := []*wire.Place{q.Op.Place, q.From}
	if e := c.get(key{f, q.Entry}); e != nil {
		places = append(places, whereabouts(e), e.Remote.GetPlace())
	}
	return path == f.Name || slices.ContainsFunc(places, func(place *wire.Place) bool {
		return c.reachesRoot(f, place) && strings.HasPrefix(c.pathAt(f, place)+"/", path+"/")
	})
}

// Unsent counts the files at or under a path whose changes have yet to be committed.
func (c *Core) Unsent(ctx context.Context, path string) (int, error) {
	if err := c.queueSettling(ctx); err != nil {
		return 0, err
	}
	var ops []*op
	c.locked(func() {
		if f := c.folderNamed(strings.SplitN(path, "/", 2)[0]); f != nil {
			ops = f.unsent()
		}
	})
	files := map[key]bool{}
	inChunks(c, ops, func(o *op) {
		if c.concerns(o.folder, o.Queued, path) {
			files[o.key()] = true
		}
	})
	return len(files), nil
}

// SavedSoFar queues the changes made so far, and returns a time that none in a folder is dated after.
func (c *Core) SavedSoFar(ctx context.Context, folder uint64) (latestNs int64, _ error) {
	err := c.queueSettling(ctx)
	c.locked(func() {
		latestNs = c.now()
		for _, o := range c.folderWithID(folder).queue.Ops {
			latestNs = max(latestNs, o.Op.SavedNs)
		}
	})
	return latestNs, err
}

func (c *Core) queueSettling(ctx context.Context) error {
	if err := c.AwaitWriters(ctx); err != nil {
		return err
	}
	return c.awaitSettling(ctx)
}

// Released takes the servers' word that a folder's brake is off.
func (c *Core) Released(folder uint64) {
	c.locked(func() {
		f := c.folderWithID(folder)
		c.retryDeferred() // First, so that it notes what has waited.
		f.queue.Deferral.Released()
		c.saveDeferral(f)
		f.queue.Deferral.Retry()
	})
}

// IsUnbrakedFile reports a file, and no directory, in a folder where the brake is off.
func (c *Core) IsUnbrakedFile(path string) (is bool) {
	c.locked(func() {
		e, err := c.findKnown(path)
		is = err == nil && !e.isDir() && !e.folder.queue.Deferral.Braked()
	})
	return is
}

// Discarded is what became of a discard of braked work.
type Discarded struct {
	Folder      uint64 // Zero unless the brake is on.
	Files, Left int
}

// DiscardBraked takes back the changes that are braked, or wait for room or for write access, at or under a path, which need not exist any
// more. What they saved goes to quarantine first, and their files then follow the servers.
func (c *Core) DiscardBraked(ctx context.Context, path string) (done Discarded, err error) {
	var f *folder
	var reason string
	c.locked(func() {
		switch f = c.folderNamed(strings.SplitN(path, "/", 2)[0]); {
		case f == nil:
		case f.queue.Deferral.Braked():
			done.Folder, reason = f.Id, brakedReason
		case f.queue.Deferral.ShortOfRoom():
			reason = noRoomReason
		case !f.Writer && len(f.queue.Ops) > 0:
			reason = "discarded: " + noAccess
		}
	})
	if reason == "" {
		return done, nil
	}
	kept := map[*op]bool{}
	for range discardRounds {
		if err := c.queueSettling(ctx); err != nil {
			return done, err
		}
		if err := c.await(ctx, func() bool {
			return !slices.ContainsFunc(f.queue.Front(), func(o *op) bool { return o.State == outbox.Sent })
		}); err != nil {
			return done, err
		}
		if f.Rebuilding { // Its ops' bytes cannot be opened yet.
			c.unlock()
			return done, errors.New("the index is being rebuilt: try again after `vouch wait`")
		}
		ops := c.chooseBraked(f, path)
		fresh := slices.DeleteFunc(slices.Clone(ops), func(o *op) bool { return kept[o] || o.Op.Content.SizeVT() == 0 })
		if len(fresh) == 0 {
			done.Files, done.Left = c.takeBack(f, ops), len(c.braked(f))
			if reason == noRoomReason {
				c.retryDeferred() // What was behind it may fit.
			}
			c.unlock()
			defer c.withdrawals.Raise()
			return done, c.index.Sync() // Or a power cut could bring them back once the brake is off.
		}
		c.unlock()
		if err := c.keepBraked(ctx, fresh, reason); err != nil {
			return done, fmt.Errorf("nothing was discarded, since it cannot be kept in quarantine: %w", err)
		}
		for _, o := range fresh {
			kept[o] = true
		}
	}
	return done, errStillChanging
}

func (c *Core) chooseBraked(f *folder, path string) []*op {
	if f.Writer && !f.queue.Deferral.Braked() && !f.queue.Deferral.ShortOfRoom() { // It has been approved meanwhile.
		return nil
	}
	for _, k := range slices.Collect(maps.Keys(c.due)) {
		if e := c.get(k); e != nil && k.folder == f {
			c.publish(e, true)
		}
	}
	ops := slices.DeleteFunc(f.unsent(), func(o *op) bool { return o.State == outbox.Failing })
	queue := make([]*entry.Queued, len(ops))
	for i, o := range ops {
		queue[i] = o.Queued
	}
	chosen := deferral.Discarded(queue, func(q *entry.Queued) bool { return c.concerns(f, q, path) },
		func(id uint64) *wire.Content { return c.peek(key{f, id}).GetRemote().GetContent() })
	return slices.DeleteFunc(ops, func(o *op) bool { return !chosen[o.Entry] })
}

func (c *Core) keepBraked(ctx context.Context, ops []*op, reason string) error {
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(parallelAsides)
	for _, o := range ops {
		copies.Go(func() error { return c.keepSave(ctx, o, reason) })
	}
	return copies.Wait()
}

func (c *Core) keepSave(ctx context.Context, o *op, reason string) (err error) {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	var version *content.Version
	var path, target string
	c.locked(func() {
		version, path, target = c.bytesOf(o), c.pathOfOp(o), string(o.Op.Content.LinkTarget)
	})
	if version != nil {
		defer version.Close()
		_, err = version.SetAside(reason)
	} else if target != "" {
		_, err = c.quarantine.KeepLink(path, reason, target)
	}
	return err
}

// takeBack drops ops, and returns how many files they concern. Until such a file has caught up
// with the servers it has no parent, so a save on top of the discarded bytes is a conflict copy.
func (c *Core) takeBack(f *folder, ops []*op) int {
	files := map[key]bool{}
	for _, o := range ops {
		files[o.key()] = true
		c.drop(o)
	}
	for _, o := range f.queue.Front() {
		if o.State == outbox.Gone {
			c.index.Put(withdrawnKey(f, o.Op.Id), present)
		}
	}
	f.queue.Compact(len(f.queue.Ops))
	c.hashIfNext(f)
	for k := range files {
		e := c.get(k)
		if e == nil || e.Agreed == nil {
			continue
		}
		if e.Agreed = (&entry.Agreed{Parent: noRevision, Place: e.Agreed.Place}); e.Remote == nil {
			e.Remote = &wire.Revision{Id: noRevision, File: e.id, Kind: e.Kind, Place: e.Agreed.Place, Deleted: true}
		}
		c.save(e)
	}
	return len(files)
}

// takeMaker passes to an op what is known of the program that made the change.
func (c *Core) takeMaker(k key, op *wire.Op) {
	e := c.get(k)
	if op.VersionControl = e != nil && e.ByVersionControl; e == nil {
		return
	} else if op.Verb == wire.Op_DELETE && op.Job == 0 {
		op.Job = e.RemovedBy
	}
	e.ByVersionControl, e.RemovedBy = false, 0
}
