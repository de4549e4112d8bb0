package runqueue

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAProbeThatIsStillOutCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := Gauge{sent: time.Now(), out: true}
		time.Sleep(time.Second)
		require.Equal(t, time.Second, g.Wait())
		g.probe()
		require.Equal(t, time.Second, g.Wait())
		synctest.Wait()
		require.Zero(t, g.Wait(), "the next probe found no queue")
	})
}
