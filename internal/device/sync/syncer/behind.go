package syncer

import (
	"fmt"
	"sync/atomic"
	"time"

	"vouch/internal/wire"
)

const (
	// promptly is how soon a connected device should show a change.
	promptly = 10 * time.Second
	// transitMemory is the least time for which a late update stands for those that are on their way, once its content is here.
	transitMemory = 3 * time.Second
)

// backlog is how far behind a device is, and what may explain it.
type backlog struct {
	news, content            time.Duration // The longest that either has waited.
	transit                  time.Duration // How old the last update was when it came.
	catchingUp               time.Duration
	narrow, limited, starved bool
}

// transit times updates from their commit. A starved device's backlog is mostly in queues that it cannot see.
type transit struct{ last atomic.Pointer[arrival] }

type arrival struct {
	at  time.Time
	age time.Duration
}

// noteArrival leaves out what was committed while the device was away.
func (s *Syncer) noteArrival(update *wire.Update) {
	if len(update.Revisions) == 0 {
		return
	}
	committed := update.Revisions[0].TimeNs
	if age := time.Duration(s.LastContact() - committed); age > time.Second && s.contact.precedes(committed) {
		s.transit.last.Store(&arrival{time.Now(), age})
	} else if last := s.transit.last.Load(); last != nil && time.Since(last.at) > transitMemory { // It may be another folder's.
		s.transit.last.Store(nil)
	}
}

func (s *Syncer) backlog() (b backlog) {
	b.news, b.narrow = s.link.Backlog()
	b.content, b.limited = time.Duration(s.lag().GetLongestMs())*time.Millisecond, s.down.limit.Load() != nil
	if last := s.transit.last.Load(); last != nil && time.Since(last.at) < max(transitMemory, last.age)+b.content {
		b.transit = last.age
	}
	b.catchingUp = s.catchUps.longest()
	b.starved = b.late() > promptly/2 && s.hunger.isStarved() // Before the promise is broken, and not after.
	return b
}

func (b backlog) late() time.Duration { return max(b.news, b.transit) + b.content }

// Excuse is what the status says of a device that is itself too slow for its folders, or is empty.
func (s *Syncer) Excuse() string {
	if turn := s.hunger.turn(); turn >= hopelessTurn { // Each lock would cost it another.
		s.hunger.note()
		return fmt.Sprintf("this device shows others' changes late, because %s: each step of its work waits %v", lacksProcessor, turn.Truncate(time.Second))
	}
	var b backlog
	isConnected := s.link.Status().Connected
	if isConnected {
		b = s.backlog()
	}
	if b.starved && !b.narrow {
		s.hunger.note()
	}
	lingers := s.hunger.lingers(!isConnected || b.catchingUp > 0 || b.late() > promptly/4)
	if excuse := b.excuse(); excuse != "" || !lingers {
		return excuse
	}
	return "this device may still be behind with others' changes, because it has lately had too little processor time"
}

// excuse says why the device itself is late with others' changes, or is empty. A large file takes long on any link, so content alone is no sign.
func (b backlog) excuse() string {
	late, why := b.content, "its link is too slow for its folders"
	switch {
	case b.starved && !b.narrow:
		late, why = b.late(), lacksProcessor
	case b.news > promptly:
		late, why = max(b.news, b.content), "its processor or disk is too slow for its folders"
	case b.catchingUp > promptly:
		return fmt.Sprintf("this device has been catching up for %v, and shows others' changes late meanwhile: there are more than its link or processor takes in at once", b.catchingUp.Truncate(time.Second))
	case !b.narrow || b.content <= promptly && !b.starved:
		return ""
	case b.limited:
		why = "its link, or `vouch limit --download`, is too slow for its folders"
	}
	return fmt.Sprintf("this device is %v behind with others' changes, because %s", late.Truncate(time.Second), why)
}
