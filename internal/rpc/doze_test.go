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
	"vouch/internal/wire"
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

func TestADoubtOutlastsWhatThePeerSentBeforeItFellSilent(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		trust, address, conns := accepted(t)
		var cut atomic.Bool
		dialer := trust.Dialer(identity.Device, "d")
		dialer.OnSilence = func(*rpc.Conn) {}
		dialer.Network = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := rpctest.Dial(ctx, address)
			return unheard{conn, &cut, new(atomic.Int64)}, err
		}
		var mux rpc.Mux
		tick.Handle(&mux, func(*rpc.Conn, *wire.Cursor) {})
		device, err := dialer.Dial(t.Context(), address, identity.Gateway, &mux)
		require.NoError(t, err)
		defer device.Close()
		gateway := <-conns
		gateway.Beat(time.Hour)
		time.Sleep(1500 * time.Millisecond)
		device.Doubt()
		time.Sleep(time.Second)
		pinged := device.Sent()
		time.Sleep(10 * time.Second)
		require.Equal(t, pinged, device.Sent(), "an answer ends it")

		cut.Store(true)
		require.NoError(t, tick.Send(gateway, nil))
		device.Doubt()
		time.Sleep(4 * time.Second)
		require.True(t, device.Silent())
	})
}
