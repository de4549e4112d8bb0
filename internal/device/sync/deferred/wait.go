package deferred

import (
	"context"
	"time"

	"vouch/internal/clock"
	"vouch/internal/device/rules/report"
)

// stopPatience is what a wait that cannot succeed gives to the work that can still move.
const stopPatience = 2 * time.Second

// UnlessStopped runs a wait, which reports whether it has passed over any work that waits for a person. If finished saves cannot leave until one acts, it returns those.
func (c Commands) UnlessStopped(ctx context.Context, wait func(context.Context) (passedOver bool, _ error)) ([]report.Problem, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var refused []report.Problem
	watched := make(chan struct{})
	go func() {
		defer close(watched)
		// A gateway may hear of a thaw or a new quota a moment after the command, so only the answer to a later question counts.
		if clock.Sleep(ctx, stopPatience/2) {
			c.RetryDeferred()
		}
		for len(refused) == 0 && clock.Sleep(ctx, stopPatience/2) {
			refused = c.Stopped(true)
		}
		cancel()
	}()
	for {
		passedOver, err := wait(ctx)
		if ctx.Err() != nil {
			if <-watched; len(refused) > 0 {
				return refused, nil
			}
		}
		if left := c.Stopped(false); len(left) > 0 {
			return left, nil
		} else if err != nil || !passedOver { // The person may act before the saves are listed.
			return nil, err
		}
	}
}
