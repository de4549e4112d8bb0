package meta

import (
	"context"
	"sync"
	"time"

	"vouch/internal/meta/folder"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

const choreInterval = 10 * time.Minute

func (s *Server) doChores(ctx context.Context) {
	var shards sync.WaitGroup
	for _, m := range s.ledShards() {
		shards.Go(func() {
			if err := s.expire(ctx, m.id); err != nil && ctx.Err() == nil {
				s.cfg.Logger.Warn("expiry is put off", "shard", m.id, "error", err)
			}
		})
	}
	shards.Wait()
}

// expire dates what was replaced since last time, and drops what is due.
func (s *Server) expire(ctx context.Context, shard uint32) error {
	chores, err := readShard(ctx, s, shard, func(r kv.Reader) (folder.Chores, error) { return folder.Due(r, s.now()) })
	if err != nil {
		return err
	}
	var period uint64
	if chores.EndPeriod {
		result, err := s.command(ctx, shard, &wire.ShardCommand{EndPeriod: true})
		if err != nil {
			return err
		}
		period = result.State.Period
	}
	clocks, err := s.askClocks(ctx, shard)
	if err != nil {
		return err
	}
	// A date that only a wrong clock supports would be safe, but might keep
	// the period for years. It can wait for the missing server.
	running, unsaved := s.runningNs(shard, clocks)
	if period != 0 && clocks.close() {
		_, err = s.command(ctx, shard, &wire.ShardCommand{DatePeriod: period, TimeNs: clocks.atMost, RunningNs: running})
	} else if unsaved {
		_, err = s.command(ctx, shard, &wire.ShardCommand{RunningNs: running})
	}
	if err != nil {
		return err
	}
	chores, err = view(s, shard, func(r kv.Reader) (folder.Chores, error) { return folder.Due(r, time.Unix(0, clocks.atLeast)) })
	for more := chores.Expire; more && err == nil; {
		var result *folder.Result
		result, err = s.command(ctx, shard, &wire.ShardCommand{Expire: true, TimeNs: clocks.atLeast, RunningNs: running})
		more = err == nil && result.More
	}
	return err
}
