package standing

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestAGatewayBehindALongQueueStillLearnsHowOthersStand(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		var mux rpc.Mux
		wire.GatewayStanding.Handle(&mux, func(context.Context, *rpc.Conn, *wire.Empty) (*wire.Standing, error) {
			time.Sleep(2 * promptly)
			return &wire.Standing{Welcoming: true}, nil
		})
		trust, listener := rpctest.NewTrust(t), rpctest.Listen(t)
		stop := rpctest.Serve(t, listener, trust.Dialer(identity.Gateway, "far").Credentials, &mux)
		silences := make(chan bool, 10)
		all := Neighbours{Dialer: trust.Dialer(identity.Gateway, "near"), OnSilence: func(_ string, long bool) { silences <- long }}
		m := &wire.ClusterMap{Servers: []*wire.Server{{Address: listener.Addr().String()}}}
		var polls sync.WaitGroup
		t.Cleanup(polls.Wait)
		all.Set(t.Context(), &polls, []string{m.Servers[0].Address})
		began := time.Now()
		time.Sleep(3 * time.Second)
		require.True(t, all.Ask(t.Context(), m, began)[0].GetWelcoming())
		require.Nil(t, all.Ask(t.Context(), m, time.Now())[0].Standing, "that is from before the trouble")
		require.Len(t, all.Reports(), 1)
		require.Empty(t, all.Reports(), "there is nothing new")
		for len(silences) > 0 {
			require.False(t, <-silences, "it has only been slow")
		}
		stop()
		time.Sleep(longSilence)
		for !<-silences {
		}
		peer := all.Ask(t.Context(), m, began)[0]
		require.True(t, peer.Silent && peer.Standing == nil)
	})
}
