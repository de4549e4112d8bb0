package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestEventsThatHaveQueuedLongLeaveAGatewayStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sh := new(shard)
		stale := func(event *wire.ShardEvent) bool {
			sh.receive(event)
			return sh.heard.age() > staleAfter
		}
		sh.queue.measure(func() {
			time.Sleep(usualQueueing)
			require.False(t, stale(&wire.ShardEvent{}), "a burst")
			time.Sleep(2 * time.Second)
			require.True(t, stale(&wire.ShardEvent{}))
		})
		require.True(t, stale(&wire.ShardEvent{}), "until a question is answered sooner")
		sh.queue.measure(func() {})
		require.False(t, stale(&wire.ShardEvent{}))
		sh.queue.measure(func() {
			time.Sleep(time.Minute)
			require.False(t, stale(&wire.ShardEvent{Started: true}), "a new leader")
		})
		require.False(t, stale(&wire.ShardEvent{}))
	})
}
