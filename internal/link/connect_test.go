package link

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc/rpctest"
)

func TestASilentGatewayNeverKeepsAnotherFromBeingTried(t *testing.T) {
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
		const attempts = 15 // A long outage.
		for range attempts {
			ctx, cancel := context.WithTimeout(t.Context(), 2*firstGap)
			_, err := c.connect(ctx, []string{"first", "second"}, func(error) {})
			cancel()
			require.Error(t, err)
		}
		require.EqualValues(t, attempts, dials.Load())
	})
}

func TestHandshakesThinOutUntilThereHasBeenALull(t *testing.T) {
	began := time.Now()
	p, handshakes := pace{next: began}, 0
	for ; p.next.Sub(began) < 10*time.Minute; handshakes++ {
		p = p.after(p.next)
	}
	require.InDelta(t, 63, handshakes, 7)
	require.Equal(t, firstGap, p.after(p.next.Add(2*longestGap)).gap)
}
