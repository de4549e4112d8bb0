package fleet_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/check"
	"vouch/internal/sim/report"
)

// creating is a workload in which three devices share new files of one size.
func creating(full, bytes int, more string) string {
	return fmt.Sprintf(`
duration = "2s"
devices = 3
full = %d
folders = { count = 1, members = [{ size = 3, weight = 1 }] }
saves = { per_second = 5, sizes = [{ bytes = %d, weight = 1 }], kinds = { create = 1 } }
%s`, full, bytes, more)
}

func TestContentThatComesLongAfterItsNewsBreaksPromiseFour(t *testing.T) {
	// Updates come at once but bare, and a device's first fetch takes 14 s.
	const get = "func (c *Client) Get(ctx context.Context, request *wire.GetBlockRequest, size int) (*wire.Block, error) {"
	const served = "vouch_gateway_served_bytes_total{source="
	binary := build(t,
		edit{"internal/link/subscribe.go", "update.Revisions, update.After = fresh, s.cursor", "update.Revisions, update.After = fresh, s.cursor; update.Blocks = nil"},
		edit{"internal/link/resumed.go", get, get + " firstFetch();"},
		edit{"internal/link/link.go", "type Config struct {", "var firstFetch = sync.OnceFunc(func() { time.Sleep(14 * time.Second) })\ntype Config struct {"},
	)
	for _, full := range []int{0, 3} {
		for _, bytes := range []int{check.SmallFile, check.SmallFile + 1} {
			t.Run(fmt.Sprintf("%d bytes to %d full devices", bytes, full), func(t *testing.T) {
				t.Parallel()
				r, code := run(t, binary, "run", write(t, t.TempDir(), "w.toml", creating(full, bytes, "")), "--dir", t.TempDir(), "--meta", "1", "--block", "2", "--gateway", "1")
				require.Equal(t, 1, code)
				require.Contains(t, strings.Join(r.Violations, "\n"), check.InOrder.String())
				require.Equal(t, bytes <= check.SmallFile, r.Late.Small > 0)
				require.Equal(t, bytes > check.SmallFile, r.Late.Large > 0)
				require.Positive(t, r.Over10s)
				require.True(t, slices.ContainsFunc(r.Pulses, func(p report.Pulse) bool { return p.Second > 10 && p.Busy > 0 }), "pulses go on through the drain")
				require.Greater(t, max(len(r.Rises[served+`"cache"}`]), len(r.Rises[served+`"servers"}`])), 2, "and so do counters")
				require.Zero(t, r.Undelivered)
				require.Positive(t, r.Timeline[1].Unread+r.Timeline[1].Uncommitted)
			})
		}
	}
}

func TestTheReportHasItsFixedKeysAndCountsBytes(t *testing.T) {
	const bytes = 200_000
	binary := build(t)
	for _, full := range []int{0, 3} {
		dir := t.TempDir()
		r, code := run(t, binary, "run", write(t, t.TempDir(), "w.toml", creating(full, bytes, "")), "--dir", dir, "--block", "3", "--gateway", "1", "--profile")
		require.Zero(t, code, r.Violations)
		content := int64(r.Saves * bytes)
		require.Positive(t, content)
		require.GreaterOrEqual(t, r.Cost.DevicesReceived, 2*content, "two other members")
		require.GreaterOrEqual(t, r.Cost.GatewaysReceived, content)
		require.GreaterOrEqual(t, r.Cost.GatewaysSent, r.Cost.DevicesReceived+2*content, "and at least two stored copies")
		require.InEpsilon(t, float64(r.Cost.GatewaysSent)/float64(r.Cost.DevicesReceived), r.Cost.SentOverReceived, 1e-9)
		require.Positive(t, r.Cost.ServerCores)
		require.Equal(t, r.Saves, r.SmallToLast.Count)
		require.Contains(t, r.Phases, report.Phase{Name: "save to last", Latency: r.SmallToLast, P90: r.Phases[5].P90})
		spent := r.Machines[0].Median
		require.InDelta(t, 1, spent.Computing+spent.Kernel+spent.Stolen+spent.Disk+spent.Idle, 1e-6)
		require.FileExists(t, filepath.Join(dir, "profiles", "load1-000.cpu"))
		require.FileExists(t, filepath.Join(dir, "profiles", "gateway1-000.goroutines"))
		for _, counter := range report.CostCounters {
			require.Contains(t, r.Counters, counter)
		}

		text, err := os.ReadFile(filepath.Join(dir, "report.json"))
		require.NoError(t, err)
		var keys map[string]any
		require.NoError(t, json.Unmarshal(text, &keys))
		for _, path := range strings.Fields(`devices.full devices.light saves commits_per_s deliveries_per_s save_to_last_ms.p50 save_to_last_ms.p99
			save_to_last_ms.max undelivered over_10_s faults_injected poisoned lost cost.gateway_cpu_us_per_delivery`) {
			key, inner, nested := strings.Cut(path, ".")
			value := keys[key]
			if nested {
				value = value.(map[string]any)[inner]
			}
			require.IsType(t, 0.0, value, path)
		}
		require.Equal(t, []any{}, keys["violations"])
	}
}

