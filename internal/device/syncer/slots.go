package syncer

import (
	"sync"
	"time"
)

// These bound the blocks in flight, and so the memory that uploads take. No
// file may have them all, so a short one is never stuck behind a long one.
const (
	allSlots  = 12
	fileSlots = 8
	// extraSlots open one by one while puts take less than quickPut. On a fast link
	// they cover the servers' fsync; on a slow one they would only lengthen the queue.
	extraSlots = 16
	quickPut   = 300 * time.Millisecond
)

// slots hands out turns to put a block, in the order asked.
type slots struct {
	all   *window
	mu    sync.Mutex
	files map[uint64]*share
}

type share struct {
	*window
	users int
}

// window is a queue for turns, whose closed slots count as taken.
type window struct {
	taken  chan struct{}
	closed int // Under slots.mu.
}

func newWindow(size int) *window {
	w := &window{taken: make(chan struct{}, size+extraSlots), closed: extraSlots}
	for range w.closed {
		w.taken <- struct{}{}
	}
	return w
}

func (w *window) giveBack(quick bool) {
	switch {
	case quick && w.closed > 0:
		w.closed--
		<-w.taken
	case !quick && w.closed < extraSlots:
		w.closed++
		return
	}
	<-w.taken
}

func newSlots() *slots { return &slots{all: newWindow(allSlots), files: map[uint64]*share{}} }

func (s *slots) take(file uint64) (giveBack func()) {
	s.mu.Lock()
	own := s.files[file]
	if own == nil {
		own = &share{window: newWindow(fileSlots)}
		s.files[file] = own
	}
	own.users++
	s.mu.Unlock()
	own.taken <- struct{}{}
	s.all.taken <- struct{}{}
	began := time.Now()
	return func() {
		quick := time.Since(began) < quickPut
		s.mu.Lock()
		defer s.mu.Unlock()
		s.all.giveBack(quick)
		own.giveBack(quick)
		if own.users--; own.users == 0 {
			delete(s.files, file)
		}
	}
}
