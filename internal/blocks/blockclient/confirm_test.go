package blockclient

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/placement"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func eventually(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, time.Millisecond)
}

// holders is block servers that know of one block. Each has a letter, in the
// order of placement: it has the block (g), has not (a), is down (x) or is silent (z).
type holders struct {
	mu     sync.Mutex
	states []byte
	stamps []uint64
}

func startHolders(t *testing.T, block Block, states string, zones ...string) (*Client, *holders) {
	trust, cluster := rpctest.NewTrust(t), &wire.ClusterMap{Version: 1}
	for i := range states {
		cluster.Servers = append(cluster.Servers, &wire.Server{Name: fmt.Sprint("block", i), Role: "block"})
	}
	h := &holders{states: []byte(states), stamps: make([]uint64, len(states))}
	for i, server := range placement.New(cluster).Order(placement.PartitionOf(block.Hash)) {
		answer := func(ctx context.Context, stamp uint64, store bool) (*wire.ProbeReply, error) {
			if states[i] == 'z' {
				<-ctx.Done()
			}
			if states[i] == 'z' || states[i] == 'x' {
				return nil, rpc.Errorf(rpc.Unavailable, "out")
			}
			h.mu.Lock()
			defer h.mu.Unlock()
			if h.states[i] == 'a' && !store {
				return &wire.ProbeReply{States: []wire.CopyState{wire.CopyState_ABSENT}}, nil
			}
			h.states[i], h.stamps[i] = 'g', max(h.stamps[i], stamp)
			return &wire.ProbeReply{States: []wire.CopyState{wire.CopyState_GOOD}}, nil
		}
		mux := &rpc.Mux{}
		wire.ProbeBlocks.Handle(mux, func(ctx context.Context, _ *rpc.Conn, request *wire.ProbeRequest) (*wire.ProbeReply, error) {
			return answer(ctx, append(request.Stamps, 0)[0], false)
		})
		wire.StoreBlocks.Handle(mux, func(ctx context.Context, _ *rpc.Conn, request *wire.StoreBlocksRequest) (*wire.ProbeReply, error) {
			return answer(ctx, request.Blocks[0].Stamp, true)
		})
		wire.ReadBlock.Handle(mux, func(ctx context.Context, _ *rpc.Conn, _ *wire.ReadBlockRequest) (*wire.ReadBlockReply, error) {
			reply, err := answer(ctx, 0, false)
			if err == nil && reply.States[0] != wire.CopyState_GOOD {
				err = rpc.Errorf(rpc.NotFound, "absent")
			}
			return &wire.ReadBlockReply{Data: block.Data}, err
		})
		listener := rpctest.Listen(t)
		rpctest.Serve(t, listener, trust.Dialer(identity.Block, server.Name).Credentials, mux)
		if server.Address = listener.Addr().String(); zones != nil {
			server.Zone = zones[i]
		}
	}
	client := New(Config{Dialer: trust.Dialer(identity.Gateway, "gateway1"), Map: func() *wire.ClusterMap { return cluster }})
	t.Cleanup(client.Close)
	return client, h
}

func TestWhatIsSaidOfABlockWithFewCopiesInReach(t *testing.T) {
	const found, missing, unknown = "found", "missing", "unknown"
	calls := map[string]func(*Client, context.Context, uint64, uint64, []wire.Hash) ([]wire.Hash, error){
		"Inherited": (*Client).Inherited, "Present": (*Client).Present, "Confirm": (*Client).Confirm, "Secure": (*Client).Secure,
		"Gone": func(c *Client, ctx context.Context, folder, _ uint64, hashes []wire.Hash) ([]wire.Hash, error) {
			return c.Gone(ctx, folder, hashes)
		},
	}
	for _, c := range []struct {
		call, states string
		epoch        uint64
		want         string
		stamped      bool // Two copies end with the epoch. Otherwise nothing changes.
	}{
		{"Inherited", "ggaa", 5, found, false},
		{"Inherited", "gxaa", 5, found, true},
		{"Inherited", "zaag", 5, found, true},
		{"Inherited", "xxaa", 5, missing, false}, // The device may have it.
		{"Inherited", "gxxx", 5, unknown, false},
		{"Present", "ggaa", 5, found, true},
		{"Present", "gxaa", 0, missing, false},
		{"Gone", "ggxa", 0, found, false},
		{"Gone", "gxxaa", 0, found, false},
		{"Gone", "xxaaa", 0, unknown, false},
		{"Gone", "gaaa", 0, missing, false},
		{"Gone", "aaaa", 0, missing, false},
		{"Confirm", "gxa", 5, found, true},
		{"Confirm", "aazz", 5, missing, false},
		{"Secure", "aaaaag", 5, found, true},
		{"Secure", "xxaa", 5, unknown, false},
		{"Secure", "aaaa", 5, missing, false},
	} {
		t.Run(c.call+" "+c.states, func(t *testing.T) {
			block := numbered(1, 100)
			client, servers := startHolders(t, block, c.states)
			ctx, cancel := context.WithTimeout(t.Context(), callTimeout*2/3)
			defer cancel()
			absent, err := calls[c.call](client, ctx, 1, c.epoch, []wire.Hash{block.Hash})
			if c.want == unknown {
				require.ErrorIs(t, err, ErrUnavailable)
			} else {
				require.NoError(t, err)
			}
			require.Equal(t, c.want == missing, len(absent) == 1)
			servers.mu.Lock()
			defer servers.mu.Unlock()
			stamped := 0
			for _, stamp := range servers.stamps {
				if stamp == 5 {
					stamped++
				}
			}
			if c.stamped {
				require.GreaterOrEqual(t, stamped, placement.Quorum)
			} else {
				require.Zero(t, stamped)
				require.Equal(t, c.states, string(servers.states))
			}
		})
	}
}
