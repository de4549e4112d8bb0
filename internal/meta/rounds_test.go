package meta

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyABusyServerPauses(t *testing.T) {
	require.Zero(t, pauseAt(quietRate))
	require.Equal(t, busyPause/2, pauseAt((quietRate+busyRate)/2))
	require.Equal(t, busyPause, pauseAt(100*busyRate))
}
