package files

import (
	"context"

	"vouch/internal/clock"
)

// On a full or failing disk a device goes on showing what arrives, though its index cannot
// record that. After a crash the index is then sound, but older than what programs have
// seen. So that start holds lookups until it has caught up, if it can soon.

// regainShown ends with the core no longer forgetful.
func (c *Core) regainShown() {
	ctx, giveUp := context.WithCancel(c.ctx)
	defer giveUp()
	c.background.Go(func() {
		for c.mayHearSoon(c.opened) && clock.Sleep(ctx, settleTick) {
			continue
		}
		giveUp()
	})
	if c.until(ctx, func() bool { return c.welcomed }) == nil {
		heads, _ := c.heads(ctx) // With none there is nothing more to wait for.
		_ = c.until(ctx, func() bool { return c.showsWhatItCan(heads) })
	}
	c.locked(func() {
		for k := range c.stalled {
			c.revisit(c.get(k))
		}
		c.drain()
		c.forgetful = c.ctx.Err() != nil
		c.announceChange()
	})
	c.unsettled.raise()
}

// showsWhatItCan reports whether the log is learned up to the heads, and no download of it is still under way.
func (c *Core) showsWhatItCan(heads map[*folder]uint64) bool {
	for k := range c.wanted {
		if behind, ok := c.incoming[k]; ok && behind.seq <= heads[k.folder] && c.stalled[k] == nil {
			return false
		}
	}
	return c.reviews == 0 && hasLearned(heads)
}
