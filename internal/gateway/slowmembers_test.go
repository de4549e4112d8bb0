package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"vouch/internal/gateway"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestSlowMembersCostOnlyThemselves(t *testing.T) {
	const members, slow, saves, size, gap = 30, 12, 16, 256 << 10, 300 * time.Millisecond
	for name, hinder := range map[string]func(*device) (undo func()){
		"frozen": func(d *device) func() { d.gate.Lock(); return d.gate.Unlock },
		"on thin links": func(d *device) func() {
			link := rate.NewLimiter(256<<10, packetBytes)
			d.cable.speed.Store(link)
			return func() { link.SetLimit(rate.Inf) }
		},
	} {
		for gw := range 2 {
			t.Run(fmt.Sprint(name, " at gateway ", gw), func(t *testing.T) {
				rpctest.Simulate(t, func(t *testing.T) {
					c := startCluster(t, gateway.Limits{})
					author := c.join("author", wire.Permission_WRITE, 0)
					author.save(random(10))
					crowd, longest := c.crowd(members, gw), time.Duration(0)
					for _, member := range crowd[:slow] {
						defer hinder(member)()
					}
					for i := range saves {
						began := time.Now()
						author.save(random(size))
						crowd[slow].hears(i + 2)
						longest = max(longest, time.Since(began))
						time.Sleep(gap)
					}
					t.Log(longest)
					require.Less(t, longest, gap/4)
				})
			})
		}
	}
}
