package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"vouch/internal/demo"
)

// programs are what the jobs run.
type programs struct {
	tests        map[string]string // By the package's directory.
	vouch, raced string
	released     map[string]string // By commit.
}

func build(ctx context.Context, dir string, patterns []string) (programs, error) {
	p := programs{tests: map[string]string{}, vouch: filepath.Join(dir, "vouch"), raced: filepath.Join(dir, "raced", "vouch"), released: map[string]string{}}
	listed, err := output(exec.CommandContext(ctx, "go", append([]string{"list", "-race", "-f", "{{if or .TestGoFiles .XTestGoFiles}}{{.ImportPath}}{{end}}"}, patterns...)...))
	if err != nil {
		return p, err
	}
	tested := strings.Fields(listed)
	var group errgroup.Group
	group.Go(func() error { return demo.Build(p.vouch, false) })
	for _, commit := range releases {
		if !slices.Contains(tested, "vouch/test/faults") && !slices.Contains(tested, "vouch/test/issues") {
			break
		}
		if exec.Command("git", "cat-file", "-e", commit).Run() != nil {
			log.Printf("not upgrading from %s, which this checkout lacks", commit)
			continue
		}
		source := filepath.Join(dir, commit)
		p.released[commit] = filepath.Join(source, "vouch")
		group.Go(func() error {
			_, err := output(exec.CommandContext(ctx, "sh", "-ec", `mkdir "$1"; git archive "$0" | tar -xC "$1"; CGO_ENABLED=0 go -C "$1" build -trimpath ./cmd/vouch`, commit, source))
			return err
		})
	}
	group.Go(func() error {
		for i, packages := range withDistinctNames(tested) {
			into := filepath.Join(dir, fmt.Sprint("tests", i))
			if _, err := output(exec.CommandContext(ctx, "go", append([]string{"test", "-race", "-vet=off", "-ldflags=-w", "-c", "-o", into + "/"}, packages...)...)); err != nil {
				return err
			}
			for _, name := range packages {
				p.tests[strings.TrimPrefix(name, "vouch/")] = filepath.Join(into, path.Base(name)+".test")
			}
		}
		if p.tests["test/e2e"] == "" {
			return nil
		}
		return demo.Build(p.raced, true)
	})
	return p, group.Wait()
}

// withDistinctNames deals packages into batches, since one go test names its programs by the last word alone.
func withDistinctNames(packages []string) (batches [][]string) {
	seen := map[string]int{}
	for _, name := range packages {
		i := seen[path.Base(name)]
		if seen[path.Base(name)]++; i == len(batches) {
			batches = append(batches, nil)
		}
		batches[i] = append(batches[i], name)
	}
	return batches
}

// list names a package's tests that match a pattern, with its fuzz tests and examples.
func (p programs) list(dir, pattern string) ([]string, error) {
	cmd := exec.Command(p.tests[dir], "-test.list", pattern)
	cmd.Dir, cmd.Env = dir, append(os.Environ(), p.environment()...)
	listed, err := output(cmd)
	return slices.DeleteFunc(strings.Fields(listed), func(name string) bool { return strings.HasPrefix(name, "Benchmark") }), err
}

func (p programs) environment() []string {
	return []string{
		"VOUCH_TEST_BUILT=" + p.vouch,
		// By default the detector rests for a second at each exit, and remaps its shadow of every large buffer.
		"GORACE=atexit_sleep_ms=0 clear_shadow_mmap_threshold=67108864",
	}
}

func output(cmd *exec.Cmd) (string, error) {
	var messages strings.Builder
	cmd.Stderr = &messages
	printed, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%.200s: %w\n%s%s", cmd, err, printed, &messages)
	}
	return string(printed), nil
}
