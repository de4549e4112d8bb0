package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

// workload is shell scripts. Inputs are in $IN, the directory under test is
// the working one, and $BACKING is that directory beneath the mount.
type workload struct {
	// input runs before each round, so that no round repeats another's data.
	input string
	steps []step // In one directory, each on what the last one left.
	check string // After each step.
}

type step struct {
	name string
	// setup and warm are untimed, and the place settles after each.
	setup, warm string
	timed       string
}

const (
	manyFiles = `mkdir -p tree; cd tree
		for d in $(seq 100); do mkdir -p $d; head -c 400K /dev/urandom | split -b 4K -d - $d/f; done
		tar -cf ../tree.tar .`
	untar      = `tar -xf $IN/tree.tar`
	sameTree   = `diff -r -x .git $IN/tree .`
	largeFile  = `head -c 512M /dev/urandom > data`
	copyLarge  = `dd if=$IN/data of=data bs=1M status=none`
	sameData   = `cmp $IN/data data`
	readLarge  = `dd if=data of=/dev/null bs=1M status=none`
	readSmall  = `tar -c . | wc -c > /dev/null`
	dropCaches = `for f in data $BACKING/data; do dd if=$f iflag=nocache count=0 status=none; done`
)

var workloads = []workload{
	{input: `head -c 64M /dev/urandom > data`, check: sameData, steps: []step{
		{name: "write 64 MiB, 4 KiB at a time", timed: `dd if=$IN/data of=data bs=4K status=none`},
	}},
	{input: largeFile, check: sameData, steps: []step{
		{name: "write 512 MiB, 1 MiB at a time", timed: copyLarge},
		{name: "read 512 MiB, cold", warm: dropCaches, timed: readLarge},
		{name: "read 512 MiB, cached, 4 times", warm: readLarge, timed: `for i in 1 2 3 4; do ` + readLarge + `; done`},
	}},
	{input: largeFile, check: sameData, steps: []step{{name: "write 512 MiB and fsync", timed: copyLarge + " conv=fsync"}}},
	{input: manyFiles, check: sameTree, steps: []step{
		{name: "untar 10,000 files of 4 KiB", timed: untar},
		{name: "read 10,000 files, cached", warm: readSmall, timed: readSmall},
		{
			name:  "git status of 10,000 files, 10 times",
			setup: `git init -q; git -c core.bigFileThreshold=1 add .; git -c user.name=a -c user.email=a@example.com -c gc.auto=0 commit -qm first; sleep 1`,
			warm:  `git status > /dev/null; git status > /dev/null`,
			timed: `for i in $(seq 10); do test -z "$(git status --porcelain)"; done`,
		},
	}},
}

// measure returns a series for each step and place.
func (w workload) measure(ctx context.Context, inputs string, places []place) ([][]series, error) {
	times := make([][]series, len(w.steps))
	for i := range times {
		times[i] = make([]series, len(places))
	}
	for range *runs {
		if err := script(ctx, inputs, w.input); err != nil {
			return nil, err
		}
		for j, p := range places {
			dir, err := os.MkdirTemp(p.dir, "work")
			if err != nil {
				return nil, err
			}
			for i, s := range w.steps {
				took, err := s.run(ctx, inputs, dir, p, w.check)
				if err != nil {
					return nil, fmt.Errorf("%s: %s: %w", s.name, p.name, err)
				}
				times[i][j] = append(times[i][j], float64(took)/float64(time.Millisecond))
			}
			// Small files are left behind, because ext4 is slow to reuse inodes that were just freed.
			if err := errors.Join(script(ctx, dir, `rm -f data`), p.settle(ctx)); err != nil {
				return nil, err
			}
		}
	}
	return times, nil
}

func (s step) run(ctx context.Context, inputs, dir string, p place, check string) (took time.Duration, err error) {
	env := []string{"IN=" + inputs, "BACKING=" + filepath.Join(p.backing, filepath.Base(dir))}
	const timedStage = 2
	for i, text := range []string{s.setup, "sync -f $IN\n" + s.warm, s.timed, check} {
		if i == timedStage && p.paused {
			if err := p.vouch(ctx, "pause"); err != nil {
				return 0, err
			}
		}
		start := time.Now()
		if err := script(ctx, dir, text, env...); err != nil {
			return 0, err
		}
		if i == timedStage {
			took = time.Since(start)
		}
		if err := p.settle(ctx); err != nil {
			return 0, err
		}
	}
	return took, nil
}

func script(ctx context.Context, dir, text string, env ...string) error {
	// The shell changes directory itself: between fork and exec, this process cannot serve its mount.
	cmd := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", `cd "$0"`+"\n"+text, dir)
	cmd.Env = append(os.Environ(), env...)
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", text, err, output)
	}
	return nil
}
