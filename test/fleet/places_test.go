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
	"vouch/internal/sim/fleet"
	"vouch/internal/sim/report"
	"vouch/internal/sim/workload"
)

func needRoot(t *testing.T) {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("network namespaces need root")
	}
}

func TestEachEventOfAZoneHitsAllOfItsServers(t *testing.T) {
	var events []string
	for i, kind := range []string{"slow", "pause", "partition", "kill", "wipe"} {
		events = append(events, fmt.Sprintf(`{ at = "%dms", lasts = "400ms", kind = %q, zone = "z1" }`, 500*i, kind))
	}
	dir := t.TempDir()
	r, code := run(t, build(t), "run", write(t, t.TempDir(), "w.toml", "zones = 3"+small(1, strings.Join(events, ","))), "--dir", dir)
	require.Zero(t, code, r.Violations)
	require.Equal(t, 4*len(events), r.FaultsInjected)
	kit, err := fleet.OpenKit(filepath.Join(dir, "kit"))
	require.NoError(t, err)
	zones := map[string]string{}
	for _, server := range kit.Cluster.Servers {
		zones[server.Zone] += server.Name + " "
	}
	require.Equal(t, map[string]string{"z1": "meta1 block1 block4 gateway1 ", "z2": "meta2 block2 gateway2 ", "z3": "meta3 block3 gateway3 "}, zones)
}

func TestSavesBesideSlowDevicesAreReportedApart(t *testing.T) {
	const slowly = `{ at = "0s", lasts = "3s", kind = "slow", role = "device" }, { at = "1s", lasts = "1s", kind = "offline", count = 2, scattered = true }`
	r, code := run(t, build(t), "run", write(t, t.TempDir(), "w.toml", small(3, slowly)), "--dir", t.TempDir())
	require.Zero(t, code, r.Violations)
	require.GreaterOrEqual(t, r.Starvation.Devices, 3, "those of one of its two processes")
	require.Less(t, r.Starvation.Untouched.Count, r.SmallToLast.Count/2, "every device is in the one folder")
	require.Less(t, r.Starvation.AmongOthers.Count, r.SmallToLast.Count)
}

func TestACommitCrossesTheDistanceBetweenZones(t *testing.T) {
	needRoot(t)
	r, code := run(t, build(t), "run", write(t, t.TempDir(), "w.toml", creating(0, 100, "zones = 3")), "--dir", t.TempDir(), "--zone-round-trip", "60ms")
	require.Zero(t, code, r.Violations)
	require.GreaterOrEqual(t, r.SaveToLast.P50, r.Acknowledged.P50+60)
	require.Equal(t, r.Saves, r.Acknowledged.Count)
}

// offices has one folder and no saves but its events'. Each of two sites has a full device and a light one.
func offices(rates, events string) string {
	return fmt.Sprintf(`
duration = "3s"
devices = 4
full = 2
sites = { count = 2 %s }
events = [%s]
folders = { count = 1, members = [{ size = 4, weight = 1 }] }
bed = { meta = 1, block = 2, gateway = 1 }`, rates, events)
}

const (
	largeBytes = 2_000_000
	// Everyone makes one, so each site sends two, and each device fetches three.
	fourLargeFiles = `{ at = "0.5s", kind = "large_file", bytes = 2000000, count = 4 }`
)

func requireEveryCopyCrossed(t *testing.T, r report.Report) {
	t.Helper()
	require.Len(t, r.LargeFiles, 4)
	require.Len(t, r.Sites, 2)
	for i, site := range r.Sites {
		require.Equal(t, fmt.Sprint("site", i+1), site.Name)
		require.Greater(t, site.BytesIn, int64(2*largeBytes), "the other site's files")
		require.Greater(t, site.BytesOut, int64(2*largeBytes), "its own")
	}
	require.GreaterOrEqual(t, r.Sites[0].BytesIn+r.Sites[1].BytesIn, r.Cost.DevicesReceived, "no device has a way around its site's link")
}

func TestASitesLinkCarriesAllThatItsDevicesGetFromServers(t *testing.T) {
	needRoot(t)
	dir := t.TempDir()
	r, code := run(t, build(t), "run", write(t, t.TempDir(), "w.toml", offices("", fourLargeFiles+`, { kind = "site_cut", lasts = "3s" }`)), "--dir", dir, "--packet-bytes", "9000")
	require.Zero(t, code, r.Violations)
	requireEveryCopyCrossed(t, r)
	require.Equal(t, 2, r.Events[0].Recovery.Count)
	for _, site := range r.Sites {
		require.Equal(t, r.Events[0].Name == "site_cut "+site.Name, site.Dropped > 0)
	}

	text, err := os.ReadFile(filepath.Join(dir, "report.json"))
	require.NoError(t, err)
	var keys map[string]any
	require.NoError(t, json.Unmarshal(text, &keys))
	for list, names := range map[string][]string{"large_files": {"bytes", "last_ms"}, "sites": {"name", "bytes_in", "bytes_out"}} {
		for _, name := range names {
			require.NotZero(t, keys[list].([]any)[0].(map[string]any)[name], name)
		}
	}
}

