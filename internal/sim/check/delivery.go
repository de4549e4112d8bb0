package check

import (
	"cmp"
	"slices"
	"time"
)

// Deadline is promise 4's limit, from a commit until a connected member learns of it.
const Deadline = 10 * time.Second

// checkDeliveries checks promise 4, and finds when each revision reached its last member.
func (q *inquiry) checkDeliveries() {
	byDevice := map[int32][]int32{}
	for i := range q.folder.Sightings {
		device := q.folder.Sightings[i].Device
		byDevice[device] = append(byDevice[device], int32(i))
	}
	for i := range q.entries {
		e := &q.entries[i]
		e.last, e.lastLearned, e.lastMember = e.committed, e.committed, e.Device
	}
	learned, readable := make([]Time, len(q.entries)), make([]Time, len(q.entries))
	for _, device := range q.folder.Members {
		for i := range learned {
			learned[i], readable[i] = Never, Never
		}
		q.replay(device, byDevice[device], learned, readable)
		q.checkMember(device, learned, readable)
	}
}

// replay checks the order of one device's sightings, and notes when it first
// learned each revision and could first read it.
func (q *inquiry) replay(device int32, sightings []int32, learned, readable []Time) {
	var life uint16
	var position, furthest, skipped, synced uint32
	restarted, showing := false, map[uint64]uint32{}
	for _, i := range sightings {
		s := &q.folder.Sightings[i]
		if s.Life != life {
			life, restarted = s.Life, true
			clear(showing)
		}
		if int(s.Seq) > len(q.entries) || s.Print != 0 && (s.Seq == 0 || s.Print != q.entries[s.Seq-1].Print) {
			q.fail(SavedMeansSaved, "device %d saw a revision %d that the log does not have", device, s.Seq)
			continue
		}
		if s.Step == Learned || s.Step == Delivered {
			// A restart may go back, to what the disk remembered, but never ahead.
			if s.Seq != position+1 && (!restarted || s.Seq > furthest+1) {
				q.fail(InOrder, "device %d got revision %d after %d", device, s.Seq, position)
			}
			position, restarted, learned[s.Seq-1] = s.Seq, false, min(learned[s.Seq-1], s.At)
		}
		if s.Step == Shown || s.Step == Delivered {
			e := &q.entries[s.Seq-1]
			if showing[e.File] > s.Seq {
				q.fail(InOrder, "device %d showed revision %d of %s after %d", device, s.Seq, e.Name, showing[e.File])
			}
			showing[e.File], readable[s.Seq-1] = s.Seq, min(readable[s.Seq-1], s.At)
		}
		if s.Step == Skipped {
			for position, restarted = s.Seq, false; skipped < s.Seq; skipped++ {
				learned[skipped] = min(learned[skipped], s.At)
			}
		}
		for ; s.Step == Synced && synced < s.Seq; synced++ {
			readable[synced] = min(readable[synced], s.At)
		}
		furthest = max(furthest, position)
	}
}

func (q *inquiry) checkMember(device int32, learned, readable []Time) {
	outages, excuses := q.outages[device], slices.Clone(q.Partitions)
	for _, outage := range outages {
		excuses = append(excuses, outage.Span)
	}
	slices.SortFunc(excuses, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	var late, missed int
	var worst time.Duration
	for i := range slices.Backward(q.entries) {
		e := &q.entries[i]
		if e.next != nil { // A device may skip content that is already superseded.
			readable[i] = min(readable[i], readable[e.next.Seq-1])
		}
		switch {
		case e.Device == Keeper:
			continue
		case learned[i] == Never || readable[i] == Never && e.Device != device:
			e.last = Never
			missed++
			continue
		}
		if delay := learned[i].Sub(excused(e.committed, excuses)); delay > Deadline+2*q.ClockError {
			late, worst = late+1, max(worst, delay)
		}
		if e.Device == device {
			continue
		}
		e.deliveries++
		if readable[i] >= e.last && !slices.ContainsFunc(outages, func(o Outage) bool { return o.overlaps(e.committed, readable[i]) }) {
			e.last, e.lastLearned, e.lastMember = readable[i], learned[i], device
		}
	}
	if missed > 0 {
		q.fail(InOrder, "device %d never got %d of the %d revisions", device, missed, len(q.entries))
	}
	if late > 0 {
		q.fail(InOrder, "device %d learned of %d revisions late, the worst %s after its commit", device, late, worst.Round(time.Millisecond))
	}
}

// excused returns when a revision's ten seconds start: at its commit, or at the
// end of an outage or partition that began before they were up.
func excused(committed Time, excuses []Span) Time {
	for _, span := range excuses {
		if span.From <= committed.Add(Deadline) {
			committed = max(committed, span.To)
		}
	}
	return committed
}
