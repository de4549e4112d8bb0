package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/check"
	"vouch/internal/sim/workload"
)

func TestScatteredFaultsTakeNoSaveOutOfTheCalmOnes(t *testing.T) {
	var timings []check.Timing
	for second := range time.Duration(60) {
		timings = append(timings, check.Timing{Due: check.Time(second * time.Second)})
	}
	hits := []workload.Hit{{Event: workload.Event{Scattered: true}, To: time.Minute}, {From: 20 * time.Second, To: 25 * time.Second}}
	require.Equal(t, 60-1-5-10, outsideEvents(timings, hits, 0).Count)
}

func TestARepairThatNeverEndedIsInfinite(t *testing.T) {
	var r Report
	r.addTallies([]*Record{
		{Faults: 2, Tally: Tally{Flips: 2, Repairs: []Repair{{Found: 1e6, Ended: 4e6}}}},
		{Faults: 1, Tally: Tally{Flips: 1, Repairs: []Repair{{Found: 1e6, Ended: check.Never}}}},
		{Faults: 9, Machine: &Machine{}},
	}, 0)
	require.Len(t, r.Warnings, 1)
	require.Equal(t, Damage{3, Latency{2, 3, Infinite, Infinite}}, r.Damage)
	require.Equal(t, 3, r.DeviceFaults)
}
