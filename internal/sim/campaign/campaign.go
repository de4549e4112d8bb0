// Package campaign injects faults into one device, round after round, and checks
// that it poisons nobody, loses no real work and repairs itself.
//
// The device is the real file-system core on a faultdisk, and the servers are
// the real folder state machine. A seed fixes the files, the applications' calls
// and the faults, but not how the client's own goroutines interleave.
package campaign

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"vouch/internal/wire"
)

const roundsPerEpisode = 12

// Options describe a campaign.
type Options struct {
	Seed      uint64 // Of the first device. Each further one takes the next.
	Faults    int    // Stop after at least this many.
	Parallel  int    // Devices at once.
	Only      string // If set, inject only the faults whose name starts with this.
	Rescanner bool   // Test the rescanning client instead of Vouch.
	// MaxViolations, if positive, ends the campaign early. So does a violation of the kind Until, if set.
	MaxViolations int
	Until         Breach
	Progress      func(faults int)
}

// Violation is one broken promise, and what led to it.
type Violation struct {
	Seed   uint64   `json:"seed"`
	Round  int      `json:"round"`
	Kind   Breach   `json:"kind"`
	Detail string   `json:"detail"`
	Story  []string `json:"story"`
	Before []string `json:"round_before"`
}

func (v Violation) String() string {
	return fmt.Sprintf("seed %d, round %d: %s: %s\n    %s\n    (the round before: %s)",
		v.Seed, v.Round, v.Kind, v.Detail, strings.Join(v.Story, "\n    "), strings.Join(v.Before, "; "))
}

// Report is what a campaign did and found.
type Report struct {
	Devices            int            `json:"devices"`
	Rounds             map[string]int `json:"rounds"` // By fault.
	FaultsInjected     int            `json:"faults_injected"`
	Saves              int            `json:"saves"`
	Poisoned           int            `json:"poisoned"`
	Lost               int            `json:"lost"`
	HealthyQuarantined int            `json:"healthy_quarantined"`
	Violations         []Violation    `json:"violations"`
}

type campaign struct {
	Options
	faults   []fault
	sizesFor func(seed uint64) []int

	mu     sync.Mutex
	report Report
}

// Run plays a campaign. Broken promises are in the report, not the error.
func Run(ctx context.Context, options Options) (Report, error) {
	c := &campaign{Options: options, report: Report{Rounds: map[string]int{}, Violations: []Violation{}}}
	if c.faults, c.sizesFor = faults, sizesFor; strings.HasPrefix(options.Only, transfers) {
		c.faults, c.sizesFor = transferFaults, transferSizes
	}
	c.faults = slices.DeleteFunc(slices.Clone(c.faults), func(f fault) bool { return !strings.HasPrefix(f.name, options.Only) })
	if len(c.faults) == 0 {
		return Report{}, fmt.Errorf("no fault is called %q", options.Only)
	}
	var workers sync.WaitGroup
	for range max(1, options.Parallel) {
		workers.Go(func() {
			for seed, more := c.nextSeed(); more && ctx.Err() == nil; seed, more = c.nextSeed() {
				c.play(ctx, seed)
			}
		})
	}
	workers.Wait()
	return c.report, ctx.Err()
}

func (c *campaign) nextSeed() (uint64, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	found := slices.ContainsFunc(c.report.Violations, func(v Violation) bool { return v.Kind == c.Until })
	if found || c.report.FaultsInjected >= c.Faults || c.MaxViolations > 0 && len(c.report.Violations) >= c.MaxViolations {
		return 0, false
	}
	c.report.Devices++
	return c.Seed + uint64(c.report.Devices-1), true
}

// sizesFor covers a single page, a file that is copied to be edited, one that
// is overlaid and, now and then, one of several blocks.
func sizesFor(seed uint64) []int {
	if seed%16 == 0 {
		return []int{20_000, 2*wire.BlockSize + 70_000}
	}
	return []int{700, 20_000, 330_000, 400_000}
}

// play ends an episode at its first violation, after which nothing is known about the device.
func (c *campaign) play(ctx context.Context, seed uint64) {
	start := starter(startVouch)
	if c.Rescanner {
		start = startRescanner
	}
	e, err := newEpisode(seed, start, c.sizesFor(seed))
	defer e.halt()
	if e.dawdles = seed%2 == 1; seed%8 == 2 {
		e.linger = tidyTime
	}
	for err == nil && e.rounds < roundsPerEpisode && len(e.violations) == 0 && ctx.Err() == nil {
		r, f := e.newRound(), c.faults[e.random.IntN(len(c.faults))]
		r.tell("%s", f.name)
		if err = f.inject(r); err == nil {
			r.finish()
		}
		c.count(f, r)
		if err == nil && len(e.violations) == 0 && r.check.soleCopyHarmed {
			err = e.boot() // A clean stop frees superseded saves, whose rot the next round would be blamed for.
		}
		if err == nil && len(e.violations) == 0 {
			err = e.trim(sizesFor(seed))
		}
	}
	if err != nil {
		e.breach(Unrepaired, "%v", err)
	}
	c.record(e.violations)
}

func (c *campaign) count(f fault, r *round) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.report.Rounds[f.name]++
	c.report.FaultsInjected += r.faults
	for _, times := range r.check.saves {
		c.report.Saves += times
	}
	if c.Progress != nil {
		c.Progress(c.report.FaultsInjected)
	}
}

func (c *campaign) record(violations []Violation) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.report.Violations = append(c.report.Violations, violations...)
	for _, v := range violations {
		switch v.Kind {
		case Poisoned:
			c.report.Poisoned++
		case Lost, Overwritten:
			c.report.Lost++
		case FalseAlarm:
			c.report.HealthyQuarantined++
		}
	}
}
