package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLongFramesBackOffWhileTheNetworkQueues(t *testing.T) {
	settle := func(pause, queue time.Duration, frames int) time.Duration {
		p := pace{pause: pause}
		for range 100 {
			p.next(queue, frames)
		}
		return p.pause
	}
	require.Zero(t, new(pace).next(0, crowd), "a few start at full speed")
	require.Positive(t, new(pace).next(0, 3*crowd), "a crowd does not")
	require.Zero(t, settle(0, queueTarget/4, 100), "a short queue")
	require.Equal(t, 100*pauseShare, settle(0, 2*queueTarget, 100), "a crowd yields")
	require.Equal(t, pauseShare, settle(0, time.Second, 1), "one frame is not starved")
	require.Zero(t, settle(longestPause, 0, 100), "the queue is gone")
}