func TestARunOnABedCrossesItsNetwork(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
	const bytes = 200_000
	binary, dir := build(t), t.TempDir()
	workload := write(t, t.TempDir(), "w.toml", creating(1, bytes, `bed = { meta = 1, block = 2, gateway = 1, round_trip = "20ms", cores = { block1 = 0.5 } }`))
	r, code := run(t, binary, "run", workload, "--dir", dir, "--bed-round-trip", "60ms", "--mbit-in", "gateway1=100")
	require.Zero(t, code, r.Violations)
	require.GreaterOrEqual(t, r.SaveToLast.P50, report.Milliseconds(60), "a save goes up and comes down")
	host := func(name string) report.Host {
		at := slices.IndexFunc(r.Hosts, func(h report.Host) bool { return h.Name == name })
		require.GreaterOrEqual(t, at, 0, name)
		return r.Hosts[at]
	}
	require.Equal(t, 1500, host("gateway1").Out.LargestPacket)
	require.Greater(t, host("gateway1").Out.Packets, int64(4*r.Saves*bytes/1500), "two deliveries and two stored copies")
	require.Greater(t, host("light1").In.Bytes+host("full1").In.Bytes, r.Cost.DevicesReceived, "packets have headers too")
	require.GreaterOrEqual(t, r.Cost.DevicesReceived, int64(2*r.Saves*bytes))
	require.Positive(t, host("block1").Periods)
	require.Zero(t, host("block2").Periods)

	again, code := run(t, binary, "check", dir)
	require.Zero(t, code)
	require.Equal(t, r.Hosts, again.Hosts)
}

func TestABadBedIsRefusedWithItsCause(t *testing.T) {
	binary, workload := build(t), write(t, t.TempDir(), "w.toml", creating(0, 1, ""))
	for flags, cause := range map[string]string{
		"--cores gateway9=0.1":                  "its hosts are meta1,",
		"--mbit-in full1=10":                    `no host "full1"`,
		"--mbit-in gateway1":                    "give a host and a number",
		"--mbit-out gateway1=NaN":               "bed.mbit_out.gateway1 is NaN",
		"--cores gateway1=-1":                   "bed.cores.gateway1 is -1",
		"--packet-bytes 10":                     "bed.packet_bytes is 10",
		"--bed-round-trip 1h":                   "bed.round_trip is 1h",
		"--packet-bytes 1500 --round-trip 20ms": "use --bed-round-trip",
		"--block 1":                             "two block servers",
	} {
		dir := filepath.Join(t.TempDir(), "run")
		output, err := exec.Command(binary, append([]string{"run", workload, "--dir", dir}, strings.Fields(flags)...)...).CombinedOutput()
		require.Error(t, err, flags)
		require.Contains(t, string(output), cause)
		require.NoDirExists(t, dir)
	}
}
