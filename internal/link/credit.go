package link

import (
	"sync"

	"vouch/internal/wire"
)

// credit says in which folders content may leave on a connection without an offer. It is the gateway's last word:
// of all folders in each beat, and of one in a reply, a turn or an update. The zero value has credit everywhere.
type credit struct {
	mu     sync.Mutex
	spoken bool            // Otherwise the gateway is of the seventh release, and gets no offers.
	busy   bool            // As in its last beat.
	except map[uint64]bool // The folders of which it has said otherwise since.
}

// HearBeat implements rpc.Listener.
func (n *connection) HearBeat(word uint16) {
	c := &n.credit
	c.mu.Lock()
	defer c.mu.Unlock()
	c.spoken, c.busy, c.except = word != 0, word == wire.BeatBusy, nil
}

func (c *credit) hear(folder uint64, busy bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if busy == c.busy {
		delete(c.except, folder)
		return
	} else if c.except == nil {
		c.except = map[uint64]bool{}
	}
	c.except[folder] = true
}

// lacks reports whether content has to be offered first. What has failed once always has to.
func (c *credit) lacks(folder uint64, again bool) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.spoken && (again || c.busy != c.except[folder])
}
