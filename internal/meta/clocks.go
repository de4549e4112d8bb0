package meta

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/clock"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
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

// clockCheck is what this server's clock said when it was last checked, and what must be added to it.
type clockCheck struct {
	at         time.Time // Monotonic.
	readNs     int64
	correction time.Duration
}

// step returns how far the clock has been set since, or zero if that is too little to matter.
func (c *clockCheck) step(reading time.Time) time.Duration {
	if c == nil {
		return 0
	}
	return beyondTolerance(time.Duration(reading.UnixNano()-c.readNs) - time.Since(c.at))
}

func beyondTolerance(d time.Duration) time.Duration {
	if d.Abs() <= 2*clockTolerance {
		return 0
	}
	return d
}

// checkedClock keeps a wrong clock's time out of the log, which a rewind searches by time.
type checkedClock struct {
	last     atomic.Pointer[clockCheck]
	checking clock.Mutex
	first    clock.Mutex // Held for the first check, which waits on the network.
	begun    atomic.Bool
}

// now is the time for people to read: this server's, unless the others outvote it. A clock that has been set is checked first.
func (s *Server) now() time.Time {
	for {
		last, reading := s.clock.last.Load(), s.cfg.Clock()
		switch {
		case last == nil:
			return reading
		case last.step(reading) == 0:
			return reading.Add(last.correction)
		}
		s.checkClock(context.Background())
	}
}

// commitTime is now, for a server that may have started with a wrong clock.
func (s *Server) commitTime() time.Time {
	if !s.clock.begun.Load() {
		s.clock.first.Lock()
		defer s.clock.first.Unlock()
		if !s.clock.begun.Load() {
			s.checkClock(context.Background())
			s.clock.begun.Store(true)
		}
	}
	return s.now()
}

// checkClock follows a step only if a majority has taken it.
func (s *Server) checkClock(ctx context.Context) {
	s.clock.checking.Lock()
	defer s.clock.checking.Unlock()
	last, reading := s.clock.last.Load(), s.cfg.Clock()
	next := &clockCheck{at: time.Now(), readNs: reading.UnixNano()}
	if last != nil {
		next.correction = last.correction - last.step(reading)
	}
	if groups := s.host.Status(); len(groups) > 0 {
		a, err := s.askClocks(ctx, groups[0].Group)
		// After a pause or a step meanwhile, the readings say nothing.
		if err == nil && a.close() && time.Duration(s.cfg.Clock().UnixNano()-next.readNs).Abs() <= 2*clockTimeout {
			next.correction = time.Duration(a.atMost - next.readNs)
		}
	}
	if next.correction = beyondTolerance(next.correction); next.correction != 0 && (last == nil || last.correction == 0) {
		s.cfg.Logger.Warn("this server's clock disagrees with the majority's", "behind_by", next.correction)
	}
	s.clock.last.Store(next)
	s.metrics.clockError.Set(-next.correction.Seconds())
}
