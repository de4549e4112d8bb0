package blocks

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/time/rate"

	"vouch/internal/blocks/pack"
	"vouch/internal/blocks/repair"
	"vouch/internal/clock"
	"vouch/internal/collect"
	"vouch/internal/wire"
)

const (
	// A pack is rewritten once this share of it is dead: routinely, and when an
	// administrator asks or the disk is in its reserve.
	routineDeadShare = 0.3
	eagerDeadShare   = 0.02
	// mendedDeadShare is under what replacing one large block leaves in a pack.
	mendedDeadShare = 0.01
	reclaimLull     = 3 * time.Second
	// flushEvery bounds the replay after a crash when blocks are few and large.
	flushEvery = 30 * time.Second
	// patrolBlocks goes round 100 million blocks in eleven days.
	patrolBlocks = 32 << 10
	// shedBlocks goes round a week's blocks in some hours.
	shedBlocks = 256 << 10
	// collectTime keeps a shard that is down from holding up the rewriting of packs.
	collectTime = 10 * time.Minute
	// minScrubCharge paces small blocks by the seeks that they cost.
	minScrubCharge = 16 << 10
)

// every runs work until ctx ends, resting after each run.
func (s *Server) every(ctx context.Context, rest time.Duration, what string, work func() error) {
	for ctx.Err() == nil {
		if err := work(); err != nil && ctx.Err() == nil {
			s.cfg.Logger.Warn(what+" failed, and will be tried again", "error", err)
		}
		clock.Sleep(ctx, rest)
	}
}

func (s *Server) scrub(ctx context.Context, store *pack.Store) {
	limiter := rate.NewLimiter(rate.Limit(s.cfg.ScrubRate), 2*wire.BlockSize)
	pace := func(bytes int) error {
		s.metrics.scrubbedBytes.Add(float64(bytes))
		s.upkeep.After(ctx, bytes)
		return limiter.WaitN(ctx, max(bytes, minScrubCharge))
	}
	s.every(ctx, s.cfg.ScrubPause, "the scrub", func() error {
		for {
			if ended, err := store.Scrub(ctx, pace); ended || err != nil {
				return err
			}
		}
	})
}

func (s *Server) flush(ctx context.Context, store *pack.Store) {
	s.every(ctx, flushEvery, "flushing the index", func() error { return store.Flush(ctx) })
}

func (s *Server) watchDisk(ctx context.Context, store *pack.Store) {
	for clock.Sleep(ctx, time.Second) {
		store.CheckPresent()
	}
}

func (s *Server) renewFilter(ctx context.Context, store *pack.Store) {
	s.every(ctx, flushEvery, "renewing the index's filter", func() error { return store.RenewFilter(ctx) })
}

// collect looks only at what changed: blocks that were stored here a grace
// period ago, and blocks whose last revision has expired.
func (s *Server) collect(ctx context.Context, store *pack.Store, repairer *repair.Repairer) {
	collector := collect.Collector{Meta: s.meta, Blocks: s.peers, Gone: repairer.Gone, LocalFor: s.keepers.Shared.LocalFor}
	s.every(ctx, s.cfg.CollectEvery, "collection", func() error {
		asking, cancel := context.WithTimeout(ctx, collectTime)
		defer cancel()
		grace := max(s.cfg.Grace, repair.LeastGrace(len(s.peers.Layout().Servers)))
		return cmp.Or(
			collector.Step(asking, s.cfg.Name, store, grace),
			collector.Patrol(asking, s.cfg.Name, store, grace, patrolBlocks),
			collector.Shed(asking, s.cfg.Name, store, shedBlocks),
			store.TrimFeed(),
			s.reclaimDue(ctx, store),
		)
	})
}

func (s *Server) reclaimDue(ctx context.Context, store *pack.Store) error {
	for last := store.LastPack(); ; {
		share := routineDeadShare
		if s.inReserve(store) {
			share = eagerDeadShare
		}
		if _, found, err := store.Reclaim(ctx, share, last); !found || err != nil {
			return err
		}
	}
}

func (s *Server) inReserve(store *pack.Store) bool {
	is, _ := s.reserve.State(diskOf(store))
	return is
}

// reclaimReserve ends rationing without waiting for a collection, as when a stand-in has handed its copies back.
// It waits for a lull in the dropping, or a pack would be rewritten for each fiftieth of it.
func (s *Server) reclaimReserve(ctx context.Context, store *pack.Store) {
	var last, tried uint64 // Dead bytes: at the last look, and when rewriting last left it in the reserve.
	s.every(ctx, reclaimLull, "making room in the reserve", func() (err error) {
		usage := store.Usage()
		dead := usage.StoredBytes - usage.LiveBytes
		if dead == last && dead != tried && s.inReserve(store) {
			if err = s.reclaimDue(ctx, store); s.inReserve(store) {
				tried = dead
			}
		}
		last = dead
		return err
	})
}

// reclaimMended gives back the room that replacing bad copies has taken on a full disk, once repair has run out of it.
func (s *Server) reclaimMended(ctx context.Context, store *pack.Store) {
	s.every(ctx, time.Second, "making room for repair", func() (err error) {
		for last, found := store.LastPack(), s.repairWantsRoom.Swap(false); found && err == nil && store.Full(); {
			_, found, err = store.Reclaim(ctx, mendedDeadShare, last)
		}
		return err
	})
}
