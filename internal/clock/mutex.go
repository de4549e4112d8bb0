package clock

import "sync"

// Mutex is for a holder that may wait for time to pass, as it does on the network. Those
// who wait for a sync.Mutex would stop a simulated clock, and the holder would never wake.
// They get it in the order in which they came. The zero value is unlocked.
type Mutex struct {
	once sync.Once
	held chan struct{}
}

func (m *Mutex) token() chan struct{} {
	m.once.Do(func() { m.held = make(chan struct{}, 1) })
	return m.held
}

// Lock waits until nobody holds m.
func (m *Mutex) Lock() { m.token() <- struct{}{} }

// Unlock frees m.
func (m *Mutex) Unlock() { <-m.token() }

// IsHeld reports whether anyone holds m just now.
func (m *Mutex) IsHeld() bool { return len(m.token()) > 0 }
