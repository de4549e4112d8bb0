package fleet

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/clock"
	"vouch/internal/sim/workload"
)

// sluggish takes 8 s to be in sync.
type sluggish struct{ simulated }

func (sluggish) Suffer(workload.EventKind)  {}
func (sluggish) Recover(workload.EventKind) {}

func (sluggish) Sync(ctx context.Context) error {
	clock.Sleep(ctx, 8*time.Second)
	return ctx.Err()
}

func TestAScatteredFaultEndsADevicesExcuseButNotItsRecovery(t *testing.T) {
	for flipAt, excused := range map[time.Duration]time.Duration{3 * time.Second: 2 * time.Second, 20 * time.Second: 8 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			l := &load{part: part{Kit: &Kit{Plan: &workload.Plan{}}}, devices: map[int]simulated{0: sluggish{}}}
			l.start = l.recorder.Now()
			l.harm(t.Context(), 0, timeline([]workload.Hit{
				{Event: workload.Event{Kind: workload.PowerCut}, To: time.Second},
				{Event: workload.Event{Kind: workload.BitFlip, Scattered: true}, From: flipAt, To: flipAt},
			}))
			outage := l.recorder.Take().Outages[0]
			require.Equal(t, excused, outage.Recovered.Sub(outage.To))
			require.Equal(t, 8*time.Second, outage.InSync.Sub(outage.To))
		})
	}
}
