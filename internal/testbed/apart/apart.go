// Package apart gives each test a process of its own.
//
// A test on a mount is a program that the client watches, so its neighbours' descriptors and children
// would count as its own. A test on a simulated clock cannot share a process's timers and goroutines.
package apart

import (
	"bytes"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// childVariable is set in the processes that Run starts.
const childVariable = "VOUCH_TEST_APART"

// Run stands in for m.Run. It runs -parallel tests at a time, whether or not they call t.Parallel.
// Benchmarks, fuzzing, profiles and a choice of subtests stay in this process.
func Run(m *testing.M) (code int) {
	if flag.Parse(); os.Getenv(childVariable) != "" || needsOneProcess() {
		return m.Run()
	}
	listed, err := command("-test.list=.*(" + option[string]("run") + ")").Output()
	if err != nil {
		fmt.Fprintln(os.Stderr, "list the tests:", err)
		return 1
	}
	names := slices.DeleteFunc(strings.Fields(string(listed)), func(name string) bool { return strings.HasPrefix(name, "Benchmark") })
	if names = slices.Repeat(names, int(option[uint]("count"))); len(names) < 2 {
		return m.Run()
	}
	var group errgroup.Group
	var printing sync.Mutex
	group.SetLimit(option[int]("parallel"))
	for _, name := range names {
		group.Go(func() error {
			output, err := command("-test.run=^"+name+"$", "-test.count=1").CombinedOutput()
			printing.Lock()
			defer printing.Unlock()
			if err != nil {
				fmt.Printf("%s%s: %v\n", bytes.TrimSuffix(output, []byte("FAIL\n")), name, err)
			} else if testing.Verbose() {
				fmt.Printf("%s", bytes.TrimSuffix(output, []byte("PASS\n")))
			}
			return err
		})
	}
	if group.Wait() != nil {
		fmt.Println("FAIL")
		return 1
	}
	fmt.Println("PASS")
	return 0
}

func option[T any](name string) T { return flag.Lookup("test." + name).Value.(flag.Getter).Get().(T) }

func needsOneProcess() bool {
	isSet := func(name string) bool { return option[string](name) != "" }
	return strings.Contains(option[string]("run"), "/") || testing.CoverMode() != "" ||
		slices.ContainsFunc([]string{"list", "bench", "fuzz", "cpuprofile", "memprofile", "blockprofile", "mutexprofile", "trace"}, isSet)
}

// command runs this program again. Of two settings of a flag, the later holds.
func command(flags ...string) *exec.Cmd {
	cmd := exec.Command(os.Args[0], slices.Concat(os.Args[1:], []string{"-test.testlogfile="}, flags)...)
	// The race detector would otherwise rest for a second at each exit.
	cmd.Env = append(os.Environ(), childVariable+"=1", "GORACE=atexit_sleep_ms=0 "+os.Getenv("GORACE"))
	cmd.WaitDelay = time.Minute // For a program that the test left running, with its output.
	return cmd
}
