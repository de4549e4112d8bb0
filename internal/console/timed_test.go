package console

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/cluster"
	"vouch/internal/wire"
)

func TestASaveLastsUntilTheSlowestGatewayReports(t *testing.T) {
	const ms = int64(time.Millisecond)
	start, timed := time.Now(), timedSaves{}
	after := func(elapsed time.Duration, gateways ...*wire.TimedSave) float64 {
		now := &sample{At: start.Add(elapsed)}
		for _, save := range gateways {
			now.Health.Servers = append(now.Health.Servers, cluster.ServerHealth{Gateway: &wire.GatewayStats{Timed: []*wire.TimedSave{save}}})
		}
		timed.add(now)
		return timed.p99(now.At)
	}
	author := &wire.TimedSave{Save: 1, SavedNs: 100 * ms}
	require.Zero(t, after(0, author, &wire.TimedSave{Save: 2, LastNs: 900 * ms}), "neither save has both ends")
	require.EqualValues(t, 30, after(time.Second, author, &wire.TimedSave{Save: 1, LastNs: 130 * ms}))
	require.Zero(t, after(40*time.Second))
	require.EqualValues(t, 60_000, after(time.Minute, &wire.TimedSave{Save: 1, LastNs: 60_100 * ms}))
	after(time.Hour)
	require.Empty(t, timed)
}

func TestTheSampleThinsAsCommitsGrow(t *testing.T) {
	require.EqualValues(t, 1, timeOneIn(nil))
	require.EqualValues(t, 1, timeOneIn([]point{{CommitsPerSecond: 50}}))
	require.EqualValues(t, 256, timeOneIn([]point{{CommitsPerSecond: 1}, {CommitsPerSecond: 8000}}))
}
