package report

import (
	"cmp"
	"slices"
)

// Time is how a machine's cores spent it. Sending is part of Kernel, and a virtual machine's host takes what is Stolen.
type Time struct {
	Computing float64 `json:"computing"`
	Kernel    float64 `json:"in_the_kernel"`
	Stolen    float64 `json:"stolen"`
	Disk      float64 `json:"waiting_for_a_disk"`
	Idle      float64 `json:"idle"`
}

// medianTime takes each share's median by itself, so they need not add up to one.
func medianTime(machines []Strain) Time {
	median := func(share func(Time) float64) float64 {
		shares := make([]float64, len(machines))
		for i, m := range machines {
			shares[i] = share(m.Time)
		}
		slices.Sort(shares)
		return shares[len(shares)/2]
	}
	return Time{
		median(func(t Time) float64 { return t.Computing }), median(func(t Time) float64 { return t.Kernel }), median(func(t Time) float64 { return t.Stolen }),
		median(func(t Time) float64 { return t.Disk }), median(func(t Time) float64 { return t.Idle }),
	}
}

// addTimes needs the machines and their strains.
func (r *Report) addTimes() {
	for i := range r.Machines {
		kind := &r.Machines[i]
		alike := slices.DeleteFunc(slices.Clone(r.Strains), func(s Strain) bool { return s.Roles != kind.Roles })
		kind.Median = medianTime(alike)
		for _, s := range alike {
			kind.MostStolen = max(kind.MostStolen, s.Time.Stolen)
		}
	}
}

// Strain is how hard one machine worked during the run.
type Strain struct {
	Host  string  `json:"host"`
	Roles string  `json:"roles"`
	Cores int     `json:"cores"`
	Busy  float64 `json:"busy"`
	Time  Time    `json:"time"`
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
		s := Strain{Host: m.Host, Roles: m.Roles, Cores: m.Cores, Busy: m.Busy, Time: m.Time, MostBusy: m.Busy}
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
