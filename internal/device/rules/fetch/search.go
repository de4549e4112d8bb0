package fetch

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	searchLasts  = 2 * time.Second
	missingLasts = time.Minute
)

var (
	errNowhere    = rpc.Errorf(rpc.NotFound, "no server has this block")
	errPassedOver = errors.New("a search has just found nothing")
)

// Servers are asked for blocks.
type Servers interface {
	Block(ctx context.Context, request *wire.GetBlockRequest) (*wire.Block, error)
	History(ctx context.Context, request *wire.HistoryRequest) (*wire.HistoryReply, error)
}

// Rationer rations the searches for blocks that the servers have called missing.
//
// Before a damaged save is given up, every server and member is searched for its block.
// Gateways ration that, and a lost disk can take thousands of unsent saves. But the servers
// have just called such a block missing, so all that a search adds is that each one answers.
// One search therefore stands for those that follow it closely, but not for a block that some revision names, which a member may have.
type Rationer struct {
	servers   Servers
	turn      chan struct{} // Guards fruitless.
	fruitless time.Time     // When the last search ended with nothing.

	mu      sync.Mutex
	missing map[wire.Hash]bool // Those that an upload is to send, and has not read yet.
	since   time.Time
}

// New returns one that knows of no missing block.
func NewRationer(servers Servers) *Rationer {
	return &Rationer{servers: servers, turn: make(chan struct{}, 1)}
}

// NoteMissing hears of a block that the servers lack, and that an upload is about to read.
func (s *Rationer) NoteMissing(hash wire.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.since) > missingLasts {
		s.missing, s.since = map[wire.Hash]bool{}, time.Now()
	}
	s.missing[hash] = true
}

// NoteRead hears that the upload could read it.
func (s *Rationer) NoteRead(hash wire.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.missing, hash)
}

func (s *Rationer) isMissing(hash wire.Hash) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.missing[hash] && time.Since(s.since) <= missingLasts
}

// Block asks the servers, unless a search has just found nothing and they have called this block missing too.
func (s *Rationer) Block(ctx context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
	if !s.isMissing(wire.Hash(request.Hash)) {
		return s.servers.Block(ctx, request)
	}
	block, err := s.inTurn(ctx, request)
	if !errors.Is(err, errPassedOver) {
		return block, err
	}
	naming, err := s.servers.History(ctx, &wire.HistoryRequest{Folder: request.Folder, Sought: [][]byte{request.Hash}, Last: 1})
	if len(naming.GetRevisions()) == 0 {
		return nil, cmp.Or[error](err, errNowhere)
	}
	return s.servers.Block(ctx, request)
}

func (s *Rationer) inTurn(ctx context.Context, request *wire.GetBlockRequest) (*wire.Block, error) {
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if time.Since(s.fruitless) < searchLasts {
		return nil, errPassedOver
	}
	block, err := s.servers.Block(ctx, request)
	if rpc.CodeOf(err) == rpc.NotFound {
		s.fruitless = time.Now()
	}
	return block, err
}
