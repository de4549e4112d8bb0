package syncer

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"vouch/internal/link"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// These bound the blocks in flight, and so the memory that uploads take. No folder may have them all,
// and no file all of its folder's, so a short one is never stuck behind a long one.
const (
	allSlots, folderSlots, fileSlots = 24, 20, 16
	// A folder may have leastBytes in flight, and a block more for each that it has finished in the last slotSpan. So those take about
	// that long on any link. It has half after a block that took longer, which leaves other folders two of the four bulk connections.
	leastBytes, slotSpan = 4 * wire.BlockSize, 2 * time.Second
)

// slots hands out turns to put a block. Folders take turns, and so do each one's files.
type slots struct {
	all     chan struct{}
	files   lines[[2]uint64]
	folders lines[uint64]

	mu       sync.Mutex
	shares   map[uint64]*share // By folder.
	returned sync.Cond
}

type share struct {
	taken, bytes int
	byFile       map[uint64]int
	slow         bool
	finished     []time.Time   // The last few.
	freed        chan struct{} // Wakes the first in the folder's line.
}

func newSlots() *slots {
	s := &slots{all: make(chan struct{}, allSlots), shares: map[uint64]*share{}}
	s.returned.L = &s.mu
	return s
}

func (s *slots) take(folder, file uint64, bytes int) (giveBack func()) {
	defer s.files.join([2]uint64{folder, file})()
	own := s.shareOf(folder)
	s.awaitFile(own, file)
	defer s.folders.join(folder)()
	for !s.tryShare(own, file, bytes) {
		<-own.freed
	}
	s.all <- struct{}{}
	began := time.Now()
	return func() {
		<-s.all
		s.mu.Lock()
		defer s.mu.Unlock()
		own.taken, own.bytes, own.slow = own.taken-1, own.bytes-bytes, time.Since(began) > slotSpan
		if own.byFile[file]--; own.byFile[file] == 0 {
			delete(own.byFile, file)
		}
		s.returned.Broadcast()
		own.finished = append(own.finished[max(len(own.finished)-folderSlots, 0):], time.Now())
		select {
		case own.freed <- struct{}{}:
		default:
		}
	}
}

// hold runs a put that has a slot. One that only waits for its folder's shard fails while every slot is taken, so other folders go on.
func (s *slots) hold(ctx context.Context, put func(context.Context) error) error {
	holding, giveUp := context.WithCancelCause(ctx)
	defer giveUp(nil)
	began := time.Now()
	err := put(link.WatchRefusals(holding, func(err error) {
		if rpc.AsError(err).Reason == wire.Leaderless && len(s.all) == cap(s.all) && time.Since(began) > slotSpan {
			giveUp(err)
		}
	}))
	if err != nil && ctx.Err() == nil {
		return cmp.Or(context.Cause(holding), err)
	}
	return err
}

func (s *slots) shareOf(folder uint64) *share {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shares[folder] == nil {
		s.shares[folder] = &share{byFile: map[uint64]int{}, freed: make(chan struct{}, 1)}
	}
	return s.shares[folder]
}

// awaitFile comes before the folder's line, which a file at its limit must not hold up.
func (s *slots) awaitFile(own *share, file uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for own.byFile[file] >= fileSlots {
		s.returned.Wait()
	}
}

func (s *slots) tryShare(own *share, file uint64, bytes int) (taken bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	own.finished = slices.DeleteFunc(own.finished, func(at time.Time) bool { return time.Since(at) > slotSpan })
	room := leastBytes + len(own.finished)*wire.BlockSize
	if own.slow {
		room /= 2
	}
	if taken = own.taken < folderSlots && own.bytes < room; taken {
		own.taken, own.bytes = own.taken+1, own.bytes+bytes
		own.byFile[file]++
	}
	return taken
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
