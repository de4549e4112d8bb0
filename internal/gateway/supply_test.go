package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/gateway"
	"vouch/internal/link"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestTheSearchForALostBlockPassesOverRottenAndSilentMembers(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		reader, silent := c.join("reader", wire.Permission_WRITE, 0), c.join("silent", wire.Permission_READ, 0)
		rotten, holder := c.join("rotten", wire.Permission_READ, 1), c.join("holder", wire.Permission_READ, 1)
		reader.save(nil)
		for _, d := range []*device{reader, silent, rotten, holder} {
			d.hears(1)
		}
		data := random(1000)
		hash := wire.Sum(data)
		rotten.locked(func() { rotten.blocks[hash] = random(1000) })
		_, err := reader.Fetch(c.ctx, c.folder, hash, 0)
		require.True(t, link.IsNotFound(err), "%v", err)

		holder.create(data)
		silent.cable.stall(func(string) bool { return true })
		got, err := reader.Fetch(c.ctx, c.folder, hash, 0)
		require.NoError(t, err)
		require.Equal(t, data, got)
	})
}

func TestTheSearchForALostBlockEndsThoughAGatewayIsSilent(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		reader := c.join("reader", wire.Permission_READ, 0)
		c.gateways[0].upstream.stall(func(address string) bool { return address == c.gateways[1].address })
		_, err := reader.Fetch(c.ctx, c.folder, wire.Sum(random(10)), 0)
		require.True(t, link.IsNotFound(err), "%v", err)
	})
}

func TestAMemberLendsALostBlockWhileItTakesASnapshot(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		reader := c.join("reader", wire.Permission_READ, 0)
		for i, permission := range []wire.Permission{wire.Permission_READ, wire.Permission_READ, wire.Permission_NONE} {
			holder, data := c.join(fmt.Sprint("holder", i), permission, i%2), random(1000)
			holder.create(data)
			holder.Unsubscribe(c.folder)
			time.Sleep(time.Second)
			_, err := reader.Fetch(c.ctx, c.folder, wire.Sum(data), 0)
			require.Equal(t, permission != wire.Permission_NONE, err == nil, "holder %d: %v", i, err)
		}
	})
}
