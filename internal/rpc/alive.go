package rpc

import "time"

// Silent ticks of the watchdog before each step.
const (
	idlePingTicks  = 2
	silentTicks    = 3
	reprievedTicks = 16
)

var (
	pingFrame = newFrame(header{kind: kindPing})
	pongFrame = newFrame(header{kind: kindPong})
	beatFrame = newFrame(header{kind: kindBeat})
)

// watch ends a silent connection. Counting ticks, not time, means that pausing
// this process blames no peer.
func (c *Conn) watch(tick time.Duration, onSilence, onMidFrame func(*Conn)) {
	limit := int32(silentTicks)
	if onSilence != nil {
		limit = reprievedTicks
	}
	c.repeat(&c.watchdog, tick, func() time.Duration {
		if c.socket.midFrame.Swap(false) { // On a slow link, one TLS record can take several ticks.
			c.ticks.Store(0)
			if onMidFrame != nil {
				onMidFrame(c)
			}
		}
		switch silent := c.ticks.Add(1) - 1; {
		case silent >= limit:
			c.fail(Errorf(Unavailable, "no answer for %v", time.Duration(limit)*tick))
		case silent == silentTicks:
			onSilence(c)
		case silent >= idlePingTicks, silent > 0 && c.calling():
			c.enqueue(pingFrame)
		}
		return tick
	})
}

// Silent reports whether the peer has left a ping unanswered.
func (c *Conn) Silent() bool { return c.ticks.Load() > silentTicks }

// Beat sends a sign of life whenever nothing has been sent for period, so that
// the peer need not ask. That is one packet, where a ping and its answer are two.
func (c *Conn) Beat(period time.Duration) {
	c.repeat(&c.beats, period, func() time.Duration {
		c.out.mu.Lock()
		left, busy := period-time.Since(c.out.written), c.out.writing
		c.out.mu.Unlock()
		if left > period/slotsPerPeriod*2 {
			return left
		}
		if !busy && c.out.add(packet{frame: beatFrame}) {
			c.write()
		}
		return period
	})
}

// slotsPerPeriod makes all connections' timers fire in a few batches. Waking a
// thread for each one cost more than the work that it woke for.
const slotsPerPeriod = 20

// repeat runs step after the wait that it last returned, until the connection ends.
func (c *Conn) repeat(timer **time.Timer, period time.Duration, step func() time.Duration) {
	toSlot := func(wait time.Duration) time.Duration {
		return wait - time.Duration(time.Now().Add(wait).UnixNano())%max(period/slotsPerPeriod, 1)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	*timer = time.AfterFunc(toSlot(period), func() {
		wait := step()
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.ctx.Err() == nil {
			(*timer).Reset(toSlot(wait))
		}
	})
}

func (c *Conn) calling() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.waiting) > 0
}
