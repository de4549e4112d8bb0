package syncer

import "sync"

// These bound the blocks in flight, and so the memory that uploads take. No
// file may have them all, so a short one is never stuck behind a long one.
const (
	allSlots  = 20
	fileSlots = 16
)

// slots hands out turns to put a block, in the order asked.
type slots struct {
	all   chan struct{}
	mu    sync.Mutex
	files map[uint64]*share
}

type share struct {
	taken chan struct{}
	users int
}

func newSlots() *slots { return &slots{all: make(chan struct{}, allSlots), files: map[uint64]*share{}} }

func (s *slots) take(file uint64) (giveBack func()) {
	s.mu.Lock()
	own := s.files[file]
	if own == nil {
		own = &share{taken: make(chan struct{}, fileSlots)}
		s.files[file] = own
	}
	own.users++
	s.mu.Unlock()
	own.taken <- struct{}{}
	s.all <- struct{}{}
	return func() {
		<-s.all
		<-own.taken
		s.mu.Lock()
		defer s.mu.Unlock()
		if own.users--; own.users == 0 {
			delete(s.files, file)
		}
	}
}
