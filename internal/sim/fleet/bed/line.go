package bed

import (
	"sync"
	"time"
)

// linePackets bounds a line. Past it, packets wait in the sender's card.
const linePackets = 1 << 13

// line holds packets until each is due, in the order they came. An empty one costs
// nothing, since a bed of many devices has one for each pair that ever spoke.
type line struct {
	mu      sync.Mutex
	room    sync.Cond
	waiting []packet // The first stays until it has been passed on.
}

func (l *line) empty() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.waiting) == 0
}

// hold calls pass once the packet is due. Every call for one line must give the same pass.
func (l *line) hold(p packet, pass func(packet)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.room.L == nil {
		l.room.L = &l.mu
	}
	for len(l.waiting) >= linePackets {
		l.room.Wait()
	}
	if l.waiting = append(l.waiting, p); len(l.waiting) == 1 {
		go l.drain(pass)
	}
}

func (l *line) drain(pass func(packet)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.waiting) > 0 {
		p := l.waiting[0]
		l.mu.Unlock()
		time.Sleep(time.Until(p.due))
		pass(p)
		l.mu.Lock()
		l.waiting[0], l.waiting = packet{}, l.waiting[1:]
		l.room.Signal()
	}
}
