package clock

import (
	"context"
	"time"
)

type pulseKey struct{}

// WithPulse has all calls of Tick beneath it keep in step, so that an idle program wakes once for them.
func WithPulse(ctx context.Context) context.Context {
	return context.WithValue(ctx, pulseKey{}, time.Now())
}

// Tick is Sleep until a whole number of periods have passed since WithPulse, or for one period without that.
func Tick(ctx context.Context, period time.Duration) bool {
	if began, ok := ctx.Value(pulseKey{}).(time.Time); ok {
		period -= time.Since(began) % period
	}
	return Sleep(ctx, period)
}
