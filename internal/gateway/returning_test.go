package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/gateway"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestAReturningDeviceSkipsALogThatIsMostlyDead(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const commits, each = 21, 1000
		c := startCluster(t, gateway.Limits{})
		writer, away := c.join("writer", wire.Permission_WRITE, 0), c.join("away", wire.Permission_READ, 1)
		last := writer.save(nil)
		away.hears(1)
		away.stop()
		for range commits {
			var touches []*wire.Op
			for range each {
				last = &wire.Op{Id: random(wire.IDSize), Parent: last.Id, Verb: wire.Op_SET_ATTRIBUTES, File: last.File, Kind: last.Kind, Place: last.Place, Attributes: &wire.Attributes{}}
				touches = append(touches, last)
			}
			require.NoError(t, writer.commit(c.ctx, touches...))
		}
		log := writer.hears(1 + commits*each)
		away.start()
		away.until(func() bool { return away.refused == 1 })
		away.hears(1)

		away.locked(func() { away.log = log[: 1+each : 1+each] })
		away.Subscribe(c.folder, log[each].Cursor())
		away.hears(len(log))
	})
}
