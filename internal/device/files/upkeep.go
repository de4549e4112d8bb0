package files

import (
	"maps"
	"time"
)

// upkeepLoop does what waits for a time or has to be tried again. It sleeps while there is none.
func (c *Core) upkeepLoop() {
	var retryAt time.Time
	for {
		var retry bool
		var timer <-chan time.Time
		c.publishDue(false)
		c.locked(func() {
			c.hearDamage()
			c.endLingering()
			c.moves().Review()
			if len(c.wanted) == 0 {
				c.supply.Release()
			}
			if retry = c.retryNow || !time.Now().Before(retryAt); retry {
				c.retryNow, retryAt = false, time.Now().Add(retryDelay)
				c.retry()
			}
			c.errands.Start(retry)
			c.rebuilder.Step(c.welcomed && c.connected.Load())
			if c.wakeAt = c.nextDeadline(retryAt); !c.wakeAt.IsZero() {
				timer = time.After(c.wakeAt.Sub(c.cfg.Stopwatch()))
			}
		})
		select {
		case <-timer:
		case <-c.attend:
		case <-c.ctx.Done():
			return
		}
	}
}

// nextDeadline returns when, by the stopwatch, upkeep next has work, or zero. Waking
// any later would leave that work to whatever else happens to wake it, such as a read.
func (c *Core) nextDeadline(retryAt time.Time) (first time.Time) {
	consider := func(deadline time.Time) {
		if first.IsZero() || deadline.Before(first) {
			first = deadline
		}
	}
	for _, wait := range c.due {
		consider(wait.Until)
	}
	now := c.cfg.Stopwatch()
	if len(c.lingering) > 0 {
		consider(now.Add(time.Until(c.lingering[0].lingerUntil)))
	}
	if c.troubled() {
		consider(now.Add(time.Until(retryAt)))
	}
	return first
}

func (c *Core) troubled() bool {
	return len(c.stalled)+len(c.damaged)+c.errands.Len()+c.supply.Kept()+c.rounds.Unhashed()+c.rules.Undecided()+c.postponed.Files()+len(c.defeats) > 0 || c.mirror.Failing() || c.rebuilder.HasWork() || c.halted
}

// retry has another go at whatever failed.
func (c *Core) retry() {
	maps.DeleteFunc(c.examined, func(_ *op, at time.Time) bool { return time.Since(at) > examineAgain })
	for k := range c.damaged {
		if e := c.get(k); !e.exists() || e.Saved == nil || e.LastWhole() == nil {
			delete(c.damaged, k) // Those bytes are gone. Until then, a revision that is built on them inherits the damage.
			c.announceChange()
		} else if c.connected.Load() && !e.Saved.Partial {
			c.wantRepair(e)
			c.examineResting(e)
		}
	}
	if c.connected.Load() {
		for k := range c.stalled {
			if e := c.get(k); e != nil {
				c.want(k, e.Remote.GetContent())
			} else {
				delete(c.stalled, k)
			}
		}
	}
	if c.halted {
		c.unsettled.raise()
	}
	c.mirror.Retry()
	c.rounds.RetryHashing()
	c.rules.Retry()
	c.postponed.Sweep()
	c.reviewDefeats()
}
