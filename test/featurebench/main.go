// Command featurebench times what people do, through the mount and the command
// line, in a folder of a given size. A tenth of its files are in one directory.
//
//	go run ./test/featurebench -files 1000000
//	go run ./test/featurebench -files 5000000 -joins 3
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"vouch/internal/demo"
	"vouch/test/benchkit"
)

var (
	files = flag.Int("files", 10_000, "how many files the folder holds; at least 2000")
	joins = flag.Int("joins", 0, "if set, time only so many devices' joining of it, their return, and their loss of an index")
	built = flag.String("program", "", "the `vouch` to measure, if not this checkout's")
)

// steps run in order, in the folder. Each fails if its answer is wrong.
var steps = [][2]string{
	{"first sync, on demand", `vouch resume; vouch wait --timeout 20m`},
	{"status", `vouch status | grep -q 'up to date'`},
	{"doctor", `vouch doctor`},
	{"read a file on demand", `test "$(cat wide/7)" = "file 7"`},
	{"list the wide directory", `test $(ls wide | wc -l) = $WIDE`},
	{"list it again, with sizes", `test $(ls -l wide | wc -l) = $((WIDE + 1))`},
	{"save in it, and wait", `echo edited > wide/7; vouch wait`},
	{"create in it, and wait", `echo new > wide/new; vouch wait`},
	{"log of a file", `test $(vouch log wide/7 | wc -l) = 3`},
	{"cat a revision", `test "$(vouch cat wide/7 -r $(vouch log wide/7 | awk 'NR == 2 {print $1}'))" = "file 7"`},
	{"restore a revision", `vouch restore wide/7 -r $(vouch log wide/7 | awk 'NR == 2 {print $1}'); grep -q "file 7" wide/7`},
	{"log of 1,000 files", `test $(vouch log d0 | wc -l) = 1002`},
	{"log of the folder", `test $(vouch log . | wc -l) -gt $FILES`},
	{"its last 20 revisions", `test $(vouch log . --last 20 | wc -l) = 21`},
	{"conflicts", `test "$(vouch conflicts --json)" = "[]"`},
	{"rename the wide directory, and wait", `mv wide moved; vouch wait; mv moved wide; vouch wait`},
	{"delete 1,000 files, and wait", `rm -r d0; vouch wait`},
	{"restore them", `vouch restore d0; test $(ls d0 | wc -l) = 1000`},
	{"rewind the folder", `vouch rewind . --to $FILLED --yes; test ! -e wide/new`},
	{"change the ignore rules, and wait", `echo '*.o' > .vouchignore; vouch wait --timeout 20m`},
	{"pin the wide directory", `vouch pin wide`},
	{"scrub", `vouch scrub`},
	{"unpin and evict it", `vouch unpin wide; vouch evict wide`},
	{"walk the folder", `test $(find . -type f | wc -l) = $((FILES + 1))`},
}

func main() { benchkit.Main("featurebench", run) }

func run(ctx context.Context, root string) error {
	program := filepath.Join(root, "vouch")
	if *built != "" {
		if err := os.Symlink(*built, program); err != nil {
			return err
		}
	} else if err := demo.Build(program, false); err != nil {
		return err
	}
	cluster, err := demo.Launch(ctx, demo.Config{Program: program, Dir: filepath.Join(root, "demo"), Devices: 1 + *joins})
	if err != nil {
		return err
	}
	defer cluster.Stop()
	if *joins > 0 {
		return timeJoins(ctx, program, cluster)
	}
	device := cluster.Devices[0]
	env := append(os.Environ(), "PATH="+root+":"+os.Getenv("PATH"), fmt.Sprint("FILES=", *files), fmt.Sprint("WIDE=", *files/10))
	script := func(text string) error {
		cmd := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", `cd "$0"; `+text, filepath.Join(device.Mount, demo.Folder))
		cmd.Env = env
		if output, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%s: %w\n%s", text, err, output)
		}
		return nil
	}
	if err := script(`vouch pause; vouch evict .`); err != nil {
		return err
	}
	if err := fill(ctx, device.State, demo.Folder, "", *files); err != nil {
		return err
	}
	env = append(env, "FILLED="+time.Now().Format(time.RFC3339Nano))
	var failures error
	for _, step := range steps {
		start := time.Now()
		if err := script(step[1]); err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		fmt.Printf("%-38s %9.3f s\n", step[0], time.Since(start).Seconds())
	}
	return failures
}
