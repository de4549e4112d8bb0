package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"
)

// workload is shell scripts. Inputs are in $IN, the directory under test is
// the working one, and $BACKING is that directory beneath the mount.
type workload struct {
	name string
	// input runs before each round, so that no round repeats another's data.
	input string
	// setup and warm are untimed, and the place settles after each.
	setup, warm string
	timed       string
	check       string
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
	{name: "untar 10,000 files of 4 KiB", input: manyFiles, timed: untar, check: sameTree},
	{
		name: "write 64 MiB, 4 KiB at a time", input: `head -c 64M /dev/urandom > data`,
		timed: `dd if=$IN/data of=data bs=4K status=none`, check: sameData,
	},
	{name: "write 512 MiB, 1 MiB at a time", input: largeFile, timed: copyLarge, check: sameData},
	{name: "write 512 MiB and fsync", input: largeFile, timed: copyLarge + " conv=fsync", check: sameData},
	{name: "read 512 MiB, cold", input: largeFile, setup: copyLarge, warm: dropCaches, timed: readLarge, check: sameData},
	{
		name: "read 512 MiB, cached, 4 times", input: largeFile, setup: copyLarge, warm: readLarge,
		timed: `for i in 1 2 3 4; do ` + readLarge + `; done`, check: sameData,
	},
	{name: "read 10,000 files, cached", input: manyFiles, setup: untar, warm: readSmall, timed: readSmall, check: sameTree},
	{
		name: "git status of 10,000 files, 10 times", input: manyFiles,
		setup: untar + `; git init -q; git -c core.bigFileThreshold=1 add .; git -c user.name=a -c user.email=a@example.com -c gc.auto=0 commit -qm first; sleep 1`,
		warm:  `git status > /dev/null; git status > /dev/null`,
		timed: `for i in $(seq 10); do test -z "$(git status --porcelain)"; done`, check: sameTree,
	},
}

// measure returns a series for each place.
func (w workload) measure(ctx context.Context, inputs string, places []place) ([]series, error) {
	times := make([]series, len(places))
	for range *runs {
		if err := script(ctx, inputs, w.input); err != nil {
			return nil, err
		}
		for i, p := range places {
			took, err := w.once(ctx, inputs, p)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", p.name, err)
			}
			times[i] = append(times[i], float64(took)/float64(time.Millisecond))
		}
	}
	return times, nil
}

func (w workload) once(ctx context.Context, inputs string, p place) (took time.Duration, err error) {
	dir, err := os.MkdirTemp(p.dir, "work")
	if err != nil {
		return 0, err
	}
	env := []string{"IN=" + inputs, "BACKING=" + filepath.Join(p.backing, filepath.Base(dir))}
	// Small files are left behind, because ext4 is slow to reuse inodes that were just freed.
	const timedStep = 2
	for i, step := range []string{w.setup, "sync -f $IN\n" + w.warm, w.timed, w.check, `rm -f data`} {
		if i == timedStep && p.prepare != nil {
			if err := p.prepare(ctx); err != nil {
				return 0, err
			}
		}
		start := time.Now()
		if err := script(ctx, dir, step, env...); err != nil {
			return 0, err
		}
		if i == timedStep {
			took = time.Since(start)
		}
		if p.settle != nil {
			if err := p.settle(ctx); err != nil {
				return 0, err
			}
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
