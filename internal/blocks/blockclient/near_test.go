package blockclient

import (
	"context"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/placement"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

const farTrip = 140 * time.Millisecond

type farConn struct{ net.Conn }

func (c farConn) Read(b []byte) (int, error) {
	defer time.Sleep(farTrip)
	return c.Conn.Read(b)
}

func TestFarServersSlowNoSaveAndNoRead(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		client, stubs := startStubs(t, 5)
		servers := client.Layout().Servers
		client.dialer.Network = func(ctx context.Context, address string) (net.Conn, error) {
			conn, err := rpctest.Dial(ctx, address)
			if address == servers[3].Address || address == servers[4].Address {
				return farConn{conn}, err
			}
			return conn, err
		}
		require.NoError(t, client.Put(t.Context(), 1, 1, numbered(0, 100)))
		time.Sleep(10 * time.Second)
		for n := range 50 {
			block := numbered(n, 100)
			for _, s := range stubs {
				s.serves.Store(&block.Data)
			}
			began := time.Now()
			require.NoError(t, client.Put(t.Context(), 1, 1, block))
			_, err := client.Get(t.Context(), 1, block.Hash)
			require.NoError(t, err)
			require.Less(t, time.Since(began), firstSilence)
			time.Sleep(time.Second)
		}
		require.Positive(t, stubs["block3"].calls.Load(), "it still gets third copies")
	})
}

func TestANearQuorumIsInTwoZones(t *testing.T) {
	in := func(zone string) *peer {
		return &peer{at: endpoint{zone: placement.ZoneOf(&wire.Server{Zone: zone})}}
	}
	a, a2, b, far1, far2 := in("a"), in("a"), in("b"), in("x"), in("y")
	order := func(zoned bool, ranked ...*peer) []*peer {
		return nearQuorum(ranked, zoned, func(p *peer) bool { return p == far1 || p == far2 })[:placement.Copies]
	}
	same := func(got []*peer, want ...*peer) { require.True(t, slices.Equal(got, want)) }
	same(order(true, far1, a, b, a2), a, b, far1)
	same(order(true, far1, a, far2, a2, b), a, b, far1)
	same(order(false, far1, a, far2, a2, b), a, a2, far1)
	same(order(true, far1, a, far2, a2), far1, a, far2)
}
