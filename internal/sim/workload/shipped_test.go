package workload

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShippedWorkloadsLoad(t *testing.T) {
	paths, err := filepath.Glob("../../../workloads/*.toml")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		_, err := Load(path)
		require.NoError(t, err)
	}
}

func TestPeakAsksForEnoughDeliveries(t *testing.T) {
	w, err := Load("../../../workloads/peak.toml")
	require.NoError(t, err)
	w.Duration.Duration /= 30
	p, deliveries := NewPlan(w, nil), 0
	for save := range p.AllSaves() {
		deliveries += len(p.Shares[save.Folder].Members) - 1
	}
	t.Log(deliveries)
	require.Greater(t, float64(deliveries)/w.Duration.Seconds(), 80_000.0)
}
