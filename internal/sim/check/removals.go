package check

import "time"

// RemovalDeadline is how long a removal may take to reach every source.
const RemovalDeadline = 5 * time.Second

// Removal is an administrator's order that took a device out of a folder.
type Removal struct {
	Device      int32
	Asked, Done Time
}

// Fetch is a block that a device was given. Only those that are being removed record them.
type Fetch struct {
	Device int32
	Asked  Time
}

// checkRemovals flags what a source must have sent after the deadline: a block that was asked for later, or
// anything of a save that began later. When it arrived proves nothing, since a slow link may hold it for long.
func (q *inquiry) checkRemovals() {
	if len(q.removals) == 0 {
		return
	}
	tooLate := func(device int32, sent Time) (after time.Duration, late bool) {
		removal, removed := q.removals[device]
		after = sent.Sub(removal.Done)
		return after.Round(time.Millisecond), removed && after > RemovalDeadline+2*q.ClockError
	}
	for _, fetch := range q.folder.Fetches {
		if after, late := tooLate(fetch.Device, fetch.Asked); late {
			q.fail(MembersOnly, "device %d was given a block that it asked for %s after its removal", fetch.Device, after)
		}
	}
	for _, s := range q.folder.Sightings {
		if s.Seq == 0 || int(s.Seq) > len(q.entries) || q.entries[s.Seq-1].save == nil {
			continue
		}
		e := &q.entries[s.Seq-1]
		if after, late := tooLate(s.Device, e.save.Started); late {
			q.fail(MembersOnly, "device %d got revision %d of %s, which was saved %s after its removal", s.Device, e.Seq, e.Name, after)
		}
	}
}
