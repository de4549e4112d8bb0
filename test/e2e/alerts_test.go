package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/cluster"
	"vouch/internal/demo"
	"vouch/internal/testbed"
)

const alertRules = "../../packaging/alerts.yml"

func installed(t *testing.T, program string) string {
	path, err := exec.LookPath(program)
	if err != nil {
		t.Skip(program, "is not installed")
	}
	return path
}

// startPrometheus scrapes every server under the example rules. It returns a
// function that lists the labels of the series that a query finds.
func startPrometheus(t *testing.T, program string, bed *testbed.Bed) func(query string) []map[string]string {
	var targets []string
	for _, server := range bed.Servers {
		ready, err := url.Parse(server.Ready)
		require.NoError(t, err)
		targets = append(targets, ready.Host)
	}
	rules, err := filepath.Abs(alertRules)
	require.NoError(t, err)
	dir := t.TempDir()
	settings := fmt.Sprintf(`
global: {scrape_interval: 1s, evaluation_interval: 1s}
rule_files: [%q]
scrape_configs: [{job_name: vouch, static_configs: [{targets: ["%s"]}]}]`, rules, strings.Join(targets, `", "`))
	require.NoError(t, os.WriteFile(dir+"/prometheus.yml", []byte(settings), 0o644))
	addresses, err := cluster.FreeAddresses(1)
	require.NoError(t, err)
	child, err := demo.Start(demo.Process{
		Argv: []string{program, "--config.file", dir + "/prometheus.yml", "--storage.tsdb.path", dir, "--web.listen-address", addresses[0]},
		Log:  dir + "/log",
	})
	require.NoError(t, err)
	t.Cleanup(child.Stop)
	return func(query string) (series []map[string]string) {
		response, err := http.PostForm("http://"+addresses[0]+"/api/v1/query", url.Values{"query": {query}})
		if err != nil {
			return nil
		}
		defer response.Body.Close()
		var answer struct {
			Data struct {
				Result []struct{ Metric map[string]string }
			}
		}
		_ = json.NewDecoder(response.Body).Decode(&answer) // It answers in plain text while it starts.
		for _, result := range answer.Data.Result {
			series = append(series, result.Metric)
		}
		return series
	}
}

func TestPrometheusFindsEveryMetricOfTheRulesAndNoticesADeadServer(t *testing.T) {
	t.Parallel()
	program := installed(t, "prometheus")
	bed := testbed.Start(t, 2)
	query := startPrometheus(t, program, bed)
	bed.Device(1).Write("counted", "once")
	bed.Sync()

	rules, err := os.ReadFile(alertRules)
	require.NoError(t, err)
	for _, metric := range regexp.MustCompile(`vouch_\w+`).FindAllString(string(rules), -1) {
		require.Eventually(t, func() bool { return len(query(metric)) > 0 }, testbed.Patience, 100*time.Millisecond, metric)
	}
	require.Empty(t, query(`ALERTS{alertstate="firing"}`))

	bed.Kill("block2")
	require.Eventually(t, func() bool {
		return slices.ContainsFunc(query(`ALERTS{alertname="VouchServerNotServing"}`), func(labels map[string]string) bool {
			return strings.Contains(bed.Server("block2").Ready, labels["instance"])
		})
	}, testbed.Patience, 100*time.Millisecond)
}

func TestEachAlertFiresOnItsTrouble(t *testing.T) {
	t.Parallel()
	output, err := exec.CommandContext(t.Context(), installed(t, "promtool"), "test", "rules", "testdata/alerts_test.yml").CombinedOutput()
	require.NoError(t, err, "%s", output)
}
