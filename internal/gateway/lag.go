package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/wire"
)

// When updates lag, work gives way in this order.
var (
	// largePolicy is for bytes of large blocks, catch-up and repair.
	largePolicy = policy{work: "large", target: 40 * time.Millisecond, floor: 48 << 20, headroom: 1 << 30}
	// commitPolicy is for ops. It follows the lag of every gateway.
	commitPolicy = policy{work: "commits", target: 450 * time.Millisecond, floor: 10, headroom: 100_000}
	// contentPolicy is for bytes of small blocks, whether they ride or are fetched.
	contentPolicy = policy{work: "content", target: time.Second, floor: 16 << 20, headroom: 512 << 20}
)

// steer measures how late updates are, and holds work back to match, until the gateway stops.
func (s *Server) steer() {
	var futile futility
	for clock.Sleep(s.life, steerInterval) {
		var following time.Duration
		for _, sh := range s.allShards() {
			following = max(following, sh.delay.take(), sh.mendingFor()-harmlessLag)
		}
		lag := s.load.juries.lag(time.Now())
		if futile.after(lag, s.load.ops.shut()) {
			s.load.juries.dismissed.set(time.Now())
			s.log.Warn("most devices lag even while commits are held back, so the slow ones are no longer waited for", "lag", lag.String())
		}
		if s.load.devices.Load() > 0 {
			lag += following
		}
		s.metrics.following.Observe(following.Seconds())
		s.turn(s.load.large, lag)
		s.turn(s.load.content, lag)
		// Content that is held back has yet to be delivered, so commits must feel that too.
		// It breaks no promise, so it counts only where most gateways have it.
		lag = max(lag, min(s.load.content.delay(), loneLag))
		s.load.lag.Store(int64(lag))
		s.load.following.Store(int64(following))
		s.turn(s.load.ops, clusterLag(append(lagsOf(s.neighbours.standings()), lag)))
	}
}

func (s *Server) turn(v *valve, lag time.Duration) {
	if v.steer(lag) {
		s.metrics.heldSeconds.WithLabelValues(v.policy.work).Add(steerInterval.Seconds())
	}
}

// awaitRoom holds work back while updates lag.
func (s *Server) awaitRoom(ctx context.Context, v *valve, cost int) error {
	if v.try(cost) {
		return nil
	}
	began := time.Now()
	patience, cancel := context.WithTimeout(ctx, longestWait)
	defer cancel()
	err := v.pass(patience, cost)
	s.metrics.waited("hold_"+v.policy.work, time.Since(began))
	if err != nil && ctx.Err() == nil {
		return s.refuse("lag", "updates lag, and the request has had no turn for %v", longestWait)
	}
	return err
}

func lagsOf(standings map[string]*wire.Standing) (lags []time.Duration) {
	for _, standing := range standings {
		lags = append(lags, time.Duration(standing.LagNs))
	}
	return lags
}

// loneLag is how far one gateway may lag with no effect on the others.
const loneLag = 2500 * time.Millisecond

// clusterLag lets one gateway lag further than most may, so that it can first try sending devices away.
func clusterLag(lags []time.Duration) time.Duration {
	const discount = 4
	return max(median(lags), (slices.Max(lags)-loneLag)/discount)
}

// median takes the lower of two middle values.
func median[T cmp.Ordered](values []T) T {
	slices.Sort(values)
	return values[(len(values)-1)/2]
}

// followDelay is how long a shard's events take to get here, beyond the quickest. That needs no common clock.
type followDelay struct {
	mu       sync.Mutex
	quickest time.Duration // Of this process's clock less the leader's.
	known    bool
	last     time.Duration
}

func (d *followDelay) note(event *wire.ShardEvent) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if event.Started || event.SentNs == 0 {
		d.known = false
		return
	}
	transit := clock.Steady() - time.Duration(event.SentNs)
	if !d.known || transit < d.quickest {
		d.quickest, d.known = transit, true
	}
	d.last = transit - d.quickest
}

// take returns the last event's delay, or zero if none came in this interval:
// a silent shard is a matter for watchFreshness.
func (d *followDelay) take() (delay time.Duration) {
	const drift = steerInterval / 1000 // More than two clocks' rates differ.
	d.mu.Lock()
	defer d.mu.Unlock()
	d.quickest += drift
	delay, d.last = d.last, 0
	return delay
}
