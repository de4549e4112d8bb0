package meta

import (
	"context"
	"slices"
	"sync"
	"time"

	"vouch/internal/meta/folder"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	choreInterval = 10 * time.Minute
	clockInterval = 2 * time.Second
	clockTimeout  = time.Second
	// Clocks further apart than this disagree.
	clockTolerance = time.Minute
)

// agreement is what a majority of clocks will vouch for.
type agreement struct {
	atLeast int64 // A majority said that it was this time or later.
	atMost  int64 // A majority said that it was this time or earlier.
}

// agree weighs the readings from some of a group's voters. While only a
// minority of the voters' clocks are wrong, the truth lies between the bounds.
func agree(readings []int64, voters int) (agreement, bool) {
	majority := voters/2 + 1
	if len(readings) < majority {
		return agreement{}, false
	}
	readings = slices.Sorted(slices.Values(readings))
	return agreement{atLeast: readings[len(readings)-majority], atMost: readings[majority-1]}, true
}

func (a agreement) close() bool { return a.atMost-a.atLeast <= int64(clockTolerance) }

// askClocks reads the clocks of a group's voters, all after the call began.
func (s *Server) askClocks(ctx context.Context, group uint32) (agreement, error) {
	voters := s.groupStatus(group).Voters
	ctx, cancel := context.WithTimeout(ctx, clockTimeout)
	defer cancel()
	answers := make(chan *wire.ClockReply, len(voters))
	for _, name := range voters {
		go func() {
			var reply *wire.ClockReply // Silence is counted below.
			if peer, err := s.peers.Server(name); err == nil {
				reply, _ = wire.MetaClock.Do(ctx, peer, &wire.Empty{})
			}
			answers <- reply
		}()
	}
	var readings []int64
	for range voters {
		if reply := <-answers; reply != nil {
			readings = append(readings, reply.TimeNs)
		}
		if a, ok := agree(readings, len(voters)); ok && a.close() {
			return a, nil
		}
	}
	if a, ok := agree(readings, len(voters)); ok {
		return a, nil
	}
	return agreement{}, rpc.Errorf(rpc.Unavailable, "only %d of the %d servers of group %d told the time", len(readings), len(voters), group)
}

// now is the time for people to read: this server's, unless the others outvote it.
func (s *Server) now() time.Time { return s.cfg.Clock().Add(time.Duration(s.clockError.Load())) }

func (s *Server) checkClock(ctx context.Context) {
	groups := s.host.Status()
	if len(groups) == 0 {
		return
	}
	before := s.cfg.Clock().UnixNano()
	a, err := s.askClocks(ctx, groups[0].Group)
	after := s.cfg.Clock().UnixNano()
	// A long gap means a pause or a step, and the readings say nothing.
	if err != nil || !a.close() || time.Duration(after-before).Abs() > 2*clockTimeout {
		return
	}
	correction := time.Duration(a.atMost - after)
	if correction.Abs() <= 2*clockTolerance {
		correction = 0
	}
	if s.clockError.Swap(int64(correction)) == 0 && correction != 0 {
		s.cfg.Logger.Warn("this server's clock disagrees with the majority's", "behind_by", correction)
	}
	s.metrics.clockError.Set(-correction.Seconds())
}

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
