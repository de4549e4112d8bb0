package twins

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestACrowdsHellosCostFewCallsAndEveryTwinIsFound(t *testing.T) {
	const gateways, devices, earlier, stuck = 12, 2000, 3, 4
	rpctest.Simulate(t, func(t *testing.T) {
		trust := rpctest.NewTrust(t)
		var calls atomic.Int64
		var clients []*rpc.Client
		for g := range gateways {
			var mux rpc.Mux
			twin := fmt.Sprint(100 * g)
			wire.GatewayTwin.Handle(&mux, func(_ context.Context, _ *rpc.Conn, request *wire.TwinRequest) (*wire.TwinReply, error) {
				if g != earlier {
					calls.Add(1)
				}
				return &wire.TwinReply{Address: map[string]string{twin: "elsewhere"}[request.Device]}, nil
			})
			if g != earlier {
				wire.GatewayRivals.Handle(&mux, func(ctx context.Context, _ *rpc.Conn, instances *wire.Instances) (*wire.Rivals, error) {
					if calls.Add(1); g == stuck {
						<-ctx.Done()
					}
					rivals := &wire.Rivals{}
					for i, instance := range instances.All {
						if instance.Device == twin {
							rivals.Places = append(rivals.Places, uint32(i))
						}
					}
					return rivals, ctx.Err()
				})
			}
			listener, dialer := rpctest.Listen(t), trust.Dialer(identity.Gateway, fmt.Sprint("g", g))
			rpctest.Serve(t, listener, dialer.Credentials, &mux)
			clients = append(clients, dialer.Client(listener.Addr().String(), identity.Gateway, nil))
			defer clients[g].Close()
		}
		finder := New(func() []*rpc.Client { return clients })
		var crowd sync.WaitGroup
		for i := range devices {
			crowd.Go(func() {
				time.Sleep(time.Duration(i) * time.Second / devices)
				address, err := finder.Find(t.Context(), &wire.TwinRequest{Device: fmt.Sprint(i), Instance: 1})
				assert.NoError(t, err)
				assert.Equal(t, i%100 == 0 && i/100 < gateways && i/100 != stuck, address != "", i)
			})
		}
		crowd.Wait()
		require.Less(t, calls.Load(), int64(devices/4))
	})
}
