package meta_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/rpc/rpctest"
	"vouch/internal/testbed/known"
)

func TestAServerThatHungAndWasResetRejoinsAsSoonAsAnyOther(t *testing.T) {
	inCluster(t, 3, func(t *testing.T, c *cluster) {
		rejoins := func(hangs bool) time.Duration {
			n := c.shardLeader()
			n.stop()
			if time.Sleep(5 * time.Second); hangs { // Its kernel takes connections, and a reset tells their other ends nothing.
				deaf := rpctest.Reopen(n.listener)
				time.AfterFunc(time.Second, func() { deaf.Close() })
				_, err := deaf.Accept()
				require.NoError(t, err)
				for err == nil {
					_, err = deaf.Accept()
				}
			}
			began := time.Now()
			c.restart(n)
			c.awaitReady()
			return time.Since(began)
		}
		var fault error
		if usual, hung := rejoins(false), rejoins(true); hung > usual+3*time.Second {
			fault = fmt.Errorf("it took %v, and not %v", hung, usual)
		}
		known.Races(t, "it took", fault)
	})
}
