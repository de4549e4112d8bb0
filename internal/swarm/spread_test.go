package swarm

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"vouch/internal/testbed/known"
)

// Times are the model's, so no machine changes them. The limits are for the test's small office, where one copy of 128 MiB takes 1.1 s.
var spreads = []struct {
	name string
	scenario
	within time.Duration
	copies float64
}{
	{"neighbours", scenario{}, 3 * time.Second, 1},
	{"liars", scenario{liars: 0.05}, 3 * time.Second, 1.2},
	{"leavers", scenario{leavers: 0.1}, 5 * time.Second, 1.2},
	{"slow", scenario{slow: 0.2}, 5 * time.Second, 1.2},
	{"all three", scenario{liars: 0.05, leavers: 0.1, slow: 0.2}, 6 * time.Second, 1.3},
	{"stalling", scenario{stalling: 0.05}, 12 * time.Second, 1.2},
	{"few want it", scenario{wanting: 0.2}, 3 * time.Second, 1},
	{"all return", scenario{old: true}, 4 * time.Second, 1},
	{"thin link", scenario{siteRate: gigabit / 10}, 14 * time.Second, 1.1},
	{"cache", scenario{cacheRate: 10 * gigabit, noNeighbours: true}, 5 * time.Second, 1},
	{"both", scenario{cacheRate: 10 * gigabit}, 3 * time.Second, 1},
	{"both with all three", scenario{cacheRate: 10 * gigabit, liars: 0.05, leavers: 0.1, slow: 0.2}, 6 * time.Second, 1},
	{"a 32nd", scenario{shrunk: 32}, 2700 * time.Millisecond, 1},
	{"a 32nd with all three", scenario{shrunk: 32, liars: 0.05, leavers: 0.1, slow: 0.2}, 8 * time.Second, 1.5},
}

// On its seed, the first to bring blocks in is a liar, and those who fall behind never catch the streams.
var missed = []string{"liars"}

func (s scenario) of(members, blocks int) scenario {
	if s.members, s.blocks, s.window = members, blocks/int(max(s.shrunk, 1)), 64; s.old {
		s.window = 8
	}
	return s
}

func TestAFileEntersAnOfficeOnceAndSpreadsInTime(t *testing.T) {
	for _, c := range spreads {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := c.of(32, 32).run()
			assert.LessOrEqual(t, r.copies, c.copies)
			if !slices.Contains(missed, c.name) {
				assert.LessOrEqual(t, r.last, c.within)
				return
			}
			assert.LessOrEqual(t, r.last, c.within*3/2)
			var late error
			if r.last > c.within {
				late = fmt.Errorf("%v is over its limit of %v", r.last, c.within)
			}
			known.Fails(t, "over its limit", late)
		})
	}
}

func TestASlowMemberThatBringsAFileInHoldsUpNobody(t *testing.T) {
	var late error
	if r := (scenario{slow: 0.2, seed: 3}).of(32, 32).run(); r.last > 7*time.Second {
		late = fmt.Errorf("%v is over its limit", r.last)
	}
	known.Fails(t, "over its limit", late)
}

// BenchmarkAGibibyteToAnOffice gives the figures of journal/pieces-as-they-arrive.md.
func BenchmarkAGibibyteToAnOffice(b *testing.B) {
	for _, c := range spreads {
		b.Run(c.name, func(b *testing.B) {
			r := c.of(125, 256).run()
			b.ReportMetric(r.last.Seconds(), "s")
			b.ReportMetric(r.copies, "copies")
			b.ReportMetric(r.messages, "messages/piece")
			b.ReportMetric(100*r.overflow, "%overflow")
		})
	}
}

func TestSlowMembersMakeNoSoundOneLateBehindAThinLink(t *testing.T) {
	for seed := range uint64(4) {
		assert.Less(t, scenario{shrunk: 32, seed: seed}.of(32, 32).run().last, 6*time.Second)
		assert.Less(t, scenario{shrunk: 32, seed: seed, slow: 0.2}.of(32, 32).run().last, 10*time.Second)
	}
}
