package distance

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadIsNotDistance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g Gauge
		measure := func(lasts time.Duration, trips ...time.Duration) {
			connection, end := context.WithTimeout(t.Context(), lasts)
			defer end()
			asked := 0
			g.Measure(connection, func() {
				time.Sleep(trips[asked%len(trips)])
				asked++
			})
			require.Less(t, asked, 30)
		}
		measure(2*time.Second, time.Second)
		require.Zero(t, g.RoundTrip(), "a few slow answers say nothing")
		measure(time.Hour, time.Second, time.Second, time.Millisecond)
		require.Equal(t, time.Millisecond, g.RoundTrip())
		measure(time.Hour, 140*time.Millisecond)
		require.Equal(t, 140*time.Millisecond, g.RoundTrip(), "it has moved")
	})
}

func TestFarIsRelative(t *testing.T) {
	const ms = time.Millisecond
	require.True(t, Far(140*ms, ms))
	require.False(t, Far(5*ms, ms/10))
	require.False(t, Far(140*ms, 80*ms))
	require.False(t, Far(140*ms, 0))
	require.False(t, Far(0, ms))
}
