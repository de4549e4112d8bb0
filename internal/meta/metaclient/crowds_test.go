package metaclient

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestACrowdCostsANewLeaderFewCalls(t *testing.T) {
	const crowd = 2000
	for release, most := range map[string]int64{"this": crowd / 100, "an earlier": crowd + 2} {
		t.Run(release, func(t *testing.T) {
			rpctest.Simulate(t, func(t *testing.T) {
				var mux rpc.Mux
				var calls atomic.Int64
				wire.MetaLocate.Handle(&mux, func(context.Context, *rpc.Conn, *wire.LocateRequest) (*wire.LocateReply, error) {
					return &wire.LocateReply{Leader: "a", Term: 1}, nil
				})
				wire.MetaWitness.Handle(&mux, func(context.Context, *rpc.Conn, *wire.WitnessRequest) (*wire.WitnessReply, error) {
					calls.Add(1)
					return &wire.WitnessReply{}, nil
				})
				wire.MetaAccess.Handle(&mux, func(_ context.Context, _ *rpc.Conn, request *wire.AccessRequest) (*wire.AccessReply, error) {
					calls.Add(1)
					return &wire.AccessReply{Device: &wire.Device{Name: request.Device}}, nil
				})
				if release == "this" {
					wire.MetaAccesses.Handle(&mux, func(_ context.Context, _ *rpc.Conn, request *wire.AccessesRequest) (*wire.AccessesReply, error) {
						calls.Add(1)
						all := &wire.AccessesReply{}
						for _, name := range request.Devices {
							all.Replies = append(all.Replies, &wire.AccessReply{Device: &wire.Device{Name: name}})
						}
						return all, nil
					})
				}
				trust, listener := rpctest.NewTrust(t), rpctest.Listen(t)
				rpctest.Serve(t, listener, trust.Dialer(identity.Meta, "a").Credentials, &mux)
				client := New(Config{Dialer: trust.Dialer(identity.Gateway, "gateway")})
				defer client.Close()
				client.Learn(&wire.ClusterMap{
					Version: 1, Groups: []*wire.Group{{Id: wire.ControlGroup, Servers: []string{"a"}}},
					Servers: []*wire.Server{{Name: "a", Role: string(identity.Meta), Address: listener.Addr().String()}},
				})
				client.group(wire.ControlGroup).see(&wire.HistoryMark{Reign: 1, Index: 1})

				var asking sync.WaitGroup
				asking.Go(func() {
					_, err := client.Access(t.Context(), &wire.AccessRequest{Device: strings.Repeat("x", rpc.MaxPayload)})
					assert.Equal(t, rpc.NotFound, rpc.CodeOf(err))
				})
				for i := range crowd {
					asking.Go(func() {
						reply, err := client.Access(t.Context(), &wire.AccessRequest{Device: fmt.Sprint(i)})
						assert.NoError(t, err)
						assert.Equal(t, fmt.Sprint(i), reply.GetDevice().GetName())
					})
				}
				asking.Wait()
				require.LessOrEqual(t, calls.Load(), most)
			})
		})
	}
}
