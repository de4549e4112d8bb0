package wire

import (
	"cmp"
	"slices"
)

// MaxActivity is the most rows that an ActivityReply lists.
const MaxActivity = 1000

// Destroyed returns how many files the device changed or deleted.
func (a *Activity) Destroyed() uint64 { return a.Changed + a.Deleted }

// Began returns when the changes and deletions began in earnest.
func (a *Activity) Began() int64 { return cmp.Or(a.BeganNs, a.FirstChangeNs) }

// Add takes in the same device's activity at another time.
func (a *Activity) Add(b *Activity) {
	a.Created, a.Changed, a.Deleted = a.Created+b.Created, a.Changed+b.Changed, a.Deleted+b.Deleted
	a.Span(b)
}

// Span makes a's times cover b's.
func (a *Activity) Span(b *Activity) {
	earliest := func(x, y int64) int64 { return min(cmp.Or(x, y), cmp.Or(y, x)) }
	a.FirstTimeNs, a.LastTimeNs = earliest(a.FirstTimeNs, b.FirstTimeNs), max(a.LastTimeNs, b.LastTimeNs)
	a.BeganNs, a.FirstChangeNs = earliest(a.BeganNs, b.BeganNs), earliest(a.FirstChangeNs, b.FirstChangeNs)
}

// Busier orders activity by files destroyed, and then by files created.
func Busier(a, b *Activity) int {
	if order := cmp.Or(cmp.Compare(b.Destroyed(), a.Destroyed()), cmp.Compare(b.Created, a.Created)); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(a.Device, b.Device), cmp.Compare(a.Folder, b.Folder))
}

// MergeActivity joins the reports of different shards and keeps the busiest. A limit
// of zero means MaxActivity. Nil reports are skipped.
func MergeActivity(limit uint32, reports ...*ActivityReply) *ActivityReply {
	merged := &ActivityReply{}
	for _, report := range reports {
		merged.Commits += report.GetCommits()
		merged.SinceNs = max(merged.SinceNs, report.GetSinceNs())
		merged.Devices = append(merged.Devices, report.GetDevices()...)
	}
	slices.SortFunc(merged.Devices, Busier)
	// Two servers may both answer for a shard whose leader is changing.
	type pair struct {
		device string
		folder uint64
	}
	seen := map[pair]bool{}
	merged.Devices = slices.DeleteFunc(merged.Devices, func(a *Activity) bool {
		twice := a.Folder != 0 && seen[pair{a.Device, a.Folder}]
		seen[pair{a.Device, a.Folder}] = true
		return twice
	})
	merged.Devices = merged.Devices[:min(len(merged.Devices), int(cmp.Or(limit, MaxActivity)), MaxActivity)]
	return merged
}
