package check

import (
	"slices"
	"syscall"

	"vouch/internal/sim/workload"
)

// Failure is the error that an application got from a save.
type Failure struct {
	At     Time
	Name   string // The file that it began with.
	Error  string
	Absent bool // There was no such file.
}

// checkFailure allows a save to fail only on a device that is harmed or cannot fetch, or because its file was taken away, or its name taken.
func (q *inquiry) checkFailure(save *Save) {
	f := save.Failure
	switch {
	case f == nil:
	case slices.ContainsFunc(q.outages[save.Device], func(o Outage) bool { return o.overlaps(save.Started, f.At) }):
	case f.Absent && q.takenAway(f):
	case f.Error == syscall.EEXIST.Error() && q.nameArrived(save):
	case !f.Absent && q.kept[Kept{save.Device, q.lastSaved(save), true}]: // The only copy of what it read had rotted.
	case !f.Absent && slices.ContainsFunc(q.Partitions, func(s Span) bool { return s.From <= f.At && save.Started <= s.To }):
	default:
		q.fail(RealWork, "device %d's %s of %s failed for no cause: %s", save.Device, save.Kind, f.Name, f.Error)
	}
}

// takenAway reports whether some application had begun to delete or rename a file by the time that it was missed.
func (q *inquiry) takenAway(f *Failure) bool {
	return slices.ContainsFunc(q.folder.Saves, func(s Save) bool {
		removes := s.Kind == workload.Delete && s.Name == f.Name || s.Kind == workload.Rename && s.From == f.Name
		return removes && s.Failure != f && s.Started <= f.At.Add(2*q.ClockError)
	})
}

// lastSaved returns what a failed save's device had last saved in its file.
func (q *inquiry) lastSaved(failed *Save) Digest {
	for _, s := range slices.Backward(q.folder.Saves) {
		if s.Device == failed.Device && s.Name == failed.Failure.Name && s.Kind.Writes() && s.Finished != 0 && s.Started <= failed.Failure.At {
			return s.Content
		}
	}
	return 0
}
