package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"
)

// A job is one process: a test, or all of a package's.
type job struct {
	name, dir, program string
	test               string // Empty for all.
	parallel           int
	flags, env         []string
}

type outcome string

const (
	passed  outcome = "ok"
	failed  outcome = "FAIL"
	skipped outcome = "skip"
)

type result struct {
	name            string
	outcome         outcome
	wall, processor time.Duration
	output          string
}

func (j job) run(ctx context.Context, scratch string, isOnRealClock bool) result {
	dir, err := os.MkdirTemp(scratch, "")
	if err != nil {
		return result{name: j.name, outcome: failed, output: err.Error()}
	}
	files := dir
	argv := append([]string{j.program, "-test.v", "-test.paniconexit0", "-test.timeout=30m", fmt.Sprint("-test.parallel=", j.parallel)}, j.flags...)
	if j.test != "" {
		argv = append(argv, "-test.run="+exactly(j.test))
	}
	start := (*exec.Cmd).Run
	if isOnRealClock && os.Geteuid() == 0 {
		files, start = dir+".ext4", runApart
		argv = slices.Concat([]string{"sh", "-ec", ownDisk, files}, argv)
	}
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Dir, cmd.Env = j.dir, slices.Concat(os.Environ(), j.env, []string{"TMPDIR=" + dir})
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	cmd.WaitDelay = time.Minute // For a program that the test left running, with its output.
	var printed strings.Builder
	cmd.Stdout, cmd.Stderr = &printed, &printed

	began := time.Now()
	err = start(cmd)
	r := result{name: j.name, outcome: judge(j.test, printed.String(), err), wall: time.Since(began), output: printed.String()}
	if state := cmd.ProcessState; state != nil {
		r.processor = state.UserTime() + state.SystemTime()
	}
	if r.outcome == failed && ctx.Err() == nil {
		load, _ := os.ReadFile("/proc/loadavg")
		r.output += fmt.Sprintf("It ended with %v. Load: %s%s\n", err, load, keep(files))
	}
	os.RemoveAll(files)
	return r
}

// judge fails a job that did not run its test, so that none drops out of the plan unnoticed.
func judge(test, printed string, err error) outcome {
	says := func(word string) bool { return strings.Contains(printed, "--- "+word+": "+test+" (") }
	parent, _, _ := strings.Cut(test, "/")
	switch {
	case err != nil:
		return failed
	case test == "" || says("PASS"):
		return passed
	case says("SKIP") || strings.Contains(printed, "--- SKIP: "+parent+" ("):
		return skipped
	}
	return failed
}

// keep moves a failed job's temporary files to where they outlast the run, and says so.
func keep(files string) string {
	dir, err := os.MkdirTemp("", "vouch-failed-")
	if err == nil {
		err = os.Rename(files, dir+"/tmp")
	}
	if err != nil {
		return fmt.Sprint("Its files are lost: ", err)
	}
	return "Its TMPDIR is kept as " + dir + "/tmp, which is an image for `mount -o loop` if it is no directory."
}

var (
	chatter     = regexp.MustCompile(`(?m)^(=== (RUN|PAUSE|CONT|NAME)|\s*--- PASS:) .*\n`)
	knownAbsent = regexp.MustCompile(`the known issue .* did not show`)
)

func (r result) show() {
	line := fmt.Sprintf("%-4s %6.1f s, %6.1f s of processor  %s", r.outcome, r.wall.Seconds(), r.processor.Seconds(), r.name)
	if r.outcome == failed {
		line += "\n" + chatter.ReplaceAllString(r.output, "")
	} else if note := knownAbsent.FindString(r.output); note != "" {
		line += ": " + note
	}
	log.Print(line)
}
