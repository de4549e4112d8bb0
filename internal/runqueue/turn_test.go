package runqueue

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestATurnCountsWhileItIsAwaitedAndForAWhileAfter(t *testing.T) {
	for after, remembered := range map[time.Duration]time.Duration{time.Second: 2 * time.Second, time.Minute: 0} {
		synctest.Test(t, func(t *testing.T) {
			slow := turns{sent: time.Now(), isOut: true}
			time.Sleep(2 * time.Second)
			require.Equal(t, 2*time.Second, slow.latest())
			slow.take()
			time.Sleep(after)
			require.Equal(t, remembered, slow.latest())
			synctest.Wait()
			require.Zero(t, slow.latest(), "the next found no queue")
		})
	}
}
