// Command blockbench measures the block service, checking every byte.
//
//	go run ./test/blockbench cluster DIR
//	go run ./test/blockbench peak DIR PROGRAM
//	go run ./test/blockbench refill DIR PROGRAM
//	go run ./test/blockbench refill-small DIR PROGRAM
//	go run ./test/blockbench index DIR ENTRIES
//
// DIR must not exist, and is removed afterwards.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Args[1:])
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "blockbench:", err)
		os.Exit(1)
	}
}

var measurers = map[string]measurer{"peak": measurePeak, "refill": refillOf(peakSizes), "refill-small": refillOf(smallSizes)}

func run(ctx context.Context, args []string) error {
	inNewDir := func(measure func() error) error {
		if err := os.Mkdir(args[1], 0o700); err != nil {
			return err
		}
		defer os.RemoveAll(args[1])
		return measure()
	}
	switch {
	case len(args) == 2 && args[0] == "cluster":
		return inNewDir(func() error { return measureCluster(ctx, args[1]) })
	case len(args) == 3 && measurers[args[0]] != nil:
		return inNewDir(func() error { return measurers[args[0]].against(ctx, args[1], args[2]) })
	case len(args) == 3 && args[0] == "index":
		return inNewDir(func() error { return measureIndex(ctx, args[1], args[2]) })
	case len(args) == 3 && phases[args[0]] != nil:
		return runPhase(ctx, args[0], args[1], args[2])
	}
	return errors.New("usage: blockbench cluster DIR | peak|refill|refill-small DIR PROGRAM | index DIR ENTRIES")
}

// timed runs count operations, so many at once, and prints their rate and latency.
func timed(what string, count, atOnce int, do func(n int) error) error {
	var next atomic.Int64
	var mu sync.Mutex
	var workers errgroup.Group
	times, start := make([]time.Duration, 0, count), time.Now()
	for range atOnce {
		workers.Go(func() error {
			for n := int(next.Add(1)) - 1; n < count; n = int(next.Add(1)) - 1 {
				began := time.Now()
				if err := do(n); err != nil {
					return fmt.Errorf("%s: %w", what, err)
				}
				took := time.Since(began)
				mu.Lock()
				times = append(times, took)
				mu.Unlock()
			}
			return nil
		})
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	took := time.Since(start).Seconds()
	slices.Sort(times)
	ms := func(percent int) float64 { return times[(count-1)*percent/100].Seconds() * 1000 }
	fmt.Printf("%-34s %6.2f s %7.0f/s  p50 %7.3f  p99 %7.2f  max %6.1f ms\n", what, took, float64(count)/took, ms(50), ms(99), ms(100))
	return nil
}
