package window

import (
	"time"

	"vouch/internal/gateway/admission"
)

// Place is bytes held in a window, or a turn that is awaited.
type Place[K comparable] struct {
	window *Window[K]
	ticket *admission.Ticket
	expiry *time.Timer
}

// Expire leaves the place after a while at the latest, so that what has stalled holds up nobody for long.
// It replaces any earlier expiry.
func (p *Place[K]) Expire(after time.Duration) *Place[K] {
	p.window.mu.Lock()
	defer p.window.mu.Unlock()
	if p.expiry == nil {
		p.expiry = time.AfterFunc(after, p.Leave)
	} else {
		p.expiry.Reset(after)
	}
	return p
}

// Leave gives the bytes back. It may be repeated.
func (p *Place[K]) Leave() { p.leave(func(time.Time) {}) }

// Deliver is Leave for work that got so many bytes through, even if late. They enlarge the window.
func (p *Place[K]) Deliver(bytes int) {
	p.leave(func(now time.Time) { p.window.line.Finish(now, bytes) })
}

// Commit is as in admission.Line.
func (p *Place[K]) Commit(deciding time.Duration) {
	p.leave(func(now time.Time) { p.window.line.Commit(now, p.ticket, deciding) })
}

// Owe is as in admission.Line. settle may be repeated.
func (p *Place[K]) Owe(relay admission.Relay) (settle func(hadRoom bool)) {
	w := p.window
	w.mu.Lock()
	defer w.mu.Unlock()
	debt := w.line.Owe(time.Now(), p.ticket, relay)
	return func(hadRoom bool) {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.line.Settle(time.Now(), debt, hadRoom)
	}
}

func (p *Place[K]) leave(first func(now time.Time)) {
	p.window.mu.Lock()
	defer p.window.mu.Unlock()
	if p.expiry != nil {
		p.expiry.Stop()
	}
	now := time.Now()
	first(now)
	p.window.line.Leave(now, p.ticket)
}
