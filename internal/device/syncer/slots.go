package syncer

import (
	"slices"
	"sync"
	"time"

	"vouch/internal/wire"
)

// These bound the blocks in flight, and so the memory that uploads take. No folder may have them all.
const (
	allSlots    = 20
	folderSlots = 16
	// A folder may have leastBytes in flight, and a block more for each that it has finished in the last slotSpan. So those take about
	// that long on any link. It has half after a block that took longer, which leaves other folders two of the four bulk connections.
	leastBytes, slotSpan = 4 * wire.BlockSize, 2 * time.Second
)

// slots hands out turns to put a block. Folders take turns, and so do each one's files.
type slots struct {
	all     chan struct{}
	files   lines[[2]uint64]
	folders lines[uint64]

	mu     sync.Mutex
	shares map[uint64]*share // By folder.
}

type share struct {
	taken, bytes int
	slow         bool
	finished     []time.Time   // The last few.
	freed        chan struct{} // Wakes the first in the folder's line.
}

func newSlots() *slots {
	return &slots{all: make(chan struct{}, allSlots), shares: map[uint64]*share{}}
}

func (s *slots) take(folder, file uint64, bytes int) (giveBack func()) {
	defer s.files.join([2]uint64{folder, file})()
	defer s.folders.join(folder)()
	own, taken := s.tryShare(folder, bytes)
	for ; !taken; _, taken = s.tryShare(folder, bytes) {
		<-own.freed
	}
	s.all <- struct{}{}
	began := time.Now()
	return func() {
		<-s.all
		s.mu.Lock()
		defer s.mu.Unlock()
		own.taken, own.bytes, own.slow = own.taken-1, own.bytes-bytes, time.Since(began) > slotSpan
		own.finished = append(own.finished[max(len(own.finished)-folderSlots, 0):], time.Now())
		select {
		case own.freed <- struct{}{}:
		default:
		}
	}
}

func (s *slots) tryShare(folder uint64, bytes int) (own *share, taken bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if own = s.shares[folder]; own == nil {
		own = &share{freed: make(chan struct{}, 1)}
		s.shares[folder] = own
	}
	own.finished = slices.DeleteFunc(own.finished, func(at time.Time) bool { return time.Since(at) > slotSpan })
	room := leastBytes + len(own.finished)*wire.BlockSize
	if own.slow {
		room /= 2
	}
	if taken = own.taken < folderSlots && own.bytes < room; taken {
		own.taken, own.bytes = own.taken+1, own.bytes+bytes
	}
	return own, taken
}

// lines lets one goroutine at a time go on for each key, in the order that they came. The zero value is ready.
type lines[K comparable] struct {
	mu   sync.Mutex
	last map[K]chan struct{} // Closed when the last in line leaves.
}

func (l *lines[K]) join(key K) (leave func()) {
	left := make(chan struct{})
	l.mu.Lock()
	if l.last == nil {
		l.last = map[K]chan struct{}{}
	}
	ahead := l.last[key]
	l.last[key] = left
	if l.mu.Unlock(); ahead != nil {
		<-ahead
	}
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		if close(left); l.last[key] == left {
			delete(l.last, key)
		}
	}
}
