package apps

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

var (
	oddSeed  = flag.Int("odd-seed", 1, "of the first run with odd calls")
	oddRuns  = flag.Int("odd-runs", 2, "how many programs make one at once")
	oddFiles = flag.Int("odd-files", 300, "in each")
)

func TestRunsWithOddCallsGoAsOnADiskWhileAColleagueWrites(t *testing.T) {
	need(t, "python3")
	bed, a, b := pair(t)
	script, err := os.ReadFile("testdata/odd_runs.py")
	require.NoError(t, err)
	plain := t.TempDir()
	play := func(dir string, seed int) string {
		// With -as-user programs are hidden from the client, which answers no such program early. So these are made ordinary ones.
		cmd := shell(t, dir, fmt.Sprintf("env -u LD_PRELOAD setpriv --inh-caps -all --ambient-caps -all python3 - run%d %[1]d %d", seed, *oddFiles))
		cmd.Stdin = strings.NewReader(string(script))
		output, err := cmd.CombinedOutput()
		assert.NoError(t, err, "%s", output)
		return string(output)
	}
	var runs sync.WaitGroup
	for seed := *oddSeed; seed < *oddSeed+*oddRuns; seed++ {
		runs.Go(func() { assert.Equal(t, play(plain, seed), play(a.Path("."), seed), "seed %d", seed) })
	}
	sh(t, b, "for i in $(seq 20); do echo $i >theirs$i; sleep 0.02; done")
	runs.Wait()
	bed.Sync()
	require.Zero(t, a.Status().Held, a.Run("status").OK())
	bed.RequireSame()
	for seed := *oddSeed; seed < *oddSeed+*oddRuns; seed++ {
		name := fmt.Sprint("run", seed)
		require.Equal(t, testbed.Tree(t, filepath.Join(plain, name)), testbed.Tree(t, b.Path(name)), "seed %d", seed)
	}
	require.Empty(t, quarantine(a))
}
