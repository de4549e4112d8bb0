package health

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestTheVaultsAlarms(t *testing.T) {
	const now = int64(time.Hour)
	late := now - int64(LongestLag+time.Second)
	for name, c := range map[string]struct {
		change func(*wire.VaultPage, *wire.KeeperStatus)
		lag    float64
		says   string
	}{
		"current":        {func(*wire.VaultPage, *wire.KeeperStatus) {}, 0, ""},
		"a short wait":   {func(p *wire.VaultPage, _ *wire.KeeperStatus) { p.OldestNs = now - 1 }, 0.001, ""},
		"a short outage": {func(p *wire.VaultPage, k *wire.KeeperStatus) { p.OldestNs, k.Problem = now-int64(LongestLag), "403" }, 300, ""},
		"a long one":     {func(p *wire.VaultPage, k *wire.KeeperStatus) { p.OldestNs, k.Problem = late, "403" }, 301, "is 5m1s behind. .*: 403"},
		"a wrong key":    {func(p *wire.VaultPage, k *wire.KeeperStatus) { p.OldestNs, k.Vault = late, []byte{2} }, 301, "another vault"},
		"a lost block": {func(p *wire.VaultPage, _ *wire.KeeperStatus) {
			p.OldestNs, p.State.Unread, p.State.UnreadSinceNs = now, 2, late
		}, 301, "supply 2 blocks"},
		"the first upload": {func(p *wire.VaultPage, _ *wire.KeeperStatus) { p.State.Walk = &wire.VaultWalk{SinceNs: late} }, 301, "earlier blocks"},
		"damage":           {func(p *wire.VaultPage, _ *wire.KeeperStatus) { p.State.Damaged = 3 }, 0, "damaged.*: 3"},
		"half an init":     {func(p *wire.VaultPage, _ *wire.KeeperStatus) { p.State = nil }, 0, "shards 2 do not use it"},
	} {
		t.Run(name, func(t *testing.T) {
			facts, keeper := well(), &wire.KeeperStatus{Vault: []byte{1}}
			for range 2 {
				facts.Vault = append(facts.Vault, &wire.VaultPage{NowNs: now, State: &wire.VaultState{Vault: []byte{1}}})
			}
			for _, a := range facts.Answers {
				if a.Block != nil {
					a.Block.Keeper = keeper
				}
			}
			c.change(facts.Vault[1], keeper)
			report := Judge(facts)
			require.Equal(t, c.lag, report.Vault.LagS)
			require.Regexp(t, c.says, strings.Join(report.Messages(), "\n"))
			require.Equal(t, c.says == "", len(report.Problems) == 0)
			require.Equal(t, c.says == "", report.Counts[LateShards].N+report.Counts[DamagedObjects].N == 0)
		})
	}
}
