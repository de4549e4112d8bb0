package rpc

import (
	"sync/atomic"
	"time"
)

// Silent ticks of the watchdog before each step.
const (
	callingPingTicks = 1
	idlePingTicks    = 2
	silentTicks      = 3
	reprievedTicks   = 16
)

var (
	pingFrame = newFrame(header{kind: kindPing})
	pongFrame = newFrame(header{kind: kindPong})
)

// liveness is what a connection knows of its peer's silence, and owes it in beats.
type liveness struct {
	ticks    atomic.Int32 // Of the watchdog, since anything arrived, apart from excused ones.
	excused  atomic.Int32 // Ticks in which the peer's next beat was not yet due.
	promised atomic.Int64 // The period of the peer's beats, or zero.
	beat     atomic.Pointer[Frame]
}

func (l *liveness) heard() {
	l.ticks.Store(0)
	l.excused.Store(0)
}

// excuse spends a tick in waiting for a slow beat. It keeps the count just short of a call's
// first ping, so that a call which begins meanwhile is watched as closely as ever.
func (l *liveness) excuse(tick time.Duration) bool {
	waited := time.Duration(l.excused.Load()+idlePingTicks) * tick
	if l.ticks.Load() != callingPingTicks || waited >= time.Duration(l.promised.Load()) {
		return false
	}
	l.excused.Add(1)
	return true
}

// watch ends a silent connection. Counting ticks, not time, means that pausing
// this process blames no peer.
func (c *Conn) watch(tick time.Duration, onSilence, onMidFrame func(*Conn)) {
	limit := int32(silentTicks)
	if onSilence != nil {
		limit = reprievedTicks
	}
	repeat(tick, func() time.Duration {
		if c.ctx.Err() != nil {
			return 0
		}
		if c.socket.midFrame.Swap(false) { // On a slow link, one TLS record can take several ticks.
			c.alive.heard()
			if onMidFrame != nil {
				onMidFrame(c)
			}
		}
		calling := c.calling()
		if !calling && c.alive.excuse(tick) {
			return tick
		}
		switch silent := c.alive.ticks.Add(1) - 1; {
		case silent >= limit:
			go c.fail(Errorf(Unavailable, "no answer for %v", time.Duration(limit)*tick))
		case silent == silentTicks:
			onSilence(c)
		case silent >= idlePingTicks, silent >= callingPingTicks && calling:
			c.enqueue(pingFrame)
		}
		return tick
	})
}

// Silent reports whether the peer has left a ping unanswered.
func (c *Conn) Silent() bool { return c.alive.ticks.Load() > silentTicks }

// Doubt pings the peer now, without waiting for its beat. It counts as silent unless it is heard within two ticks.
func (c *Conn) Doubt() {
	if ticks := c.alive.ticks.Load(); ticks < idlePingTicks && c.alive.ticks.CompareAndSwap(ticks, idlePingTicks) {
		c.enqueue(pingFrame)
	}
}

// Beat sends a sign of life whenever nothing has been sent for period, so that the peer need
// not ask. That is one packet, where a ping and its answer are two. Each names the period,
// and the peer waits that long unless it has a call in flight. A later Beat replaces an earlier one.
func (c *Conn) Beat(period time.Duration) {
	beat := new(newFrame(header{kind: kindBeat, call: uint32(period.Milliseconds())}))
	c.alive.beat.Store(beat)
	c.enqueue(*beat)
	repeat(period, func() time.Duration {
		if c.ctx.Err() != nil || c.alive.beat.Load() != beat {
			return 0
		}
		idle := c.out.idleFor()
		if left := period - idle; left > period/10 {
			return left
		}
		c.enqueue(*beat)
		return period
	})
}

func (c *Conn) calling() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.waiting) > 0
}
