package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/clock"
	"vouch/internal/gateway/admission"
	"vouch/internal/wire"
)

const (
	headsBatch    = 1000
	parallelGaps  = 8
	sweepInterval = 5 * time.Second
)

// shard follows one metadata shard on behalf of every subscriber here.
type shard struct {
	server  *Server
	id      uint32
	epoch   atomic.Uint64
	heard   instant // When its last event was sent, as far as that is known.
	queue   queueing
	commits *admission.Shard
	failed  atomic.Bool   // Stale here, and another gateway would do better.
	wake    chan struct{} // Holds a token while doubtful is not empty.

	mu       sync.Mutex // Also guards the feeds and their subscriptions.
	feeds    map[uint64]*feed
	doubtful map[*feed]struct{} // Feeds that may have missed a commit, or have ended.
}

func (s *Server) followShard(id uint32) *shard {
	sh := &shard{server: s, id: id, commits: admission.NewShard(), wake: make(chan struct{}, 1), feeds: map[uint64]*feed{}, doubtful: map[*feed]struct{}{}}
	s.workers.Go(sh.mend)
	s.workers.Go(sh.timeQueue)
	s.workers.Go(func() {
		for {
			err := s.meta.Follow(s.life, id, sh.folders, sh.receive)
			if !clock.Sleep(s.life, retryPause) {
				return
			}
			s.log.Warn("following a shard again", "shard", id, "error", err)
		}
	})
	return sh
}

// folders lists those with subscribers here, which are all that the leader need report.
func (sh *shard) folders() []uint64 {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	return slices.Collect(maps.Keys(sh.feeds))
}

func (sh *shard) receive(event *wire.ShardEvent) {
	if event.Ended {
		return
	}
	sh.raiseEpoch(event.Epoch)
	if event.Started {
		sh.queue.forget()
	}
	sh.heard.set(time.Now().Add(-sh.queue.excess()))
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if event.Started {
		for _, f := range sh.feeds {
			sh.doubt(f)
		}
	}
	for _, commit := range event.Commits {
		f := sh.feeds[commit.Folder]
		if f != nil && commit.Locks != nil {
			f.publishLocks(commit.Locks)
		}
		if f != nil && !f.publish(commit.Revisions) {
			sh.doubt(f)
		}
	}
}

func (sh *shard) raiseEpoch(epoch uint64) {
	for old := sh.epoch.Load(); old < epoch && !sh.epoch.CompareAndSwap(old, epoch); {
		old = sh.epoch.Load()
	}
}

func (sh *shard) doubt(f *feed) {
	sh.doubtful[f] = struct{}{}
	select {
	case sh.wake <- struct{}{}:
	default:
	}
}

// mend brings doubtful feeds up to the leader's position, until the gateway stops.
func (sh *shard) mend() {
	life := sh.server.life
	sweep := time.NewTicker(sweepInterval)
	defer sweep.Stop()
	for {
		select {
		case <-life.Done():
			return
		case <-sweep.C:
			sh.sweep()
		case <-sh.wake:
			sh.mu.Lock()
			feeds := slices.Collect(maps.Keys(sh.doubtful))
			sh.doubtful = map[*feed]struct{}{}
			sh.mu.Unlock()
			for batch := range slices.Chunk(feeds, headsBatch) {
				for (sh.server.roster.checkLease() != nil || sh.readGaps(batch) != nil) && clock.Sleep(life, retryPause) {
				}
			}
		}
	}
}

func (sh *shard) sweep() {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	for _, f := range sh.feeds {
		f.forgetOld()
	}
}

// sort tells the feeds that are still wanted from the folders that no longer are.
func (sh *shard) sort(feeds []*feed) (live []*feed, wanted, unwanted []uint64) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	for _, f := range feeds {
		switch sh.feeds[f.folder] {
		case f:
			live, wanted = append(live, f), append(wanted, f.folder)
		case nil:
			unwanted = append(unwanted, f.folder)
		}
	}
	return live, wanted, unwanted
}

// readGaps costs two requests for all the feeds that missed nothing. Their folders are
// selected first, so that every commit is either reported or behind the head that is read.
func (sh *shard) readGaps(feeds []*feed) error {
	feeds, wanted, unwanted := sh.sort(feeds)
	if err := sh.server.meta.Select(sh.id, wanted, unwanted); err != nil || len(feeds) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(sh.server.life, workTimeout)
	defer cancel()
	confirmLocks := sh.doubtLocks(feeds)
	reply, err := sh.server.meta.Heads(ctx, &wire.HeadsRequest{Folders: wanted})
	if err != nil {
		return err
	}
	confirmLocks(reply.Locks)
	var gaps errgroup.Group
	gaps.SetLimit(parallelGaps)
	for i, f := range feeds {
		if !f.isAt(reply.Heads[i]) {
			gaps.Go(func() error { return f.readGap(ctx, reply.Heads[i]) })
		}
	}
	return gaps.Wait()
}
