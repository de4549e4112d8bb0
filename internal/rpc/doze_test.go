package rpc_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
)

func TestAnIdleDeviceWakesOnlyForBeatsAndStillMissesOneInTime(t *testing.T) {
	const tick = 600 * time.Millisecond
	for period, latest := range map[time.Duration]time.Duration{1100 * time.Millisecond: 4 * tick, 5 * time.Second: 11 * tick} {
		rpctest.Simulate(t, func(t *testing.T) {
			trust, address, conns := accepted(t)
			var cut atomic.Bool
			silent, dialer := make(chan struct{}, 1), trust.Dialer(identity.Device, "d")
			network := dialer.DialRaw
			dialer.KeepAlive, dialer.OnSilence = tick, func(*rpc.Conn) { silent <- struct{}{} }
			dialer.Network = func(ctx context.Context, address string) (net.Conn, error) {
				conn, err := network(ctx, address)
				return unheard{conn, &cut, new(atomic.Int64)}, err
			}
			device, err := dialer.Dial(t.Context(), address, identity.Gateway, nil)
			require.NoError(t, err)
			defer device.Close()
			gateway := <-conns
			gateway.Beat(period)
			time.Sleep(2 * period)
			for range 200 {
				time.Sleep(period / 100)
				synctest.Wait()
				require.True(t, device.Dozes())
			}
			require.Zero(t, device.Sent(), "it pinged")

			lastBeat := time.Now()
			gateway.Beat(period)
			gateway.StopBeating()
			cut.Store(true)
			<-silent
			require.InDelta(t, latest-tick/2, time.Since(lastBeat), float64(tick/2+tick/20))
		})
	}
}
