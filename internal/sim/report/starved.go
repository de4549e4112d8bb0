package report

import (
	"slices"
	"time"

	"vouch/internal/identity"
	"vouch/internal/sim/check"
	"vouch/internal/sim/workload"
)

// starvedShare is how much of a pulse its host must take from a machine for it to count as starved.
const starvedShare = 0.3

// Starvation sets some small saves beside the whole.
type Starvation struct {
	Devices int `json:"devices"` // That were starved at some time.
	// Untouched saves had no starved author or member.
	Untouched Latency `json:"untouched_saves_ms"`
	// AmongOthers is all saves of authors who were not starved, until the last such member had them.
	AmongOthers Latency `json:"among_the_others_ms"`
}

// starvedDevices goes by the plan and the machines' own counters, and not by anything that the client did or said.
func starvedDevices(plan *workload.Plan, pulses []Pulse, start check.Time, layout Layout) map[int32][]check.Span {
	byHost, byLoad := map[string][]check.Span{}, map[int][]check.Span{}
	for _, p := range pulses {
		if end := start.Add(time.Duration(p.Second) * time.Second); p.Stolen >= starvedShare {
			byHost[p.Host] = append(byHost[p.Host], check.Span{From: end.Add(-PulseInterval), To: end})
		}
	}
	for _, hit := range plan.Hits {
		if hit.Role == identity.Device {
			for _, load := range hit.Victims {
				byLoad[load] = append(byLoad[load], check.Span{From: start.Add(hit.From), To: start.Add(hit.To)})
			}
		}
	}
	starved := map[int32][]check.Span{}
	for device := range plan.Devices {
		if host, load := layout.ProcessOf(device); len(byHost[host])+len(byLoad[load]) > 0 {
			starved[int32(device)] = slices.Concat(byHost[host], byLoad[load])
		}
	}
	return starved
}

func starvationOf(devices int, timings []check.Timing) Starvation {
	var amongOthers []time.Duration
	for i := range timings {
		if t := &timings[i]; isSmall(t) && !t.FromStarved {
			amongOthers = append(amongOthers, t.ToLastUnstarved)
		}
	}
	untouched := toLast(timings, func(t *check.Timing) bool { return isSmall(t) && !t.FromStarved && !t.ToStarved })
	return Starvation{devices, untouched, Summarize(amongOthers)}
}
