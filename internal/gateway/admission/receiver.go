package admission

import (
	"slices"
	"time"
)

// Deliveries limits the bytes of commits and updates that are on their way to one gateway's devices.
func Deliveries() Limit {
	return Limit{Floor: 16 << 20, Least: LeastDeliveries(0), Span: time.Second, Target: 100 * time.Millisecond}
}

// LeastDeliveries keeps ordinary work going if devices are late for reasons of their own.
func LeastDeliveries(connections int) int { return 2<<20 + connections*2<<10 }

// mostOfOne is the part of a limit that one receiver counts for. Two are less than a key may hold.
const mostOfOne = 5

// Receiver keeps one receiver's own slowness from filling or shrinking a limit. It counts for only a fifth of it,
// and for nothing while it is silent, or late when most are prompt. The zero value is ready.
type Receiver struct {
	counted int
	owed    int       // Answers.
	heard   time.Time // The last answer, or when one was first owed.
	slow    bool
}

type receivers struct {
	lead     int64         // Their prompt answers, less their late ones.
	sending  time.Duration // What the gateway's own processors add to a save.
	lastLate [2]*Receiver  // It takes a third to shrink the limit further.
}

// Sent is bytes on their way to a receiver.
type Sent struct {
	Ticket
	to             *Receiver
	whole, counted int // The bytes that steer the limit, and those that fill it.
	leadBefore     int64
	overdue        bool
}

// Send counts work that has left already. A receiver that has owed an answer for patience is silent.
func (l *Line[K]) Send(now time.Time, key K, to *Receiver, work Work, patience time.Duration) *Sent {
	s := &Sent{to: to, leadBefore: l.lead}
	if to.owed++; to.owed == 1 {
		to.heard = now
	}
	if !to.slow && now.Sub(to.heard) < patience {
		s.whole, s.counted = work.Bytes, max(min(work.Bytes, l.Size(now)/mostOfOne-to.counted), 0)
	}
	to.counted, s.Work = to.counted+s.counted, Work{Bytes: s.counted, Rank: work.Rank}
	if l.Force(now, key, &s.Ticket); s.share.held > l.Size(now) { // One piece of work that is larger than the limit is late by its own size.
		s.whole = 0
	}
	return s
}

// Unqueued is how long a message may take with nothing ahead of it, on a modest link or one that has been idle.
func Unqueued(roundTrip time.Duration, bytes int) time.Duration {
	return roundTrip + time.Duration(bytes)*100*time.Millisecond>>20
}

// Due is how long an answer may take and be prompt.
func (l *Line[K]) Due() time.Duration { return l.Span / mostHeld }

// Overdue hears that an answer is no longer prompt. If most others have been, that is its receiver's own slowness, and it leaves.
func (l *Line[K]) Overdue(now time.Time, s *Sent) {
	if !s.overdue {
		s.overdue = true
		l.lead--
	}
	if s.to.slow = l.lead > s.leadBefore; s.to.slow {
		l.Leave(now, &s.Ticket)
	}
}

// Arrive hears a receiver's answer, which could have taken as long as unqueued in any case.
func (l *Line[K]) Arrive(now time.Time, s *Sent, unqueued time.Duration) {
	to, took := s.to, now.Sub(s.since)
	if to.owed, to.counted, to.heard, to.slow = to.owed-1, to.counted-s.counted, now, false; took <= l.Due() {
		l.lead++
	} else {
		l.Overdue(now, s)
	}
	l.Finish(now, s.counted)
	if delay := max(took-unqueued, l.sending); delay <= l.Target {
		l.Steer(now, s.whole, delay)
	} else if !to.slow && !slices.Contains(l.lastLate[:], to) {
		l.lastLate = [2]*Receiver{to, l.lastLate[0]}
		l.Steer(now, s.whole, delay)
	}
	l.Leave(now, &s.Ticket)
}
