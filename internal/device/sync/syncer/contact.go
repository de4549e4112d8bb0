package syncer

import (
	"sync"
	"time"

	"vouch/internal/wire"
)

// contact knows when the device was last connected, by a gateway's clock and a steady
// one, so that setting the device's own cannot date a save before then.
type contact struct {
	mu         sync.Mutex
	gatewayNs  int64
	returnedNs int64 // When it first connected, or last did after a long absence.
	user       string
	from, till time.Time // till is zero while it is connected.
}

func (c *contact) made(welcome *wire.Welcome) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.gatewayNs == 0 || !c.till.IsZero() && time.Since(c.till) > promptly {
		c.returnedNs = welcome.TimeNs
	}
	c.gatewayNs, c.user, c.from, c.till = welcome.TimeNs, welcome.User, time.Now(), time.Time{}
}

func (c *contact) precedes(timeNs int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.gatewayNs != 0 && c.returnedNs < timeNs
}

func (c *contact) lost() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.till.IsZero() {
		c.till = time.Now()
	}
}

// LastContact is zero until a gateway has told the time.
func (s *Syncer) LastContact() (timeNs int64) {
	c := &s.contact
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.gatewayNs == 0:
		return 0
	case c.till.IsZero():
		return c.gatewayNs + int64(time.Since(c.from))
	}
	return c.gatewayNs + int64(c.till.Sub(c.from))
}

// User is whose device this was at that contact, if anyone's.
func (s *Syncer) User() string {
	s.contact.mu.Lock()
	defer s.contact.mu.Unlock()
	return s.contact.user
}
