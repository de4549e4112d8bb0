package wire

import (
	"cmp"
	"maps"
	"slices"
)

// MaxActivity is the most devices that an ActivityReply lists.
const MaxActivity = 1000

// Total returns how many revisions the device made.
func (a *Activity) Total() uint64 { return a.Created + a.Changed + a.Deleted }

// MergeActivity adds reports together and keeps the busiest devices. A limit
// of zero means MaxActivity. Nil reports are skipped.
func MergeActivity(limit uint32, reports ...*ActivityReply) *ActivityReply {
	merged, devices := &ActivityReply{}, map[string]*Activity{}
	for _, report := range reports {
		merged.Commits += report.GetCommits()
		for _, part := range report.GetDevices() {
			sum := devices[part.Device]
			if sum == nil {
				sum = &Activity{Device: part.Device}
				devices[part.Device] = sum
			}
			sum.Created += part.Created
			sum.Changed += part.Changed
			sum.Deleted += part.Deleted
			sum.LastTimeNs = max(sum.LastTimeNs, part.LastTimeNs)
		}
	}
	merged.Devices = slices.SortedFunc(maps.Values(devices), func(a, b *Activity) int {
		return cmp.Or(cmp.Compare(b.Total(), a.Total()), cmp.Compare(a.Device, b.Device))
	})
	merged.Devices = merged.Devices[:min(len(devices), int(cmp.Or(limit, MaxActivity)), MaxActivity)]
	return merged
}
