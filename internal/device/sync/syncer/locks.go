package syncer

import (
	"context"

	"vouch/internal/wire"
)

// Lock implements locks.Servers.
func (s *Syncer) Lock(ctx context.Context, request *wire.LockRequest) (*wire.LockReply, error) {
	return whileOnline(ctx, s.reach, func(ctx context.Context) (*wire.LockReply, error) { return s.link.Lock(ctx, request) })
}

// Locks implements locks.Servers.
func (s *Syncer) Locks(ctx context.Context, request *wire.LocksRequest) (*wire.LocksReply, error) {
	return whileOnline(ctx, s.reach, func(ctx context.Context) (*wire.LocksReply, error) { return s.link.Locks(ctx, request) })
}

// LockSummaries implements locks.Servers.
func (s *Syncer) LockSummaries(ctx context.Context, folders []uint64) (map[uint64]*wire.LockSummary, error) {
	return whileOnline(ctx, s.reach, func(ctx context.Context) (map[uint64]*wire.LockSummary, error) {
		return s.link.LockSummaries(ctx, folders)
	})
}

// Offline implements locks.Servers.
func (s *Syncer) Offline() error {
	s.reach.mu.Lock()
	defer s.reach.mu.Unlock()
	return context.Cause(s.reach.online)
}

// LockListener is a locks.Keeper.
type LockListener interface {
	Connected(folder uint64)
	Hear(folder uint64, news *wire.LockNews)
}

func (s *Syncer) doubtLocks(grants []*wire.Grant) {
	for _, grant := range grants {
		if s.cfg.Locks != nil {
			s.cfg.Locks.Connected(grant.Folder.Id)
		}
	}
}

func (s *Syncer) onLocks(folder uint64, news *wire.LockNews) {
	if s.cfg.Locks != nil {
		s.inSession(func(context.Context) { s.cfg.Locks.Hear(folder, news) })
	}
}
