package report

import (
	"cmp"
	"slices"
)

// Strain is how hard one machine worked during the run.
type Strain struct {
	Host  string  `json:"host"`
	Roles string  `json:"roles"`
	Cores int     `json:"cores"`
	Busy  float64 `json:"busy"`
	// These are from its worst pulses.
	MostBusy    float64 `json:"most_busy"`
	LeastMemory uint64  `json:"least_free_memory_bytes"`
	LeastDisk   uint64  `json:"least_free_disk_bytes"`
}

// strains lists the busiest machine first.
func strains(records []*Record) (all []Strain) {
	for _, record := range records {
		m := record.Machine
		if m == nil || m.Cores == 0 {
			continue
		}
		s := Strain{Host: m.Host, Roles: m.Roles, Cores: m.Cores, Busy: m.Busy, MostBusy: m.Busy}
		for _, p := range record.Pulses {
			s.MostBusy = max(s.MostBusy, p.Busy)
			s.LeastMemory, s.LeastDisk = least(s.LeastMemory, p.FreeMemory), least(s.LeastDisk, p.FreeDisk)
		}
		all = append(all, s)
	}
	slices.SortStableFunc(all, func(a, b Strain) int { return cmp.Compare(b.Busy, a.Busy) })
	return all
}

// least passes over a zero, which is unknown.
func least(a, b uint64) uint64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }
