package gateway_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"vouch/internal/gateway"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func (c *cluster) hasRole(role string) func(address string) bool {
	return func(address string) bool {
		return slices.ContainsFunc(c.servers, func(s *wire.Server) bool { return s.Role == role && s.Address == address })
	}
}

func TestSlowServersWithNoQueueHoldNoCommitBack(t *testing.T) {
	for _, role := range []string{"block", "meta"} {
		rpctest.Simulate(t, func(t *testing.T) {
			c := startGateways(t, 1, gateway.Limits{})
			c.beside("between") // So the writers share a shard.
			writers := []*device{c.join("first", wire.Permission_WRITE, 0), c.beside("second").join("second", wire.Permission_WRITE, 0)}
			var saving errgroup.Group
			for i := range 600 {
				if i == 200 {
					c.gateways[0].upstream.stall(func(address string) bool {
						if c.hasRole(role)(address) {
							time.Sleep(40 * time.Millisecond)
						}
						return false
					})
				}
				d := writers[i%2]
				saving.Go(func() error { return d.commit(c.ctx, d.create(random(10))) })
				time.Sleep(10 * time.Millisecond)
			}
			require.NoError(t, saving.Wait())
			require.Zero(t, c.gateways[0].count("unoffered_total")+c.gateways[0].count("held_seconds_total"), role)
		})
	}
}
