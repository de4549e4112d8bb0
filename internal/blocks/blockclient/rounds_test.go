package blockclient

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestAServerIsAskedToReadFewBlocksAtOnce(t *testing.T) {
	trust, cluster := rpctest.NewTrust(t), &wire.ClusterMap{Version: 1}
	var mu sync.Mutex
	var reading, most int
	note := func(blocks int) {
		mu.Lock()
		defer mu.Unlock()
		reading += blocks
		most = max(most, reading)
	}
	for _, name := range []string{"block1", "block2"} { // Both are needed, so neither straggles.
		mux, listener := &rpc.Mux{}, rpctest.Listen(t)
		wire.ProbeBlocks.Handle(mux, func(_ context.Context, _ *rpc.Conn, request *wire.ProbeRequest) (*wire.ProbeReply, error) {
			note(len(request.Stamps))
			defer note(-len(request.Stamps))
			time.Sleep(20 * time.Millisecond)
			return &wire.ProbeReply{States: slices.Repeat([]wire.CopyState{wire.CopyState_GOOD}, len(request.Stamps))}, nil
		})
		rpctest.Serve(t, listener, trust.Dialer(identity.Block, name).Credentials, mux)
		cluster.Servers = append(cluster.Servers, &wire.Server{Name: name, Role: "block", Address: listener.Addr().String()})
	}
	client := New(Config{Dialer: trust.Dialer(identity.Gateway, "gateway1"), Map: func() *wire.ClusterMap { return cluster }})
	defer client.Close()
	var hashes []wire.Hash
	for n := range 1000 {
		hashes = append(hashes, numbered(n, 8).Hash)
	}
	lost, err := client.Secure(t.Context(), 1, 1, hashes)
	require.NoError(t, err)
	require.Empty(t, lost)
	note(0)
	require.LessOrEqual(t, most, 2*readsAtOnce)
}
