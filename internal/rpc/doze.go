package rpc

import (
	"sync"
	"time"
)

// doze lets the watchdog skip the ticks at which it would only wait for the peer's next beat, so that
// an idle device wakes for nothing but beats. It still pings at the same tick as if it had not.
type doze struct {
	began, tick time.Duration // Ticks are due at whole multiples after began.
	step        step

	mu    sync.Mutex
	on    bool
	alarm *time.Timer
}

// tickAfter returns when the first tick after a time is due.
func (d *doze) tickAfter(t time.Duration) time.Duration {
	return d.began + (t - d.began).Truncate(d.tick) + d.tick
}

func (l *liveness) firstSilentTick() time.Duration {
	return l.doze.tickAfter(time.Duration(l.heardAt.Load()))
}

// untilPing returns how long it is until the peer's next beat is overdue.
func (l *liveness) untilPing() time.Duration {
	first := l.firstSilentTick()
	return max(first+idlePingTicks*l.doze.tick, l.doze.tickAfter(first+time.Duration(l.promised.Load())-1)) - sinceStart()
}

// beginDoze runs at a tick, and reports whether the next has been arranged for.
func (c *Conn) beginDoze() bool {
	l, d := &c.alive, &c.alive.doze
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.on = l.promised.Load() > 0 && !l.doubted.Load() && l.ticks.Load() <= callingPingTicks && l.untilPing() > 0 && !c.calling(); !d.on {
		return false
	}
	if d.alarm == nil {
		d.alarm = time.AfterFunc(l.untilPing(), l.missBeat)
	} else {
		d.alarm.Reset(l.untilPing())
	}
	return true
}

func (l *liveness) heardBeat(period time.Duration) {
	l.doze.mu.Lock()
	defer l.doze.mu.Unlock()
	if l.promised.Store(int64(period)); l.doze.on {
		l.doze.alarm.Reset(l.untilPing())
	}
}

// missBeat only pings, however late it runs, so pausing this process blames no peer.
func (l *liveness) missBeat() {
	if l.endDoze() {
		if l.untilPing() <= 0 {
			l.ticks.Store(idlePingTicks)
		}
		if wait := l.doze.step(); wait > 0 {
			repeat(wait, l.doze.step)
		}
	}
}

// rouse has the watchdog tick again. A call that begins in a doze is so watched as closely as ever.
func (l *liveness) rouse() {
	if l.endDoze() {
		now := sinceStart()
		if now >= l.firstSilentTick() {
			l.ticks.CompareAndSwap(0, callingPingTicks)
		}
		repeat(l.doze.tickAfter(now)-now, l.doze.step)
	}
}

func (l *liveness) endDoze() (wasOn bool) {
	l.doze.mu.Lock()
	defer l.doze.mu.Unlock()
	if wasOn, l.doze.on = l.doze.on, false; wasOn {
		l.doze.alarm.Stop()
	}
	return wasOn
}
