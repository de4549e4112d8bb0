// Package issues shows known bugs, open and fixed, on the real programs. Each script starts a cluster of its
// own, prints its verdict last, and exits 0 only if Vouch is right. CONTROL=1 leaves its trigger out.
package issues

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
	"vouch/internal/testbed/known"
)

// chances is how often an open bug's script may be run to reach a verdict on its own fault. A fixed one's gets no second run.
const chances = 4

func TestMain(m *testing.M) { testbed.Main(m) }

func TestScriptsFindOnlyTheKnownIssues(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("the scripts mount disks and make network namespaces, which needs root")
	}
	for _, s := range scripts(t) {
		t.Run(s.issue+"/"+filepath.Base(s.name), func(t *testing.T) {
			t.Parallel()
			verdict := s.run(t)
			if s.fault == "" {
				require.NoError(t, verdict)
				return
			}
			for try := 1; try < chances && verdict != nil && !strings.Contains(verdict.Error(), s.fault); try++ {
				verdict = s.run(t)
			}
			known.Races(t, s.fault, verdict) // On real programs, whether a fault shows depends on the machine's pace.
		})
	}
}

func TestEveryOpenIssueIsInTheManual(t *testing.T) {
	manual, err := os.ReadFile("../../docs/known-issues.md")
	require.NoError(t, err)
	open := map[string]bool{}
	for _, s := range scripts(t) {
		open[s.issue] = open[s.issue] || s.fault != ""
	}
	for issue, isOpen := range open {
		require.Equal(t, isOpen, strings.Contains(string(manual), "`issues/"+issue+"`"), issue)
	}
	var listed []string
	for _, match := range regexp.MustCompile("`(Test\\w+)`").FindAllSubmatch(manual, -1) {
		listed = append(listed, string(match[1]))
	}
	slices.Sort(listed)
	require.ElementsMatch(t, markedTests(t), slices.Compact(listed), "the marked tests, and those that docs/known-issues.md names")
}

// markedTests goes by the source: a test is marked if it calls package known, itself or through the core's eachWay.
func markedTests(t *testing.T) (names []string) {
	test, mark := regexp.MustCompile(`(?ms)^func (Test\w+)\(t .*?^}`), regexp.MustCompile(`\b(known\.Fails|known\.Races|eachWay)\(`)
	require.NoError(t, filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range test.FindAllSubmatch(source, -1) {
			if mark.Match(match[0]) && filepath.Base(path) != "issues_test.go" {
				names = append(names, string(match[1]))
			}
		}
		return err
	}))
	return names
}

// script is a row of testdata/scripts.tsv.
type script struct{ issue, name, fault string }

func scripts(t *testing.T) (all []script) {
	table, err := os.ReadFile("testdata/scripts.tsv")
	require.NoError(t, err)
	for _, row := range strings.Split(strings.TrimSpace(string(table)), "\n")[1:] {
		cells := append(strings.Split(row, "\t"), "")
		all = append(all, script{cells[0], cells[1], cells[2]})
	}
	return all
}

// run returns the script's verdict if it found Vouch wrong. If it reached none, the error quotes nothing, so it matches no mark.
func (s script) run(t *testing.T) error {
	ctx, cancel := context.WithTimeout(t.Context(), 2*testbed.Patience)
	defer cancel()
	dir, err := filepath.Abs("testdata")
	require.NoError(t, err)
	cmd := exec.CommandContext(ctx, "/usr/bin/python3", "-B", filepath.Join(dir, s.name+".py"))
	cmd.Env = append(os.Environ(), "VOUCH="+testbed.Program, "PYTHONPATH="+dir)
	cmd.Cancel, cmd.WaitDelay = func() error { return cmd.Process.Signal(syscall.SIGTERM) }, time.Minute // It clears its cluster away.
	var stderr strings.Builder
	cmd.Stderr = &stderr
	output, err := cmd.Output()
	t.Logf("%s%s", output, &stderr)
	lines := strings.Split(strings.TrimSpace(string(output)), "\n")
	switch last := lines[len(lines)-1]; {
	case err == nil:
		return nil
	case cmd.ProcessState.ExitCode() == 1:
		return errors.New(last)
	case strings.Contains(last, "RUN: set VOUCH_V"):
		t.Skip("it needs a build of an earlier release: ", last)
	}
	return fmt.Errorf("no verdict: %w", err)
}
