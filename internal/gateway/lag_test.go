package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// overload steers a model of a queue that carries 1,000 ops a second, and hears
// of its lag 750 ms late. Ops that are held back keep waiting.
func overload(offered float64) (worst time.Duration, carried float64) {
	const capacity, intervals = 1000, 480
	seconds := steerInterval.Seconds()
	f := flow{limit: commitPolicy.headroom, usual: capacity / 2}
	lags := make([]time.Duration, 3)
	var waiting, queue float64
	for range intervals {
		waiting += offered * seconds
		passed := min(waiting, f.limit*seconds)
		served := min(queue+passed, capacity*seconds)
		waiting, queue, carried = waiting-passed, queue+passed-served, carried+served
		lags = append(lags, time.Duration(queue/capacity*float64(time.Second)))
		f.used, f.held, f.lag = passed/seconds, waiting > 0, lags[len(lags)-4]
		f = commitPolicy.steer(f)
	}
	return slices.Max(lags), carried / intervals / seconds
}

func TestAnOverloadIsCarriedAtCapacityWithoutLateness(t *testing.T) {
	for _, offered := range []float64{900, 1100, 2000, 4000} {
		worst, carried := overload(offered)
		require.Less(t, worst, 5*time.Second, offered)
		require.Greater(t, carried, 0.95*min(offered, 1000), offered)
	}
}

func TestAMinorityOfSlowDevicesDoesNotSpeakForAGateway(t *testing.T) {
	const ms = time.Millisecond
	jury := func(slow int, theirs testimony, others time.Duration) testimony {
		return verdictOf(append(slices.Repeat([]testimony{theirs}, slow), slices.Repeat([]testimony{{others, true}}, jurySize-slow)...))
	}
	require.Equal(t, testimony{ms, true}, jury(4, testimony{time.Minute, false}, ms))
	require.Equal(t, testimony{4 * ms, true}, jury(8, testimony{time.Minute, false}, ms))
	require.Equal(t, testimony{800 * ms, true}, jury(5, testimony{1200 * ms, true}, 300*ms), "the network is full")
	require.Equal(t, testimony{3000 * ms, false}, jury(9, testimony{3000 * ms, false}, ms))
}

func TestOneGatewayMayLagFurtherThanMost(t *testing.T) {
	const s = time.Second
	require.Zero(t, clusterLag([]time.Duration{0, s, 0}))
	require.Equal(t, s, clusterLag([]time.Duration{s, s, 0}))
	require.Greater(t, clusterLag([]time.Duration{0, 5 * s, 0}), commitPolicy.target)
	require.Equal(t, s, clusterLag([]time.Duration{s}))
}

func TestADeviceIsSentWhatItCanTakeInASecond(t *testing.T) {
	const mib = 1 << 20
	require.Equal(t, mib/4, allowanceAfter(firstAllowance, &echo{ahead: mib, last: mib}, 4*time.Second))
	require.Equal(t, leastAllowance, allowanceAfter(firstAllowance, &echo{}, time.Minute))
	require.Equal(t, mostAllowance, allowanceAfter(firstAllowance, &echo{ahead: mib, last: mib}, 50*time.Millisecond))
	require.Equal(t, mib/4, allowanceAfter(mib/4, &echo{ahead: mib}, 50*time.Millisecond), "those bytes may have left long before")
	require.Equal(t, mib/2, allowanceAfter(mib/4, &echo{}, 50*time.Millisecond), "it is tried again")
}
