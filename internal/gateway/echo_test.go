package gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestADeviceIsSentWhatItCanTakeInASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const mib = 1 << 20
		var c session
		c.trail.init()
		allowance := func() int { return c.allowance(time.Now()) }
		ahead, _ := c.trail.add(mib, false)
		require.Equal(t, leastAllowance-mib, allowance(), "what is not through counts against it")
		c.trail.answered(ahead)
		require.Equal(t, leastAllowance+mib, allowance())
		ahead, _ = c.trail.add(100*mib, false)
		require.Negative(t, allowance())
		c.trail.answered(ahead)
		require.Equal(t, mostAllowance, allowance())
		time.Sleep(time.Minute)
		require.Equal(t, leastAllowance, allowance(), "its link may have changed")
		c.hello.Store(&wire.HelloRequest{Narrow: true})
		require.Equal(t, narrowAllowance, allowance())
	})
}
