package finished

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/clock"
	"vouch/internal/device/rules/habits"
	"vouch/internal/device/rules/timings"
)

// What a deletion meant may show only in what its program does next.

// maxCopiers are kept, and any more whose last deletion is still to be judged.
const maxCopiers = 16

// Copiers follows the latest programs that have deleted a file, named by a K, only in order to make another in its place.
type Copiers[K comparable] struct {
	// Run tells this run of the client from others, whose copiers were cut off with them.
	Run    uint64
	latest *simplelru.LRU[ID, *copier[K]]
}

type copier[K comparable] struct {
	Watch
	owes *K // Its last deletion, until it opens a file for writing.
}

func (c *copier[K]) mayYetTell() bool {
	status := c.Status()
	return c.owes != nil && (status.State == Running || status.WasCutShort())
}

// NewCopiers follows none yet.
func NewCopiers[K comparable]() Copiers[K] {
	latest, _ := simplelru.NewLRU(math.MaxInt, func(_ ID, c *copier[K]) { c.Close() }) // It only fails for a bad size.
	return Copiers[K]{rand.Uint64(), latest}
}

// Deleted takes over a watch. One that began too late knows less than an earlier one.
func (s Copiers[K]) Deleted(id ID, watch Watch, file K) {
	if watch.Status().State == Unknown {
		watch.Close()
		return
	}
	if s.latest.Remove(id); s.latest.Len() >= maxCopiers {
		for _, other := range s.latest.Keys()[:s.latest.Len()+1-maxCopiers] {
			if c, _ := s.latest.Peek(other); !c.mayYetTell() {
				s.latest.Remove(other)
			}
		}
	}
	s.latest.Add(id, &copier[K]{watch, &file})
}

// MovedOn is as for a Use.
func (s Copiers[K]) MovedOn(id ID) {
	if c, known := s.latest.Peek(id); known {
		c.owes = nil
	}
}

// Judge says whether a deletion was meant to last. It is Undecided while the copier has done nothing since.
func (s Copiers[K]) Judge(id ID, file K) Outcome {
	c, known := s.latest.Peek(id)
	if !known {
		return Finished
	}
	switch status := c.Status(); {
	case habits.ChecksOut(status.Command.Verb) && (c.owes == nil || *c.owes != file): // It has gone on, and may have committed that.
	case status.WasCutShort():
		if c.owes != nil && *c.owes == file {
			c.owes = nil
		}
		return Cut
	case status.State == Running && c.owes != nil && *c.owes == file:
		return Undecided
	}
	return Finished
}

// End closes the watches, and keeps what they last said.
func (s Copiers[K]) End() {
	for _, c := range s.latest.Values() {
		last := Steady(c.Status())
		c.Close()
		c.Watch = last
	}
}

// WasCleaningUp waits to learn whether a program has deleted its own output because it is failing. It closes the watch.
func WasCleaningUp(ctx context.Context, watch Watch) bool {
	defer watch.Close()
	began, first := time.Now(), watch.Status()
	for status := first; ; status = watch.Status() {
		waited := time.Since(began)
		mayBeEnding := status.State == Running && (waited < timings.Grace || status.Busy && status.CPU-first.CPU < timings.WindDown)
		if !mayBeEnding && !status.Provisional || waited >= timings.Fate || !clock.Sleep(ctx, timings.ShortStep) {
			return status.WasCutShort()
		}
	}
}
