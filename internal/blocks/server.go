// Package blocks is the block server. It stores and serves blocks, checking
// the hash both ways, and runs the scrub, repair and collection for its disk.
package blocks

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/blocks/pack"
	"vouch/internal/blocks/repair"
	"vouch/internal/blocks/reserve"
	"vouch/internal/blocks/throttle"
	"vouch/internal/collect"
	"vouch/internal/disk"
	"vouch/internal/meta/metaclient"
	"vouch/internal/rpc"
	"vouch/internal/vault/keeper"
	"vouch/internal/wire"
	"vouch/internal/yield"
)

// metadata is the part of metaclient.Client that a block server uses.
type metadata interface {
	collect.Metadata
	Map() *wire.ClusterMap
	InTouch() bool
	Witness(ctx context.Context)
	CheckHistory(ctx context.Context, shard uint32, mark *wire.HistoryMark) error
	Run(ctx context.Context) error
}

// Server is one block server.
type Server struct {
	cfg     Config
	meta    metadata
	peers   *blockclient.Client
	metrics *metrics

	reserve     reserve.Ledger
	collected   collected
	complaints  rate.Sometimes
	fetches     singleflight.Group
	fetchRoom   *semaphore.Weighted
	keepers     *keeper.Service
	recalls     singleflight.Group
	recallSlots *semaphore.Weighted
	throttle    *throttle.Throttle
	upkeep      *yield.Yield // To small saves.
	// A repaired block has been refused for lack of room.
	repairWantsRoom atomic.Bool
	// The bytes of small and of large blocks that wait for the disk.
	smallBacklog, largeBacklog atomic.Int64

	mu      sync.Mutex
	session *session // Nil while the store is being opened.
}

// session is the time that one store is open. A rotten index ends it early.
type session struct {
	store    *pack.Store
	repairer *repair.Repairer
	ctx      context.Context
	users    sync.WaitGroup
	missing  missing
}

// gatherTime bounds a busy server to 250 fsyncs a second, and adds half as much to its median store.
const gatherTime = 4 * time.Millisecond

const repairPatience = time.Second

var errOpening = rpc.Errorf(rpc.Unavailable, "the block store is being opened")

// Open prepares a server. Run opens the store, which can take long if the
// index has to be rebuilt.
func Open(cfg Config) (*Server, error) {
	meta := metaclient.New(metaclient.Config{Seeds: cfg.Seeds, Dialer: cfg.Dialer, Dir: cfg.Dir, Relayed: true})
	s, err := open(cfg, meta)
	if err == nil {
		s.keepers.Shared.Shards = meta
	}
	return s, err
}

func open(cfg Config, meta metadata) (*Server, error) {
	cfg = cfg.withDefaults()
	if cfg.FS == nil {
		dir, err := disk.Open(cfg.Dir)
		if err != nil {
			return nil, err
		}
		cfg.FS = dir
	}
	s := &Server{cfg: cfg, meta: meta, fetchRoom: semaphore.NewWeighted(fetchBytes), complaints: rate.Sometimes{Interval: 10 * time.Second}}
	s.throttle, s.upkeep = throttle.New(cfg.RepairRate), yield.New()
	s.peers = blockclient.New(blockclient.Config{Dialer: cfg.Dialer, Map: meta.Map})
	s.keepers, s.recallSlots = s.newKeepers(), semaphore.NewWeighted(recallsAtOnce)
	s.metrics = newMetrics(cfg.Registerer, s.figures)
	return s, nil
}

// Run serves until ctx ends, then closes everything.
func (s *Server) Run(ctx context.Context) error {
	defer s.peers.Close()
	ctx, cancel := context.WithCancel(ctx)
	followed := make(chan error, 1)
	go func() {
		defer cancel()
		followed <- s.meta.Run(ctx)
	}()
	var err error
	for err == nil && ctx.Err() == nil {
		err = s.runSession(ctx)
	}
	cancel()
	return errors.Join(err, <-followed)
}

func (s *Server) runSession(ctx context.Context) (err error) {
	cfg := s.cfg
	label, err := s.checkLabel()
	if err != nil {
		return err
	}
	store, err := pack.Open(ctx, pack.Config{
		FS: cfg.FS, IndexFS: cfg.IndexFS, Boot: rand.Uint64(), Clock: cfg.Clock, Logger: cfg.Logger, Gather: gatherTime, GiveWay: s.upkeep.After,
	})
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return fmt.Errorf("open the block store: %w", err)
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	repairer, err := repair.New(repair.Config{
		Name: cfg.Name, Store: store, Peers: s.peers, Layout: s.peers.Layout, ReplaceAfter: cfg.ReplaceAfter,
		Patience: repairPatience, Collectable: s.collectable,
		Clock: cfg.Clock, Logger: cfg.Logger, Copied: s.metrics.copied, Dropped: s.metrics.handedOver,
		Garbage: func(ctx context.Context, keys []wire.BlockKey) []wire.BlockKey {
			garbage, _ := s.garbage(ctx, keys)
			return garbage
		},
	})
	if err != nil {
		select {
		case <-store.Damaged():
			return nil
		default:
			return err
		}
	}
	if err := s.adopt(ctx, repairer.LastMap(), label); err != nil || ctx.Err() != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	current := &session{store: store, repairer: repairer, ctx: ctx, missing: missing{rounds: map[wire.BlockKey]int{}}}
	current.users.Go(func() { repairer.Run(ctx) })
	current.users.Go(func() { s.meta.Witness(ctx) })
	current.users.Go(func() { s.scrub(ctx, store) })
	current.users.Go(func() { s.collect(ctx, store, repairer) })
	current.users.Go(func() { s.reclaimMended(ctx, store) })
	current.users.Go(func() { s.reclaimReserve(ctx, store) })
	current.users.Go(func() { s.flush(ctx, store) })
	current.users.Go(func() { s.watchDisk(ctx, store) })
	current.users.Go(func() { s.reread(ctx, store) })
	current.users.Go(func() { s.renewFilter(ctx, store) })
	current.users.Go(func() { s.followMissing(ctx, current) })
	current.users.Go(func() { s.census(ctx, current) })
	current.users.Go(func() { s.keepers.Run(ctx) })
	s.setSession(current)
	select {
	case <-ctx.Done():
	case <-store.Damaged():
	}
	s.setSession(nil)
	cancel()
	current.users.Wait()
	return nil
}

func (s *Server) setSession(current *session) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.session = current
}

// join keeps the store open until the caller calls users.Done.
func (s *Server) join() (*session, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.session == nil {
		return nil, errOpening
	}
	s.session.users.Add(1)
	return s.session, nil
}

// Ready returns nil while its disk takes writes, once the other servers have given it
// what it should hold. It serves before that, since it can only lack blocks, never have wrong ones.
func (s *Server) Ready() error {
	current, err := s.join()
	if err != nil {
		return err
	}
	defer current.users.Done()
	return cmp.Or(current.store.Trouble(), current.repairer.CaughtUp(), s.checkInTouch())
}

// figures returns what the metrics show, or nothing while the store is closed.
func (s *Server) figures() (status *wire.BlockStatusReply, rotFound uint64) {
	current, err := s.join()
	if err != nil {
		return nil, 0
	}
	defer current.users.Done()
	status, _ = current.repairer.Status(&wire.BlockStatusRequest{}) // The figures hold even then.
	status.LostBlocks += uint64(len(current.missing.list(sureAfter)))
	return status, current.store.Usage().RotFound
}
