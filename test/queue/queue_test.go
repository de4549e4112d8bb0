package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAPhaseRunsEachJobOnceAndAsManyAsTheMachineBears(t *testing.T) {
	for name, c := range map[string]struct{ others, each, peak int }{
		"light jobs":     {0, 0, 8},
		"heavy jobs":     {0, 3, 5}, // A job's load shows a moment late.
		"a busy machine": {100, 0, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			p, want := phase{least: 2, most: 8, busy: 6}, []result{}
			for i := range 40 {
				p.jobs, want = append(p.jobs, job{name: fmt.Sprint(i)}), append(want, result{name: fmt.Sprint(i)})
			}
			var mu sync.Mutex
			var running, peak int
			add := func(n int) int {
				mu.Lock()
				defer mu.Unlock()
				running += n
				peak = max(peak, running)
				return running
			}
			got := p.run(t.Context(), func() int { return c.others + c.each*add(0) }, func(j job) result {
				add(1)
				defer add(-1)
				time.Sleep(time.Minute + time.Millisecond)
				return result{name: j.name}
			})
			require.ElementsMatch(t, want, got, name)
			require.InDelta(t, c.peak, peak, float64(min(c.each, 1)), name)
		})
	}
}

func TestAnInterruptedPhaseStartsNothingMore(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	p := phase{least: 1, most: 1, jobs: make([]job, 5)}
	require.Len(t, p.run(ctx, func() int { return 0 }, func(job) result { cancel(); return result{} }), 1)
}

func TestAJobPassesOnlyIfItsOwnTestDid(t *testing.T) {
	for _, c := range []struct {
		test, printed string
		err           error
		want          outcome
	}{
		{"TestA", "--- PASS: TestA (0.00s)\nPASS\n", nil, passed},
		{"TestA", "--- PASS: TestA (0.00s)\n", errors.New("a race, at the exit"), failed},
		{"TestA", "--- PASS: TestAB (0.00s)\nPASS\n", nil, failed},
		{"TestA", "testing: warning: no tests to run\nPASS\n", nil, failed},
		{"TestA/b", "--- PASS: TestA (0.00s)\nPASS\n", nil, failed},
		{"TestA/b", "--- PASS: TestA (0.00s)\n    --- SKIP: TestA/b (0.00s)\n", nil, skipped},
		{"TestA/b", "--- SKIP: TestA (0.00s)\n", nil, skipped},
	} {
		require.Equal(t, c.want, judge(c.test, c.printed, c.err), "%+v", c)
	}
}

func TestAJobRunsOneSubtestOnADiskOfItsOwn(t *testing.T) {
	r := job{dir: ".", program: os.Args[0], test: "TestSpecimen/a.b/c", parallel: 1, env: []string{"SPECIMEN=1"}}.run(t.Context(), t.TempDir(), true)
	require.Equal(t, passed, r.outcome, r.output)
	require.Contains(t, r.output, fmt.Sprint("has its own disk: ", os.Geteuid() == 0))
}

func TestWhatAJobLeavesRunningIsKilled(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("making a namespace needs root")
	}
	ended, held, err := os.Pipe()
	require.NoError(t, err)
	cmd := exec.Command("sh", "-c", "setsid sleep 1h & sleep 1")
	cmd.Stdout = held
	require.NoError(t, errors.Join(runApart(cmd), held.Close(), ended.SetDeadline(time.Now().Add(time.Minute))))
	_, err = io.ReadAll(ended)
	require.NoError(t, err)
}

func TestSpecimen(t *testing.T) {
	if os.Getenv("SPECIMEN") == "" {
		t.Skip("only another test runs it")
	}
	t.Run("a.b/c", func(t *testing.T) {
		_, err := os.Stat(os.TempDir() + "/lost+found")
		t.Log("has its own disk:", err == nil)
	})
	for _, other := range []string{"a.b/cd", "axb/c"} {
		t.Run(other, func(t *testing.T) { t.Error("it was not asked for") })
	}
}

func TestNamesakesAreBuiltApart(t *testing.T) {
	require.Equal(t, [][]string{{"a/x", "a/y"}, {"b/x"}, {"c/x"}}, withDistinctNames([]string{"a/x", "b/x", "a/y", "c/x"}))
}
