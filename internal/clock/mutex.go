package clock

import "sync"

// Mutex is for a holder that may wait for time to pass, as it does on the network. Those
// who wait for a sync.Mutex would stop a simulated clock, and the holder would never wake.
type Mutex struct {
	mu    sync.Mutex
	freed *sync.Cond // Nil until someone has had to wait.
	held  bool
}

// Lock waits until nobody holds m.
func (m *Mutex) Lock() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for m.held {
		if m.freed == nil {
			m.freed = sync.NewCond(&m.mu)
		}
		m.freed.Wait()
	}
	m.held = true
}

// Unlock frees m.
func (m *Mutex) Unlock() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.held = false; m.freed != nil {
		m.freed.Signal()
	}
}
