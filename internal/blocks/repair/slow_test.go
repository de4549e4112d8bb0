package repair

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

// slowPeer has b answer no fetch until c has all its copies, or patience ends.
type slowPeer struct {
	*others
	mu       sync.Mutex
	lacking  int
	served   chan struct{}
	patience context.Context
	fault    error
}

func (p *slowPeer) Fetch(ctx context.Context, on *wire.Server, request *wire.ProbeRequest) (*wire.ProbeReply, error) {
	if on.Name == "b" {
		select {
		case <-p.served:
		case <-p.patience.Done():
		}
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if on.Name == "b" && p.lacking > 0 {
		p.fault = errors.New("a healthy server's copies waited for a slow one")
	} else if on.Name == "c" {
		if p.lacking -= len(request.Stamps); p.lacking == 0 {
			close(p.served)
		}
	}
	return p.others.Fetch(ctx, on, request)
}

func TestASlowServerDoesNotHoldUpTheOthersRepair(t *testing.T) {
	const blocks = 3 * batchKeys
	s := newScene(t, "abc")
	s.store(blocks)
	patience, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	peers := &slowPeer{others: s.others, lacking: blocks, served: make(chan struct{}), patience: patience}
	s.repairer.cfg.Peers = peers
	s.work()
	known.Fails(t, "waited for a slow one", peers.fault)
}
