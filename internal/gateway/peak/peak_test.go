package peak

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAMinuteOfHeavyWorkCountsAndOnlyUntilTheDayAfter(t *testing.T) {
	var m Meter
	now, busy := time.Unix(1e9, 0), 0.0
	run := func(lasts time.Duration, heavy bool, cores float64, connections int64) {
		for end := now.Add(lasts); now.Before(end); now, busy = now.Add(time.Second), busy+cores {
			m.note(now, heavy, connections, func() float64 { return busy })
		}
	}
	run(time.Hour, false, 4, 10)
	run(50*time.Second, true, 4, 10)
	run(time.Second, false, 4, 10)
	require.Zero(t, m.Read(0).BusyCores)
	run(2*time.Minute, true, 2, 70)
	run(day, false, 0, 10)
	require.Equal(t, []float64{2, 70}, []float64{m.Read(0).BusyCores, float64(m.Read(0).Connections)})
	run(day, false, 0, 10)
	require.Equal(t, []float64{0, 10}, []float64{m.Read(0).BusyCores, float64(m.Read(0).Connections)})
}
