package link_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/link"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestACallIsNotRetriedOnceItsPermitIsWithdrawn(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		var mux rpc.Mux
		var arrivals atomic.Int32
		wire.GatewayHeads.Handle(&mux, func(context.Context, *rpc.Conn, *wire.HeadsRequest) (*wire.HeadsReply, error) {
			if arrivals.Add(1) <= 2 {
				return nil, &rpc.Error{Code: rpc.Overloaded}
			}
			return nil, nil
		})
		_, err := start(t, &mux).client.Heads(link.WithPermit(t.Context(), func() bool { return arrivals.Load() < 2 }), nil)
		require.ErrorIs(t, err, link.ErrWithdrawn)
		require.EqualValues(t, 2, arrivals.Load())
	})
}
