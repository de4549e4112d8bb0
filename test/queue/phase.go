package main

import (
	"context"
	"fmt"
	"os"
	"time"
)

// A phase is one queue of jobs. Phases never overlap.
type phase struct {
	name          string
	jobs          []job
	isOnRealClock bool

	// Between least and most jobs run at once. The product decides by the clock, and tests
	// differ a hundredfold in what they cost, so within those bounds the machine's own queue decides.
	least, most int
	busy        int // So many threads that run or wait for a core keep the next job back.
}

// pace lets a job's load show before the next is weighed.
const pace = 100 * time.Millisecond

func (p phase) admits(running int, threads float64) bool {
	return running < p.least || running < p.most && threads < float64(p.busy)
}

// run starts no job once ctx has ended.
func (p phase) run(ctx context.Context, waitingThreads func() int, do func(job) result) (results []result) {
	ended, ticks := make(chan result), time.NewTicker(pace)
	defer ticks.Stop()
	var started int
	var threads float64
	for isTick := true; ; {
		for started < len(p.jobs) && ctx.Err() == nil && (started-len(results) < p.least || isTick && p.admits(started-len(results), threads)) {
			go func(j job) { ended <- do(j) }(p.jobs[started])
			started, isTick = started+1, false
		}
		if started == len(results) {
			return results
		}
		select {
		case r := <-ended:
			results, isTick = append(results, r), false
		case <-ticks.C:
			threads, isTick = threads+(float64(waitingThreads())-threads)/4, true
		}
	}
}

// waitingThreads counts the machine's threads that run or could, at this instant.
func waitingThreads() (n int) {
	line, _ := os.ReadFile("/proc/loadavg")
	var average float64
	_, _ = fmt.Sscanf(string(line), "%f %f %f %d/", &average, &average, &average, &n)
	return n
}
