package gateway_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/gateway"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestFrozenMembersCostOnlyThemselves(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const members, frozen, saves, size, gap = 30, 12, 16, 256 << 10, 300 * time.Millisecond
		c := startCluster(t, gateway.Limits{})
		author := c.join("author", wire.Permission_WRITE, 0)
		author.save(random(10))
		crowd := c.crowd(members)
		for _, member := range crowd[:frozen] {
			member.gate.Lock()
			defer member.gate.Unlock()
		}
		for i := range saves {
			began := time.Now()
			author.save(random(size))
			crowd[frozen].hears(i + 2)
			require.Less(t, time.Since(began), gap/4)
			time.Sleep(gap)
		}
	})
}
