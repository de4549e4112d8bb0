package files

import (
	"context"

	"vouch/internal/device/sync/ignorefiles"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A colleague may add a rule while this device is away. So after a start, a pause or an
// outage, a new file leaves only once its folder's log has been read, and the rules in it.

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
	if err != nil {
		return
	}
	c.rules.CatchUp(ctx, f.shared(), ignorefiles.Following{
		Head: heads[f], Device: c.cfg.Device, Paged: c.rebuilder.LastProgress, Fetch: c.supply.Fetch,
		HasLearned: func() bool { return hasLearned(heads) }, IsOffline: func() bool { return c.isOffline(f) },
		Behind: func(visit func(tree.Key)) {
			for k := range c.incoming {
				visit(k.shared())
			}
		},
	})
}
