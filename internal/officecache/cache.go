// Package officecache is the server that keeps an office's recent large blocks. To devices it is a neighbour that is
// always there, and that fetches what they rely on it for. It is never a copy: losing it costs only time.
package officecache

import (
	"cmp"
	"context"
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"vouch/internal/blocktree"
	"vouch/internal/disk"
	"vouch/internal/identity"
	"vouch/internal/meta/metaclient"
	"vouch/internal/neighbours"
	"vouch/internal/pacer"
	"vouch/internal/rpc"
	"vouch/internal/swarm"
	"vouch/internal/wire"
)

const (
	// fillsAtOnce blocks come from the servers at a time, and up to mostFills wait for that.
	fillsAtOnce, mostFills = 16, 4096
	recentBlocks           = 128
	connections            = 8192
)

// Config describes one cache.
type Config struct {
	Dir        string
	Bytes      int64 // Zero means half of what its disk has free.
	Seeds      []string
	Dialer     rpc.Dialer
	Registerer prometheus.Registerer
}

// Server is one cache.
type Server struct {
	meta           *metaclient.Client
	gateways       *gateways
	shelf          *shelf
	store          neighbours.OnDisk
	exchange       *neighbours.Exchange
	window         pacer.Window
	fills, turns   *semaphore.Weighted
	fetched, given prometheus.Counter

	life context.Context
	stop context.CancelFunc
}

// Open returns an empty cache.
func Open(cfg Config) (*Server, error) {
	blocks, err := emptyShelf(cfg.Dir)
	if err != nil {
		return nil, err
	}
	dir, err := disk.Open(cfg.Dir)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	space, err := dir.Space()
	if err != nil {
		return nil, err
	}
	blocks.limit = cmp.Or(cfg.Bytes, int64(space.Free/2))
	s := &Server{
		meta: metaclient.New(metaclient.Config{Seeds: cfg.Seeds, Dialer: cfg.Dialer}), shelf: blocks,
		turns: semaphore.NewWeighted(fillsAtOnce), fills: semaphore.NewWeighted(mostFills),
	}
	s.life, s.stop = context.WithCancel(context.Background())
	s.store.Files, s.store.Recent, s.gateways = blocks, recentBlocks, newGateways(s.life, cfg.Dialer, s.meta.Map)
	s.exchange = neighbours.NewExchange(stock{s}, s.gateways.checkMember, swarm.CacheGifts, connections)
	metrics := promauto.With(cfg.Registerer)
	s.fetched = metrics.NewCounter(prometheus.CounterOpts{Name: "vouch_cache_fetched_bytes_total", Help: "Content fetched from the servers."})
	s.given = metrics.NewCounter(prometheus.CounterOpts{Name: "vouch_cache_given_bytes_total", Help: "Content given to devices."})
	return s, nil
}

// Register adds the cache's calls to mux.
func (s *Server) Register(mux *rpc.Mux) {
	s.exchange.Register(mux)
	wire.CacheCollect.Handle(mux, s.collect)
	wire.CacheObserve.Handle(mux, func(context.Context, *rpc.Conn, *wire.Empty) (*wire.CacheStatus, error) {
		bytes, _ := s.shelf.usage()
		status := &wire.CacheStatus{Bytes: uint64(bytes), Limit: uint64(s.shelf.limit), Damaged: s.shelf.damaged.Load()}
		if err := s.Ready(); err != nil {
			status.Problem = err.Error()
		}
		return status, nil
	})
}

// Run follows the cluster until ctx ends.
func (s *Server) Run(ctx context.Context) error {
	defer s.stop()
	return s.meta.Run(ctx)
}

// Ready returns nil once the cache knows of a gateway, and while its disk takes writes.
func (s *Server) Ready() error {
	if _, trouble := s.shelf.usage(); trouble != nil {
		return fmt.Errorf("its disk fails writes: %w", trouble)
	} else if len(s.meta.Map().Addresses(identity.Gateway)) == 0 {
		return errNoGateway
	}
	return nil
}

// stock is a cache as neighbours.Stock.
type stock struct{ *Server }

// State begins to fetch a block that is lacking, which its askers then hear.
func (s stock) State(asker identity.Peer, question *wire.SiteNote) wire.SiteNote_State {
	key := swarm.KeyOf(question)
	if s.store.Has(key) {
		return wire.SiteNote_HAS
	} else if !s.fills.TryAcquire(1) {
		return wire.SiteNote_DECLINES
	}
	flight, first := s.exchange.Begin(swarm.Need{Key: key, Size: int(question.Size), Alone: true}, nil)
	go func() {
		defer s.fills.Release(1)
		if first {
			s.fill(flight, asker, question)
		}
	}()
	return wire.SiteNote_LACKS
}

func (s stock) Open(key wire.BlockKey) *blocktree.Partial { return s.store.Open(key) }

func (s stock) Keep(key wire.BlockKey, data []byte) {
	s.store.Keep(key, data)
	s.shelf.put(key, data)
}

func (s stock) Pace(_ context.Context, bytes int) error {
	s.given.Add(float64(bytes))
	return nil
}

// fill needs no outcome. After a failure the devices ask the servers themselves, and report what they say.
func (s *Server) fill(flight *neighbours.Flight, asker identity.Peer, block *wire.SiteNote) {
	if s.turns.Acquire(s.life, 1) == nil {
		defer s.turns.Release(1)
	}
	member := &wire.MemberRequest{Folder: block.Folder, Device: asker.Name, Key: asker.Key}
	_, _ = s.exchange.Fly(s.life, flight, &s.window, pacer.Job{
		Request: &wire.GetBlockRequest{Hash: block.Hash, Size: block.Size}, Slack: s.exchange.Slack,
		Get: func(ctx context.Context, r *wire.GetBlockRequest) (*wire.Block, error) {
			got, err := s.gateways.fetch(ctx, &wire.CacheRequest{Member: member, Hash: r.Hash, Size: r.Size, Part: r.Part})
			s.fetched.Add(float64(len(got.GetData())))
			return got, err
		},
	})
}
