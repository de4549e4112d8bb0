// Package awaited lets requests wait for something that is known to be on its way, instead of getting it a second time.
package awaited

import (
	"context"
	"sync"
	"time"
)

// Set is what is on its way. The zero value is ready.
type Set[K comparable] struct{ coming sync.Map }

// Expect has Wait wait for a key, for patience at most.
func (s *Set[K]) Expect(key K, patience time.Duration) {
	ended := make(chan struct{})
	if _, known := s.coming.LoadOrStore(key, ended); !known {
		time.AfterFunc(patience, func() {
			if s.coming.CompareAndDelete(key, ended) {
				close(ended)
			}
		})
	}
}

// End says that it has come, or never will.
func (s *Set[K]) End(key K) {
	if ended, known := s.coming.LoadAndDelete(key); known {
		close(ended.(chan struct{}))
	}
}

// Wait returns once the key is not expected, or ctx has ended.
func (s *Set[K]) Wait(ctx context.Context, key K) {
	if ended, known := s.coming.Load(key); known {
		select {
		case <-ended.(chan struct{}):
		case <-ctx.Done():
		}
	}
}
