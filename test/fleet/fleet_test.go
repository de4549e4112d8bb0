// Package fleet_test runs vouch-sim as a user would, built as it is and built broken.
package fleet_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/cluster"
	"vouch/internal/sim/check"
	"vouch/internal/sim/report"
)

const root = "../.."

// edit removes a defence from one source file.
type edit struct{ file, old, new string }

func build(t *testing.T, edits ...edit) string {
	t.Helper()
	dir, replace := t.TempDir(), map[string]string{}
	for i, e := range edits {
		path, err := filepath.Abs(filepath.Join(root, e.file))
		require.NoError(t, err)
		source, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), e.old), "%s has changed: point this edit at the same defence again", e.file)
		replace[path] = write(t, dir, fmt.Sprint(i, ".go"), strings.Replace(string(source), e.old, e.new, 1))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	require.NoError(t, err)
	binary := filepath.Join(dir, "vouch-sim")
	cmd := exec.Command("go", "build", "-ldflags=-s -w", "-overlay", write(t, dir, "overlay.json", string(overlay)), "-o", binary, "vouch/cmd/vouch-sim")
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0")
	output, err := cmd.CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binary
}

func write(t *testing.T, dir, name, content string) string {
	t.Helper()
	path := filepath.Join(dir, name)
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// run returns a command's report and exit code.
func run(t *testing.T, binary string, args ...string) (r report.Report, code int) {
	t.Helper()
	var messages strings.Builder
	cmd := exec.CommandContext(t.Context(), binary, append(args, "--json")...)
	cmd.Stderr = &messages
	output, _ := cmd.Output()
	require.NoError(t, json.Unmarshal(output, &r), messages.String())
	return r, cmd.ProcessState.ExitCode()
}

// keptOnFailure returns a directory for a run's records, which vouch-sim check can read again.
func keptOnFailure(t *testing.T) string {
	t.Helper()
	dir, err := os.MkdirTemp("", t.Name()) //nolint:usetesting // It may outlast the test.
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the run's history and logs are in", dir)
		} else {
			require.NoError(t, os.RemoveAll(dir))
		}
	})
	return dir
}

func TestEveryPromiseSurvivesEveryEvent(t *testing.T) {
	dir := keptOnFailure(t)
	r, code := run(t, build(t), "run", filepath.Join(root, "workloads/every-fault.toml"), "--dir", dir, "--scale", "0.5")
	require.Empty(t, r.Violations)
	require.Zero(t, code)
	require.Equal(t, 6, r.Devices.Full)
	require.Greater(t, r.Saves, 900)
	require.Greater(t, r.FaultsInjected, 30)
	require.Positive(t, r.Races.Copies)
	require.Zero(t, r.Undelivered)
	page, err := os.ReadFile(filepath.Join(dir, "report.html"))
	require.NoError(t, err)
	require.Contains(t, string(page), "power_cut 10")
}

func small(full int, events string) string {
	return fmt.Sprintf(`
duration = "3s"
devices = 6
full = %d
events = [%s]
folders = { count = 1, members = [{ size = 6, weight = 1 }], files = 8 }
saves = { per_second = 20, sizes = [{ bytes = 20000, weight = 1 }], kinds = { create = 1, replace = 1 } }`, full, events)
}

func TestARunSpansMachines(t *testing.T) {
	binary, dir := build(t), t.TempDir()
	spare, err := cluster.FreeAddresses(1)
	require.NoError(t, err)
	// Two names for loopback stand for two machines, so one must take all the ports.
	kit, here := filepath.Join(dir, "kit"), "127.0.0.1"
	workload := write(t, dir, "w.toml", small(2, `{ at = "1s", kind = "large_file", bytes = 9000000 }`))
	output, err := exec.Command(binary, "prepare", workload, "--dir", kit, "--round-trip", "20ms", "--port", strings.TrimPrefix(spare[0], here+":"),
		"--meta", here, "--block", here+","+here, "--gateway", here, "--load", here, "--full-load", "localhost").CombinedOutput()
	require.NoError(t, err, "%s", output)
	other := exec.CommandContext(t.Context(), binary, "machine", kit, "localhost", "--dir", t.TempDir())
	require.NoError(t, other.Start())
	r, code := run(t, binary, "machine", kit, here, "--dir", t.TempDir())
	require.NoError(t, other.Wait())
	require.Zero(t, code, r.Violations)
	require.Len(t, r.Machines, 2)
	require.Greater(t, r.SaveToLast.P50, report.Milliseconds(20), "a save needs a round trip")
	require.InEpsilon(t, 5*r.CommitsPerS, r.DeliveriesPerS, 0.001)
}

