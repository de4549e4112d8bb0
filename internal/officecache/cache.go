// Package officecache is the server that keeps an office's recent large blocks. To devices it is a neighbour that is
// always there, and that fetches what they rely on it for. It is never a copy: losing it costs only time.
package officecache

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"vouch/internal/blockcodec"
	"vouch/internal/disk"
	"vouch/internal/identity"
	"vouch/internal/meta/metaclient"
	"vouch/internal/neighbours"
	"vouch/internal/rpc"
	"vouch/internal/swarm"
	"vouch/internal/wire"
)

const (
	// fillsAtOnce blocks come from the servers at a time, and up to mostFills wait for that.
	fillsAtOnce, mostFills = 16, 4096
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
	source         *neighbours.Server
	turns          *semaphore.Weighted
	fetched, given prometheus.Counter

	life context.Context
	stop context.CancelFunc

	mu      sync.Mutex
	filling map[wire.BlockKey]bool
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
		turns: semaphore.NewWeighted(fillsAtOnce), filling: map[wire.BlockKey]bool{},
	}
	s.life, s.stop = context.WithCancel(context.Background())
	s.store.Files, s.store.Recent, s.gateways = blocks, swarm.CacheGifts, newGateways(s.life, cfg.Dialer, s.meta.Map)
	s.source = neighbours.NewServer(stock{s}, s.gateways.checkMember, swarm.CacheGifts, connections)
	metrics := promauto.With(cfg.Registerer)
	s.fetched = metrics.NewCounter(prometheus.CounterOpts{Name: "vouch_cache_fetched_bytes_total", Help: "Content fetched from the servers."})
	s.given = metrics.NewCounter(prometheus.CounterOpts{Name: "vouch_cache_given_bytes_total", Help: "Content given to devices."})
	return s, nil
}

// Register adds the cache's calls to mux.
func (s *Server) Register(mux *rpc.Mux) {
	s.source.Register(mux)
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

func (s stock) State(asker identity.Peer, want *wire.SiteWant) (wire.SiteNews_State, swarm.Pieces) {
	key := wire.BlockKey{Folder: want.Folder, Hash: wire.Hash(want.Hash)}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.store.Has(key):
		return wire.SiteNews_HAS, 0
	case s.filling[key] || !want.ReliedOn:
	case len(s.filling) == mostFills:
		return wire.SiteNews_DECLINES, 0
	default:
		s.filling[key] = true
		member := &wire.MemberRequest{Folder: key.Folder, Device: asker.Name, Key: asker.Key}
		go s.fill(key, &wire.CacheRequest{Member: member, Hash: want.Hash, Size: want.Size})
	}
	return wire.SiteNews_LACKS, 0
}

func (s stock) Open(key wire.BlockKey) func(int) *wire.Part { return s.store.Open(key).Piece }

func (s stock) Pace(_ context.Context, bytes int) error {
	s.given.Add(float64(bytes))
	return nil
}

func (stock) Gave(time.Time) {}

func (s *Server) fill(key wire.BlockKey, request *wire.CacheRequest) {
	if s.turns.Acquire(s.life, 1) != nil {
		return
	}
	defer s.turns.Release(1)
	var data []byte
	block, err := s.gateways.fetch(s.life, request)
	if err == nil {
		s.fetched.Add(float64(len(block.Data)))
		block.Hash = request.Hash
		data, err = blockcodec.Decode(block, nil)
	}
	if err == nil {
		s.store.Keep(key, data)
		s.source.Tell(key, wire.SiteNews_HAS, 0)
		s.shelf.put(key, data)
	}
	s.mu.Lock()
	delete(s.filling, key)
	if s.mu.Unlock(); err != nil { // Its devices ask the servers themselves, and report what they say.
		s.source.Tell(key, wire.SiteNews_DECLINES, 0)
	}
}
