package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyABusyHostWithSmallRoundsPauses(t *testing.T) {
	require.Zero(t, pauseAfter(1, quietRate))
	require.Equal(t, busyPause/2, pauseAfter(1, (quietRate+busyRate)/2))
	require.Equal(t, busyPause, pauseAfter(1, 100*busyRate))
	require.Zero(t, pauseAfter(fullRound, 100*busyRate))
}
