package meta

import (
	"cmp"
	"context"
	"time"

	"vouch/internal/clock"
	"vouch/internal/meta/control"
	"vouch/internal/meta/folder"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/meta/lapse"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// lapseInterval is how often a shard's leader asks after the devices that hold locks.
	// A shard with many waits longer, so that the control group describes at most holdersPerSecond of them.
	lapseInterval    = time.Second
	holdersPerSecond = 500
	lapseTimeout     = 30 * time.Second
)

func (s *Server) registerLockCalls(mux *rpc.Mux) {
	wire.MetaLock.Handle(mux, func(ctx context.Context, _ *rpc.Conn, request *wire.LockRequest) (*wire.LockReply, error) {
		return s.lock(ctx, request)
	})
	wire.MetaLocks.Handle(mux, folderRead(s, folder.Locks))
	wire.MetaLockHolders.Handle(mux, shardRead(s, func(r kv.Reader, _ *wire.ShardRequest) (*wire.LockHolders, error) { return folder.LockHolders(r) }))
	wire.MetaDescribeHolders.Handle(mux, controlRead(s, control.DescribeHolders))
}

func (s *Server) lock(ctx context.Context, request *wire.LockRequest) (*wire.LockReply, error) {
	shard := wire.ShardOf(request.Folder)
	needed := uint32(formats.Locks)
	if request.Verb == wire.LockRequest_TAKE && request.Place != nil {
		needed = formats.NameLocks
	}
	if s.commandFormat(shard) < needed {
		// Only a leader that has caught up knows the format.
		if _, err := readShard(ctx, s, shard, folder.State); err != nil {
			return nil, err
		}
		if s.commandFormat(shard) < needed {
			return nil, rpc.Errorf(rpc.Invalid, "that lock needs every metadata server to be upgraded")
		}
	}
	result, err := s.command(ctx, shard, &wire.ShardCommand{Lock: request, TimeNs: s.now().UnixNano()})
	if err != nil {
		return nil, err
	}
	return result.Lock, result.Refusal
}

// lapseLocks ends the locks of devices that are gone, for as long as this server leads the shard.
func (m *shardMachine) lapseLocks(term context.Context) {
	judge := lapse.Judge{Limits: cmp.Or(m.server.cfg.LockLapse, lapse.Default)}
	for pause := lapseInterval; clock.Sleep(term, pause); {
		holders, err := view(m.server, m.id, folder.LockHolders)
		pause = max(lapseInterval, time.Duration(len(holders.GetHolders()))*time.Second/holdersPerSecond)
		if len(holders.GetHolders()) > 0 {
			err = m.server.lapse(term, &judge, holders)
		}
		if err != nil && term.Err() == nil {
			m.server.cfg.Logger.Warn("cannot check whether locks have lapsed", "shard", m.id, "error", err)
		}
	}
}

func (s *Server) lapse(ctx context.Context, judge *lapse.Judge, holders *wire.LockHolders) error {
	ctx, cancel := context.WithTimeout(ctx, lapseTimeout)
	defer cancel()
	holders, err := s.peers.DescribeHolders(ctx, holders)
	if err != nil {
		return err
	}
	for _, release := range judge.Review(holders.Holders, s.now(), clock.Steady()) {
		if _, err := s.lock(ctx, release); err != nil {
			return err
		}
		s.cfg.Logger.Info("a device's locks have lapsed", "device", release.Device, "folder", release.Folder, "only_automatic", release.Automatic)
	}
	return nil
}
