package clock

import (
	"context"
	"math/rand/v2"
	"time"
)

// Sleep waits for d, and reports false if ctx ends first.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 { // Under the race detector, many timers that are already due can crash a simulated clock.
		return ctx.Err() == nil
	}
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}

// phase keeps processes out of step with each other.
var phase = rand.N(time.Hour)

// SleepInStep is Sleep for at most period. All who give the same one wake together, so that what they send shares packets.
func SleepInStep(ctx context.Context, period time.Duration) bool {
	return Sleep(ctx, period-(time.Duration(time.Now().UnixNano())+phase)%period)
}
