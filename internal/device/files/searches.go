package files

import (
	"context"
	"sync"
	"time"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Before a damaged save is given up, every server and member is searched for its block.
// Gateways ration that, and a lost disk can take thousands of unsent saves. But the servers
// have just called such a block missing, so all that a search adds is that each one answers.
// One search therefore stands for those that follow it closely.

const (
	searchLasts  = 2 * time.Second
	missingLasts = time.Minute
)

var errNowhere = rpc.Errorf(rpc.NotFound, "no server has this block")

type searches struct {
	turn      chan struct{} // Guards fruitless.
	fruitless time.Time     // When the last search ended with nothing.

	mu      sync.Mutex
	missing map[wire.Hash]bool // Those that an upload is to send, and has not read yet.
	since   time.Time
}

func newSearches() *searches { return &searches{turn: make(chan struct{}, 1)} }

func (s *searches) noteMissing(hash wire.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.since) > missingLasts {
		s.missing, s.since = map[wire.Hash]bool{}, time.Now()
	}
	s.missing[hash] = true
}

func (s *searches) noteRead(hash wire.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.missing, hash)
}

func (s *searches) isMissing(hash wire.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.missing[hash] && time.Since(s.since) <= missingLasts
}

func (s *searches) block(ctx context.Context, remote Remote, request *wire.GetBlockRequest) (*wire.Block, error) {
	if !s.isMissing(wire.Hash(request.Hash)) {
		return remote.Block(ctx, request)
	}
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if time.Since(s.fruitless) < searchLasts {
		return nil, errNowhere
	}
	block, err := remote.Block(ctx, request)
	if rpc.CodeOf(err) == rpc.NotFound {
		s.fruitless = time.Now()
	}
	return block, err
}
