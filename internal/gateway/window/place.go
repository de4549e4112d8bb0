package window

import "time"

// Place is bytes held in a window. It holds at least one, so that its share is not forgotten.
type Place[K comparable] struct {
	window *Window[K]
	share  *share
	bytes  int // Zero once it has been left. The window's lock guards it.
	expiry *time.Timer
}

func (w *Window[K]) place(s *share, bytes int) *Place[K] {
	p := &Place[K]{window: w, share: s, bytes: max(bytes, 1)}
	w.add(s, p.bytes)
	return p
}

// Expire leaves the place after a while at the latest, so that what has stalled holds up nobody for long.
// It replaces any earlier expiry.
func (p *Place[K]) Expire(after time.Duration) *Place[K] {
	p.window.mu.Lock()
	defer p.window.mu.Unlock()
	if p.expiry != nil {
		p.expiry.Stop()
	}
	p.expiry = time.AfterFunc(after, p.Leave)
	return p
}

// Leave gives the bytes back. It may be repeated.
func (p *Place[K]) Leave() { p.Deliver(0) }

// Deliver is Leave for work that got so many bytes through, even if late. They enlarge the window.
func (p *Place[K]) Deliver(bytes int) {
	w := p.window
	w.mu.Lock()
	defer w.mu.Unlock()
	if p.expiry != nil {
		p.expiry.Stop()
	}
	if bytes > 0 {
		w.delivered.Add(time.Now(), bytes)
	}
	if p.bytes > 0 {
		w.add(p.share, -p.bytes)
		p.bytes = 0
	}
	w.letIn()
}
