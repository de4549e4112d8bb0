package link

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc/rpctest"
)

func TestASilentGatewayNeverUsesUpAnAttempt(t *testing.T) {
	dialer := rpctest.NewTrust(t).Dialer(identity.Device, "d")
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int32
		dialer.Network = func(ctx context.Context, address string) (net.Conn, error) {
			if address == "second" {
				dials.Add(1)
			}
			<-ctx.Done()
			return nil, ctx.Err()
		}
		c := New(Config{Dialer: dialer})
		c.timeGreeting(0, true)
		const attempts = 3 * mostStrikes // A long outage.
		for range attempts {
			_, err := c.connect(t.Context(), []string{"first", "second"})
			require.Error(t, err)
		}
		require.EqualValues(t, attempts, dials.Load())
	})
}
