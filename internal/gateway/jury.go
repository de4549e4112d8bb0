package gateway

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// jurySize keeps a few slow devices from speaking for a gateway.
	jurySize   = 16
	excuseTime = time.Minute
	// A verdict stands for verdictTime, and one that is still out is given up after juryTime.
	verdictTime, juryTime = time.Second, 15 * time.Second
)

// juries find how late updates reach most devices. Each is a run of different
// devices, picked at random as updates went to them, for the lag of most.
type juries struct {
	deliveries, lastDeliveries atomic.Int64 // In this interval, and the one before.

	// dismissed is when holding back last proved futile. For excuseTime there is no
	// verdict, and devices found slow are excused until they are prompt again.
	dismissed instant

	mu      sync.Mutex
	forming []juror
	sitting [][]juror // Oldest first.
}

type juror struct {
	session   *session
	called    time.Time
	roundTrip time.Duration
	echo      *echo
	arrived   time.Time // When the echo was found to have reached the device's machine, if it was.
}

// draw reports whether to call the device that an update is going to.
func (all *juries) draw() bool {
	return rand.Int64N(max(all.deliveries.Add(1), all.lastDeliveries.Load(), 1)) < jurySize
}

func (all *juries) excusing() bool { return all.dismissed.age() < excuseTime }

func (all *juries) call(j juror) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.forming = append(slices.DeleteFunc(all.forming, func(other juror) bool { return other.session == j.session }), j)
	if len(all.forming) == jurySize {
		all.forming, all.sitting = nil, append(all.sitting, all.forming)
	}
}

// lag ends an interval. It returns the latest verdict, or more if a later jury has been out for longer.
func (all *juries) lag(now time.Time) (lag time.Duration) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.lastDeliveries.Store(all.deliveries.Swap(0))
	all.forming = slices.DeleteFunc(all.forming, func(j juror) bool { return now.Sub(j.called) > juryTime })
	if all.excusing() {
		all.forming, all.sitting = nil, nil
	}
	for i, jury := range slices.Backward(all.sitting) {
		said := make([]testimony, len(jury))
		for k := range jury {
			said[k] = jury[k].testify(now)
		}
		verdict, age := verdictOf(said), now.Sub(jury[len(jury)-1].called)
		if age > juryTime || verdict.final && age > verdict.lag+verdictTime {
			all.sitting = slices.Delete(all.sitting, 0, i+1)
			break
		}
		if lag = max(lag, verdict.lag); verdict.final {
			all.sitting = slices.Delete(all.sitting, 0, i)
			break
		}
	}
	return lag
}

// testimony is a lag, which may still grow unless it is final.
type testimony struct {
	lag   time.Duration
	final bool
}

func (j *juror) testify(now time.Time) testimony {
	if answered := j.echo.answered.at.Load(); answered != nil {
		return testimony{j.lagAt(*answered), true}
	}
	path := j.session.conn.Path()
	// A device that is switched off or cut off says nothing about the gateway.
	if path.Alive.Before(j.called.Add(j.roundTrip / 2)) {
		return testimony{final: now.Sub(j.called) > verdictTime}
	}
	if path.Empty && j.arrived.IsZero() {
		j.arrived = now
	}
	return testimony{lag: j.lagAt(now)}
}

// lagAt counts time inside the device at half. A busy device catches up
// steadily, while a full network loses packets and leaves a few far behind.
func (j *juror) lagAt(end time.Time) time.Duration {
	lag := end.Sub(j.called) - j.roundTrip
	if !j.arrived.IsZero() {
		lag -= end.Sub(j.arrived) / 2
	}
	return max(lag, 0)
}

// verdictOf returns the median, or more if the slowest quarter are far behind it, as they are on
// a network that drops packets. But while most are prompt, the others' trouble is their own.
func verdictOf(said []testimony) testimony {
	const mostAbove = 4
	slices.SortFunc(said, func(a, b testimony) int { return cmp.Compare(a.lag, b.lag) })
	half, most := said[:len(said)/2], said[:len(said)*3/4]
	median, tail := half[len(half)-1].lag, most[len(most)-1].lag*2/3
	if tail > mostAbove*median {
		most, tail = half, mostAbove*median
	}
	return testimony{max(median, tail), !slices.ContainsFunc(most, func(t testimony) bool { return !t.final })}
}
