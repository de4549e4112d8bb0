package files

import (
	"context"
	"time"

	"vouch/internal/device/rules/ignore"
	"vouch/internal/device/store/content"
	"vouch/internal/device/sync/ignorefiles"
	"vouch/internal/wire"
)

// A colleague may add a rule while this device is away. So after a start, a pause or an
// outage, a new file leaves only once its folder's log has been read, and the rules in it.

// A device gives up reading a log that stands still or is very long, which its own queue may be the cause of. It outwaits an outage.
const (
	catchUpPatience = 30 * time.Second
	longestCatchUp  = 10 * time.Minute
)

// fallBehind runs as the device goes offline. The syncer asks for no commit until it is back.
func (c *Core) fallBehind() {
	for _, f := range c.all {
		if f.wasAway = true; f.stopCatchUp != nil {
			f.stopCatchUp()
			f.queue.Behind, f.stopCatchUp = false, nil
		}
	}
}

// awaitsCatchUp reports whether a file's bytes must stay here for now.
func (c *Core) awaitsCatchUp(k key) bool {
	if !k.folder.wasAway {
		return false
	}
	c.beginCatchUp(k.folder)
	if ops := c.queued[k]; len(ops) > 0 {
		return ops[0].Op.Verb == wire.Op_CREATE
	}
	return c.get(k).Agreed == nil
}

// catchUpToSend leaves the folders that have nothing to send, so that a returning crowd asks the servers little.
func (c *Core) catchUpToSend() {
	for _, f := range c.all {
		if f.wasAway && len(f.queue.Ops) > 0 {
			c.beginCatchUp(f)
		}
	}
}

func (c *Core) beginCatchUp(f *folder) {
	if f.queue.Behind || !c.connected.Load() {
		return
	}
	ctx, stop := context.WithCancel(c.ctx)
	f.queue.Behind, f.stopCatchUp = true, stop
	c.spawn(func() {
		defer stop()
		c.hearRules(ctx, f)
		c.locked(func() {
			if ctx.Err() == nil {
				f.wasAway, f.queue.Behind, f.stopCatchUp = false, false, nil
				c.outbox.Sendable.Raise()
				c.outbox.Uploadable.Raise()
			}
		})
	})
}

// hearRules returns once the rules that the servers have now are in force, or it has given up.
func (c *Core) hearRules(ctx context.Context, f *folder) {
	heads, err := c.heads(ctx, scope{covers: func(other *folder) bool { return other == f }})
	reading, cancel := context.WithTimeout(ctx, longestCatchUp)
	defer cancel()
	patiently := func(step func(context.Context) error) error {
		ctx, cancel := context.WithTimeout(reading, catchUpPatience)
		defer cancel()
		return step(ctx)
	}
	var seq uint64
	var paged time.Time
	for done := false; err == nil && !done; {
		err = patiently(func(ctx context.Context) error {
			return c.until(ctx, func() bool {
				// A rebuild waits for the queue, and takes nothing back from it.
				done = f.Rebuilding || hasLearned(heads)
				learned := min(f.Cursor.GetSeq(), heads[f])
				moved := learned != seq || !c.rebuilder.LastProgress().Equal(paged)
				seq, paged = learned, c.rebuilder.LastProgress()
				return done || moved
			})
		})
	}
	areRead := func() bool { return f.Rebuilding || c.isOffline(f) || !c.rules.AreAwaited(f.shared()) }
	if err == nil && c.until(ctx, areRead) == nil {
		c.heedUnshownRules(ctx, f)
	}
}

// heedUnshownRules applies to the queue those rules that can arrive only after it, since it changes their file or their directory.
func (c *Core) heedUnshownRules(ctx context.Context, f *folder) {
	ctx, cancel := context.WithTimeout(ctx, catchUpPatience)
	defer cancel()
	var unshown []*wire.Revision
	c.locked(func() {
		for k := range c.incoming {
			if k.folder != f {
				continue
			}
			if r := c.peek(k).GetRemote(); ignorefiles.IsFileAt(r.GetPlace()) && r.Content.GetSize() > 0 && r.Content.Size <= ignore.MaxBytes && r.Device != c.cfg.Device {
				unshown = append(unshown, r)
			}
		}
	})
	for _, r := range unshown {
		text, err := c.supply.Fetch(ctx, content.Name{Folder: f.Id, File: r.File}, r.Content.BlockHash(0), int(r.Content.Size))
		if err == nil {
			c.locked(func() { c.rules.Heed(f.shared().Key(r.Place.Directory), text) })
		}
	}
}
