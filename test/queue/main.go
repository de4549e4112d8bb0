// Queue runs all of Vouch's tests with the race detector, each once, from the repository's root. .ci/test calls it.
// Arguments after the flags name the only packages to build and test.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"syscall"
	"time"
)

var (
	only   = flag.String("only", "", "run only the jobs whose names match this regular expression")
	count  = flag.Int("count", 1, "run each job so many times")
	record = flag.Bool("record", false, "rewrite "+lengthsFile+" from this run")
)

func main() {
	log.SetFlags(0)
	flag.Parse()
	packages := flag.Args()
	if len(packages) == 0 {
		packages = []string{"./..."}
	}
	if err := runAll(packages); err != nil {
		log.Fatal(err)
	}
}

func runAll(packages []string) error {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	wanted, err := regexp.Compile(*only)
	if err != nil {
		return err
	}
	lengths, err := readLengths()
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp("", "vq")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	if err := os.Chmod(scratch, 0o755); err != nil { // Some tests run as other users.
		return err
	}
	began := time.Now()
	built, err := build(ctx, scratch, packages)
	if err != nil {
		return err
	}
	phases, err := plan(built, runtime.NumCPU())
	if err != nil {
		return err
	}
	log.Printf("built in %.0f s", time.Since(began).Seconds())

	var results []result
	for _, p := range phases {
		p.jobs = slices.DeleteFunc(p.jobs, func(j job) bool { return !wanted.MatchString(j.name) })
		p.jobs = longestFirst(slices.Repeat(p.jobs, *count), lengths)
		began = time.Now()
		ended := p.run(ctx, waitingThreads, func(j job) result {
			r := j.run(ctx, scratch, p.isOnRealClock)
			r.show()
			return r
		})
		log.Printf("%s: %d jobs in %.0f s, and %.0f s of processor time", p.name, len(ended), time.Since(began).Seconds(), processorTime(ended).Seconds())
		results = append(results, ended...)
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	if *record {
		if err := writeLengths(results); err != nil {
			return err
		}
	}
	return sumUp(results)
}

func processorTime(results []result) (sum time.Duration) {
	for _, r := range results {
		sum += r.processor
	}
	return sum
}

func sumUp(results []result) error {
	counts := map[outcome]int{}
	for _, r := range results {
		if counts[r.outcome]++; r.outcome == failed {
			fmt.Println(failed, r.name)
		}
	}
	fmt.Printf("%d passed, %d failed, %d skipped\n", counts[passed], counts[failed], counts[skipped])
	if counts[failed] > 0 || counts[passed] == 0 {
		return fmt.Errorf("the tests did not pass. To run some again: .ci/test -only REGEXP PACKAGE")
	}
	return nil
}
