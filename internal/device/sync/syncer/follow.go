package syncer

import (
	"context"
	"errors"

	"vouch/internal/device/sync/listing"
	"vouch/internal/link"
	"vouch/internal/wire"
)

// inSession runs a callback of the link, unless the device is paused. What it
// skips is asked for again on resuming.
func (s *Syncer) inSession(do func(ctx context.Context)) {
	s.mu.Lock()
	run := s.live
	if run == nil {
		s.mu.Unlock()
		return
	}
	run.workers.Add(1)
	s.mu.Unlock()
	defer run.workers.Done()
	do(run.ctx)
}

func (s *Syncer) onWelcome(welcome *wire.Welcome) {
	s.inSession(func(context.Context) {
		s.contact.made(welcome)
		s.catchUps.restart()
		if s.cfg.Restrictions != nil && welcome.Restrictions != nil {
			s.cfg.Restrictions.Keep(welcome.Restrictions)
		}
		s.site.Welcomed(welcome)
		s.core.SetFolders(welcome.Grants)
		s.reach.set(link.Status{Connected: true}) // Or the grace of the last outage could end after this.
		s.core.SetConnected(true)
		s.reach.welcome()
		s.doubtLocks(welcome.Grants)
		s.followGranted()
		s.noteAccess(welcome)
		select {
		case <-s.welcomed:
		default:
			close(s.welcomed)
		}
		if s.cfg.OnGateways != nil {
			s.cfg.OnGateways(welcome.Gateways)
		}
	})
}

// followGranted makes the subscriptions match the core's folders.
func (s *Syncer) followGranted() {
	granted, isGranted := s.core.Subscriptions(), map[uint64]bool{}
	for _, g := range granted {
		isGranted[g.Folder] = true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for folder := range s.followers {
		if !isGranted[folder] {
			s.unfollow(folder)
		}
	}
	for _, g := range granted {
		if s.followers[g.Folder] == nil {
			s.follow(g.Folder, nil, false)
		}
	}
}

// unfollow needs s.mu held.
func (s *Syncer) unfollow(folder uint64) {
	if cancel := s.followers[folder]; cancel != nil {
		cancel()
		delete(s.followers, folder)
		s.link.Unsubscribe(folder)
		s.catchUps.note(folder, false)
	}
}

// follow subscribes from the core's cursor, in the background so that one
// folder's snapshot never holds up another's updates. It needs s.mu held.
func (s *Syncer) follow(folder uint64, cause error, needsSnapshot bool) {
	s.unfollow(folder)
	if s.live == nil {
		return
	}
	ctx, cancel := context.WithCancel(s.live.ctx)
	s.followers[folder] = cancel
	earlier, returned := s.followed[folder], make(chan struct{})
	s.followed[folder] = returned
	s.live.workers.Go(func() {
		defer close(returned)
		if earlier != nil {
			<-earlier // It may still be applying a snapshot, and two at once would undo each other.
		}
		if cause != nil {
			_ = s.problems.attempt(ctx, task{folder, learning}, func(context.Context) error { return cause })
		}
		for needsSnapshot = needsSnapshot || s.core.Cursor(folder) == nil; needsSnapshot && ctx.Err() == nil; {
			needsSnapshot = s.problems.attempt(ctx, task{folder, learning}, func(ctx context.Context) error { return s.learnSnapshot(ctx, folder) }) != nil
		}
		cursor := s.core.Cursor(folder)
		s.mu.Lock()
		defer s.mu.Unlock()
		if ctx.Err() == nil {
			s.link.Subscribe(folder, cursor)
		}
	})
}

func (s *Syncer) learnSnapshot(ctx context.Context, folder uint64) error {
	defer s.catchUps.note(folder, false)
	return s.core.LearnSnapshot(folder, func(page []byte) (*wire.SnapshotReply, error) {
		s.catchUps.note(folder, true)
		return s.link.SnapshotPage(ctx, &wire.SnapshotRequest{Folder: folder, Page: page})
	})
}

func (s *Syncer) onUpdate(update *wire.Update) {
	s.inSession(func(ctx context.Context) {
		var err error
		s.noteArrival(update)
		if s.catchUps.note(update.Folder, update.More); !update.NeedsSnapshot {
			bytes := wire.DataBytes(update.Blocks...)
			err = s.core.Learn(update)
			if s.down.charge(ctx, bytes); err == nil {
				s.problems.set(task{update.Folder, learning}, failure{})
				return
			}
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if errors.Is(err, listing.ErrFarBehind) {
			s.follow(update.Folder, nil, true)
		} else {
			s.follow(update.Folder, err, update.NeedsSnapshot)
		}
	})
}
