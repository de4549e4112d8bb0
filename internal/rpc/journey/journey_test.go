package journey

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADelayIsToldFromDrift(t *testing.T) {
	const day = 24 * time.Hour
	var timer Timer
	for _, c := range []struct {
		why              string
		sent, came, left time.Duration
	}{
		{"the first is slow", time.Second, 20 * time.Second, time.Second + 4*time.Millisecond},
		{"an older device", 0, time.Minute, time.Minute},
		{"a clock that runs slow", day - 5*time.Second, day, day},
		{"slow after that", day, day + 50*time.Second, day + 5*time.Second + 10*time.Millisecond},
		{"a clock that jumps ahead", 3 * day, 2 * day, 2 * day},
	} {
		require.Equal(t, c.left, timer.Left(c.sent, c.came), c.why)
	}
	require.EqualValues(t, 7, Now(7, usual-1))
	require.EqualValues(t, 7+time.Minute, Now(7, time.Minute))
	require.Zero(t, Now(0, time.Minute))
}