func TestEachRateOfSitesHoldsALargeFileBack(t *testing.T) {
	needRoot(t)
	const large = `{ at = "0.2s", kind = "large_file", bytes = 500000 }` // Half a second at 8 Mbit/s, each way.
	binary := build(t)
	for _, c := range [][2]string{
		{", mbit = 8", large},
		{", outside = 0.5, outside_mbit = 8", large},
		{", device_mbit = 80", large + `, { kind = "slow_sources", count = 3 }`},
	} {
		t.Run(c[0], func(t *testing.T) {
			t.Parallel()
			r, code := run(t, binary, "run", write(t, t.TempDir(), "w.toml", offices(c[0], c[1])), "--dir", t.TempDir())
			require.Zero(t, code, r.Violations)
			require.Greater(t, r.LargeFiles[0].Last, report.Milliseconds(500), "a busy machine can only add to it")
		})
	}
}

func TestSitesOnRealMachinesAreCountedAtTheSockets(t *testing.T) {
	binary, kit := build(t), filepath.Join(t.TempDir(), "kit")
	w, err := workload.Load(write(t, t.TempDir(), "w.toml", offices("", fourLargeFiles)))
	require.NoError(t, err)
	layout, err := fleet.OnOneMachine(w, 1, 2, 1) // Unlike prepare, it takes only ports that are free.
	require.NoError(t, err)
	require.NoError(t, layout.Prepare(kit))
	r, code := run(t, binary, "machine", kit, fleet.Loopback, "--dir", t.TempDir())
	require.Zero(t, code, r.Violations)
	requireEveryCopyCrossed(t, r)
}

func TestTheCheckerCatchesABlockThatReachesARemovedMember(t *testing.T) {
	// Five of six go, so full and light devices do.
	text := strings.Replace(small(3, `{ kind = "remove_members", count = 5 }`), `"3s"`, `"12s"`, 1)
	servesAnyone := edit{"internal/gateway/access.go", "case !member:", "case !member && need == wire.Permission_READ: return nil; case !member:"}
	for name, edits := range map[string][]edit{"as built": nil, "broken": {servesAnyone}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r, code := run(t, build(t, edits...), "run", write(t, t.TempDir(), "w.toml", text), "--dir", t.TempDir(), "--meta", "1", "--block", "2", "--gateway", "1")
			require.Equal(t, len(edits), code, r.Violations)
			require.Less(t, r.DeliveriesPerS, 4*r.CommitsPerS)
			require.Zero(t, r.Undelivered)
			require.Equal(t, edits != nil, strings.Contains(fmt.Sprint(r.Violations), "was given a block"), r.Violations)
			for _, violation := range r.Violations {
				require.Contains(t, violation, check.MembersOnly.String())
			}
		})
	}
}

func TestEventsThatTheMachinesCannotPlayAreRefused(t *testing.T) {
	const hosts = "prepare --meta 127.0.0.1 --block 127.0.0.1,127.0.0.1 --gateway 127.0.0.1 --load 127.0.0.1"
	binary := build(t)
	for _, c := range [][3]string{
		{"run", "zones = 2" + small(0, `{ kind = "wipe", zone = "z1" }`), "only a restore from backup can mend"},
		{hosts, "zones = 3" + small(0, `{ kind = "kill", zone = "z3" }`), "no server is in z3"},
		{hosts, offices("", `{ kind = "site_cut" }`), "event 1: site_cut needs the links"},
		{"run --scale 3000 --full 0", offices("", ""), "to 9000 devices, not 12000"},
		{"run --mbit-in light1=5", offices("", ""), "do not share the link of light1"},
	} {
		dir := filepath.Join(t.TempDir(), "run")
		output, err := exec.Command(binary, slices.Concat(strings.Fields(c[0]), []string{write(t, t.TempDir(), "w.toml", c[1]), "--dir", dir})...).CombinedOutput()
		require.Error(t, err, c[0])
		require.Contains(t, string(output), c[2])
		require.NoDirExists(t, dir)
	}
}
