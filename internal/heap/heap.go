// Package heap fits the garbage collector to a program that moves blocks in
// bursts and is otherwise idle.
package heap

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	interval = 4 * time.Second
	// Less waste than this is not worth a collection.
	leastWaste = 2 << 20
)

// SharesProgram is set at the start by one of many processes of a program, to which giving back its pages is no use.
var SharesProgram bool

// usage is the heap at one moment, in bytes.
type usage struct {
	allocated uint64 // Since the start.
	live      uint64 // At the last collection.
}

func measure() usage {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	return usage{allocated: samples[0].Value.Uint64(), live: samples[1].Value.Uint64()}
}

// worthTrimming holds when little is being allocated, and there has been enough
// since the last trim to have left garbage. Go alone would keep twice the live heap.
func worthTrimming(trimmed, before, now usage) bool {
	quiet := now.allocated-before.allocated < now.live/16
	return quiet && now.allocated-trimmed.allocated > max(leastWaste, now.live/8)
}

// TrimWhenQuiet gives memory back to the system after each busy spell, until ctx ends.
func TrimWhenQuiet(ctx context.Context) {
	ticks := time.NewTicker(interval)
	defer ticks.Stop()
	var trimmed, before usage
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticks.C:
		}
		now := measure()
		if worthTrimming(trimmed, before, now) {
			debug.FreeOSMemory()
			if !SharesProgram {
				releaseProgram()
			}
			trimmed = now
		}
		before = now
	}
}
