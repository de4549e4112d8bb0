package check

import (
	"cmp"
	"slices"
)

// evidenceRecords compress to about 20 MB.
const evidenceRecords = 1_500_000

// Evidence is what explains one folder's broken promises, without the whole history.
type Evidence struct {
	Number     int
	Violations []string
	// These are left out once the evidence has grown too large.
	Folder  *Folder
	Outages []Outage

	onlyLate bool
}

func (f *Folder) records() int {
	n := len(f.Saves) + len(f.Sightings) + len(f.Reads) + len(f.Probes) + len(f.Log)
	for _, tree := range f.Trees {
		n += len(tree.Files)
	}
	return n
}

// evidence takes the result of each numbered folder. Lateness comes after all else, and small folders before large.
func (c *circumstances) evidence(numbers []int, results []*Result, budget int) (all []Evidence) {
	sizes := map[int]int{}
	for i, r := range results {
		if len(r.Broken) > 0 {
			onlyLate := len(r.Broken) == 1 && r.Undelivered == 0 && r.Late.News+r.Late.Small+r.Late.Large > 0
			all = append(all, Evidence{Number: numbers[i], Violations: r.Violations(), onlyLate: onlyLate})
			sizes[numbers[i]] = c.Folders[numbers[i]].records()
		}
	}
	rank := map[bool]int{true: 1}
	slices.SortStableFunc(all, func(a, b Evidence) int {
		return cmp.Or(rank[a.onlyLate]-rank[b.onlyLate], sizes[a.Number]-sizes[b.Number])
	})
	for i := range all {
		if e := &all[i]; sizes[e.Number] <= budget {
			e.Folder, budget = c.Folders[e.Number], budget-sizes[e.Number]
			for _, member := range e.Folder.Members {
				e.Outages = append(e.Outages, c.outages[member]...)
			}
		}
	}
	return all
}
