package check

import (
	"context"
	"slices"
	"time"

	"vouch/internal/clock"
)

// statusInterval is how often a device's status is read.
const statusInterval = time.Second

// Confession is a time through which a device's status said that it was itself too slow for its folders.
type Confession struct {
	Span
	Device int32
}

// WatchStatus records when some devices confess, until ctx ends. Two readings in a row stand for the time between them.
func (r *Recorder) WatchStatus(ctx context.Context, confesses map[int]func() bool) {
	for last := map[int]Time{}; clock.Sleep(ctx, statusInterval); {
		var said []Confession
		for device, says := range confesses {
			if !says() {
				delete(last, device)
				continue
			}
			now := r.Now()
			if before, did := last[device]; did {
				said = append(said, Confession{Span{before, now}, int32(device)})
			}
			last[device] = now
		}
		if said != nil { // Once, since a starved process waits long for each lock.
			r.Record(func(h *History) { h.Confessions = append(h.Confessions, said...) })
		}
	}
}

func (s Span) meets(from, to Time) bool { return s.From <= to && from <= s.To }

func (c *circumstances) wasStarved(device int32, from, to Time) bool {
	return slices.ContainsFunc(c.Starved[device], func(s Span) bool { return s.meets(from, to) })
}

// ownedUp is promise 4's one excuse. The device's status must have given it from the deadline until the revision came,
// to within one reading. Its word is not enough: its machine must have been starved before the deadline.
func (c *circumstances) ownedUp(device int32, deadline, came Time) bool {
	if !c.wasStarved(device, deadline.Add(-Deadline), deadline) {
		return false
	}
	said := Time(0)
	for _, s := range c.confessions[device] { // In order.
		if s.From <= max(deadline, said) && s.To >= deadline.Add(-statusInterval) {
			said = max(said, s.To)
		}
	}
	return said >= came.Add(-statusInterval)
}