func TestNearAndFarDevicesAreReportedApart(t *testing.T) {
	binary, dir := build(t), t.TempDir()
	spare, err := cluster.FreeAddresses(1)
	require.NoError(t, err)
	kit, near, far, lead := filepath.Join(dir, "kit"), "127.0.0.1", "127.0.0.2", "127.0.0.3"
	output, err := exec.Command(binary, "prepare", write(t, dir, "w.toml", small(0, "")), "--dir", kit, "--port", strings.TrimPrefix(spare[0], near+":"),
		"--meta", near, "--block", near+","+near, "--gateway", near, "--load", near+","+near+","+far, "--lead", lead, "--near-gateways").CombinedOutput()
	require.NoError(t, err, "%s", output)
	for _, host := range []string{near, far} {
		other := exec.Command(binary, "machine", kit, host, "--dir", t.TempDir())
		require.NoError(t, other.Start())
		defer func() { require.NoError(t, other.Wait()) }()
	}
	r, code := run(t, binary, "machine", kit, lead, "--dir", t.TempDir())
	require.Zero(t, code, r.Violations)
	require.Equal(t, 2, r.Devices.Far)
	require.Len(t, r.ByDistance, 2)
	require.Equal(t, r.SaveToLast.Count, r.ByDistance[0].Count, "the one folder has far members")
	require.Less(t, r.ByDistance[1].Count, r.SaveToLast.Count, "some authors are near")
}

func TestTheCheckerCatchesEachBrokenBuild(t *testing.T) {
	for _, c := range []struct {
		promise  check.Promise
		flaw     string
		workload string
		edit     edit
	}{
		{check.SavedMeansSaved, "blocks are acknowledged but not stored", small(0, ""), edit{
			"internal/blocks/blockclient/put.go", "blocks ...Block) error {", "blocks ...Block) error { return nil;",
		}},
		{check.OneChain, "the last writer wins", small(2, `{ at = "1s", kind = "race", count = 6 }`), edit{
			"internal/meta/folder/ops.go", "return !bytes.Equal(s.basis, s.head.ContentId)", "return false",
		}},
		{check.NoPoison, "reads are not verified", small(6, `{ at = "1s", kind = "bit_flip", count = 6 }, { at = "3s", kind = "bit_flip", count = 6 }`), edit{
			"internal/device/store/record/sums.go", "if Sum(PageOf(data, i)) != s[first+i] {", "if i < 0 {",
		}},
		{check.InOrder, "a catch-up is out of order", small(0, `{ at = "0.5s", kind = "offline", count = 2, lasts = "1.5s" }`), edit{
			"internal/link/subscribe.go", "update.Revisions, update.After = fresh, s.cursor", "update.Revisions, update.After = fresh, s.cursor; slices.Reverse(fresh[:len(fresh)-1])",
		}},
		{check.Retention, "collection ignores references", small(0, `{ at = "3s", kind = "gc" }`), edit{
			"internal/meta/folder/blocks.go", ".references(key.Hash) == 0 {", ".references(key.Hash) <= 1 {",
		}},
		{check.RealWork, "a restart forgets the queue", small(6, `{ at = "0s", kind = "offline", count = 6, lasts = "2s" }, { at = "1.5s", kind = "power_cut", count = 6 }`), edit{
			"internal/device/files/recover.go", "c.admit(o)", "c.index.Delete(k)",
		}},
	} {
		t.Run(c.flaw, func(t *testing.T) {
			t.Parallel()
			workload := write(t, t.TempDir(), "w.toml", c.workload)
			r, code := run(t, build(t, c.edit), "run", workload, "--dir", t.TempDir(), "--gateway", "1")
			require.Equal(t, 1, code)
			require.Contains(t, strings.Join(r.Violations, "\n"), c.promise.String())
		})
	}
}
