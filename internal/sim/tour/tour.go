// Package tour shows a newcomer what Vouch does about a flipped bit, a torn
// save and a race. Every claim it prints is checked on a live cluster first.
package tour

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"time"

	"vouch/internal/demo"
)

// step is a shell command, and something that its output must contain.
type step struct{ say, run, expect string }

type scene struct {
	title string
	steps []step
}

var scenes = []scene{
	{"A save", []step{
		{"dev1 saves a file, and dev2 has it.",
			`echo "budget: 1000" > dev1/mount/shared/plan.txt; vouch wait --state dev1/state; vouch wait --state dev2/state; cat dev2/mount/shared/plan.txt`, "budget: 1000"},
	}},
	{"A flipped bit", []step{
		{"One bit flips on dev2's disk, beneath the mount: 1 becomes 9.",
			`printf 9 | dd of=dev2/state/files/shared/plan.txt bs=1 seek=8 conv=notrunc status=none; cat dev2/state/files/shared/plan.txt`, "budget: 9000"},
		{"Someone on dev2 then adds a line. A tool that rescans would now send the damage to everyone.",
			`echo "approved" >> dev2/mount/shared/plan.txt; vouch wait --state dev2/state; vouch wait --state dev1/state; cat dev1/mount/shared/plan.txt`, "budget: 1000\napproved"},
		{"The real edit arrived, on top of good bytes. The bad ones were set aside.",
			`vouch quarantine list --state dev2/state`, "plan.txt"},
	}},
	{"A torn save", []step{
		{"An application on dev1 starts to rewrite the file, and is killed half way.",
			`sh -c 'exec > dev1/mount/shared/plan.txt; printf "budg"; kill -KILL $$'; vouch wait --state dev1/state; cat dev1/mount/shared/plan.txt`, "budget: 1000\napproved"},
		{"The last finished save is back, and nobody else saw the half.",
			`vouch wait --state dev2/state; cat dev2/mount/shared/plan.txt`, "budget: 1000\napproved"},
		{"The half is kept, in case it was worth something.",
			`vouch quarantine list --state dev1/state`, "plan.txt"},
	}},
	{"A race", []step{
		{"dev2 goes offline, and both devices change the file.",
			`vouch pause --state dev2/state; sed -i s/1000/1200/ dev1/mount/shared/plan.txt; sed -i s/1000/800/ dev2/mount/shared/plan.txt; vouch wait --state dev1/state`, ""},
		{"dev2 comes back. One save wins, and the other is a conflict copy on every device.",
			`vouch resume --state dev2/state; vouch wait --state dev2/state; vouch wait --state dev1/state; cd dev1/mount/shared; grep budget *`, "budget: 800"},
		{"The history is one chain of real saves.",
			`vouch log dev1/mount/shared/plan.txt`, "dev2"},
	}},
}

// Run plays the tour in dir, resting for pace before each step.
func Run(ctx context.Context, program, dir string, pace time.Duration, out io.Writer) error {
	fmt.Fprintln(out, "Starting 9 servers and 2 devices.")
	running, err := demo.Launch(ctx, demo.Config{Program: program, Dir: dir, Devices: 2})
	if err != nil {
		return err
	}
	defer running.Stop()
	for i, scene := range scenes {
		fmt.Fprintf(out, "\n== %d. %s ==\n", i+1, scene.title)
		for _, step := range scene.steps {
			fmt.Fprintf(out, "\n%s\n    $ %s\n", step.say, step.run)
			time.Sleep(pace)
			shell := exec.CommandContext(ctx, "sh", "-c", `program=$1; vouch() { "$program" "$@"; }; `+step.run, "tour", program)
			shell.Dir = dir
			output, err := shell.CombinedOutput()
			for line := range strings.Lines(string(output)) {
				fmt.Fprint(out, "    ", line)
			}
			if err != nil {
				return fmt.Errorf("%s: %w", scene.title, err)
			} else if !strings.Contains(string(output), step.expect) {
				return fmt.Errorf("%s: expected to see %q", scene.title, step.expect)
			}
		}
	}
	return nil
}
