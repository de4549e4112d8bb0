package fleet_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/report"
)

func TestALargeFileThatStreamsKeepsPromiseFour(t *testing.T) {
	t.Parallel()
	// Each of the file's two blocks takes 12 s, so only its first bytes, asked for by themselves, come in time.
	const get = "func (c *Client) Get(ctx context.Context, request *wire.GetBlockRequest, size int) (*wire.Block, error) {"
	binary := build(t, edit{"internal/link/resumed.go", get, get + " if size >= 2<<20 && c.cfg.OnUpdate != nil { time.Sleep(12 * time.Second) };"})
	workload := write(t, t.TempDir(), "w.toml", `
duration = "1s"
devices = 4
full = 2
folders = { count = 1, members = [{ size = 4, weight = 1 }] }
events = [{ kind = "large_file", bytes = 6291456 }]`)
	r, code := run(t, binary, "run", workload, "--dir", t.TempDir(), "--meta", "1", "--block", "2", "--gateway", "1")
	require.Zero(t, code, r.Violations)
	require.Greater(t, r.LargeFiles[0].Last, report.Milliseconds(12_000))
}
