package link_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/link"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestADeviceThatLostEveryConnectionWastesNoHandshake(t *testing.T) {
	const gateways, quiet, busy, standby = 24, 0, 1, 2
	for _, c := range []struct {
		homes []int // Of its folders. The last has the latest update.
		first int
	}{{[]int{quiet, busy}, busy}, {[]int{busy}, standby}} {
		for _, outage := range []time.Duration{0, 300 * time.Millisecond, 2 * time.Second, 5 * time.Second} {
			t.Run(fmt.Sprintf("%d homes for %v", len(c.homes), outage), func(t *testing.T) {
				rpctest.Simulate(t, func(t *testing.T) {
					trust, homes := rpctest.NewTrust(t), &wire.Homes{Addresses: map[uint64]string{}, Standbys: map[uint64]string{}}
					var listeners []net.Listener
					var addresses []string
					for range gateways {
						listeners = append(listeners, rpctest.Listen(t))
						addresses = append(addresses, listeners[len(listeners)-1].Addr().String())
					}
					var folders []uint64
					for i, home := range c.homes {
						folders = append(folders, uint64(i+1))
						homes.Addresses[uint64(i+1)], homes.Standbys[uint64(i+1)] = addresses[home], addresses[standby]
					}
					var mux rpc.Mux
					wire.GatewayHello.Handle(&mux, func(_ context.Context, conn *rpc.Conn, _ *wire.HelloRequest) (*wire.Empty, error) {
						_ = wire.DeviceHomes.Send(conn, homes)
						return nil, wire.DeviceWelcome.Send(conn, welcome(0, folders...))
					})
					wire.GatewayOthers.Handle(&mux, func(*rpc.Conn, *wire.Gateways) {})
					wire.GatewaySubscribe.Handle(&mux, func(conn *rpc.Conn, request *wire.SubscribeRequest) {
						for _, wanted := range request.Subscriptions {
							if news := update(1, 1); wanted.Folder == folders[len(folders)-1] {
								news.Folder = wanted.Folder
								_ = wire.DeviceUpdate.Send(conn, news)
							}
						}
					})
					var stops []func()
					for _, listener := range listeners {
						stops = append(stops, rpctest.Serve(t, listener, trust.Dialer(identity.Gateway, "g").Credentials, &mux))
					}
					dialer, reached := trust.Dialer(identity.Device, "d"), make(chan string, 100)
					dialer.Network = func(ctx context.Context, address string) (net.Conn, error) {
						conn, err := rpctest.Dial(ctx, address)
						if err == nil {
							reached <- address
						}
						return conn, err
					}
					client := link.New(link.Config{Gateways: addresses, Dialer: dialer, Logger: slog.New(slog.DiscardHandler)})
					for _, folder := range folders {
						client.Subscribe(folder, nil)
					}
					var running sync.WaitGroup
					running.Go(func() { client.Run(t.Context()) })
					t.Cleanup(running.Wait)
					time.Sleep(time.Minute)

					for len(reached) > 0 {
						<-reached
					}
					for _, stop := range stops {
						stop()
					}
					time.Sleep(outage)
					for _, listener := range listeners {
						rpctest.Serve(t, rpctest.Reopen(listener), trust.Dialer(identity.Gateway, "g").Credentials, &mux)
					}
					require.Equal(t, addresses[c.first], <-reached)
				})
			})
		}
	}
}
