package repair

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
		case <-ctx.Done():
			return nil, ctx.Err()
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

func (p *slowPeer) Probe(ctx context.Context, on *wire.Server, request *wire.ProbeRequest) (*wire.ProbeReply, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.others.Probe(ctx, on, request)
}

func TestASlowServerDoesNotHoldUpTheOthersRepair(t *testing.T) {
	const blocks = 3 * batchKeys
	s := newScene(t, "abc")
	s.store(blocks)
	patience, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	peers := &slowPeer{others: s.others, lacking: blocks, served: make(chan struct{}), patience: patience}
	s.repairer.cfg.Peers, s.repairer.cfg.Patience = peers, 100*time.Millisecond
	s.work()
	s.repairer.payers.Wait()
	require.NoError(t, peers.fault)
	s.workUntilSettled()
	require.Len(t, s.holds["b"], blocks)
}

func (s *scene) workUntilSettled() {
	require.Eventually(s.t, func() bool {
		s.work()
		s.repairer.payers.Wait()
		status, err := s.repairer.Status(&wire.BlockStatusRequest{})
		return err == nil && status.Settled && status.MissingCopies == 0
	}, time.Minute, time.Millisecond)
}

func TestASlowServerIsNotCalledWholeBeforeItHasItsCopies(t *testing.T) {
	s := newScene(t, "abc")
	s.store(10)
	s.work()
	s.wipe("b")
	peers := &slowPeer{others: s.others, served: make(chan struct{}), patience: t.Context()}
	s.repairer.cfg.Peers, s.repairer.cfg.Patience = peers, 100*time.Millisecond
	s.work()
	status, err := s.repairer.Status(&wire.BlockStatusRequest{})
	require.NoError(t, err)
	require.NotZero(t, status.MissingCopies)
	served := func() bool {
		status, err := s.repairer.Status(&wire.BlockStatusRequest{Peer: "b", PeerBoot: s.boot["b"]})
		return err == nil && status.PeerServed
	}
	require.False(t, served())
	close(peers.served)
	s.repairer.payers.Wait()
	s.workUntilSettled()
	require.True(t, served())
}

func TestNewBlocksCountAsMissingOnceTheyHaveWaitedOverSeveralWalks(t *testing.T) {
	var p postponed
	start := time.Now()
	p.add(10, false, start)
	p.add(290, false, start.Add(time.Second))
	require.Zero(t, p.missing(start.Add(5*time.Second)))
	p.settle(10)
	p.endWalk()
	require.EqualValues(t, 290, p.missing(start.Add(15*time.Second)))
	p.settle(290)
	p.add(1, false, start.Add(time.Minute))
	require.Zero(t, p.missing(start.Add(time.Minute)))
}
