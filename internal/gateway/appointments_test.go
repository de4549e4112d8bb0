package gateway

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRefusedCommitsReturnAtTwiceTheRateOfService(t *testing.T) {
	var a appointments
	a.took.Store(int64(time.Second)) // With 1,000 in flight, it serves 1,000 a second.
	now := time.Now()
	refuse := func(commits int) (last time.Duration) {
		for range commits {
			last = a.next(now, 1000)
		}
		return last
	}
	require.Equal(t, busyRetry, refuse(1))
	require.Equal(t, 5*time.Second, refuse(9999))
	require.Equal(t, longestWait, refuse(100_000))
	now = now.Add(longestWait)
	require.Equal(t, busyRetry, refuse(1), "the overload is over")
}
