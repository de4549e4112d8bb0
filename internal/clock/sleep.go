package clock

import (
	"context"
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

// longestDoze bounds the harm of a change that nothing announces.
const longestDoze = 10 * time.Second

// Doze waits for news, for a poller that has found nothing to do. Each wake-up of an idle process costs Go about eight of its threads'.
func Doze(ctx context.Context, news <-chan struct{}) {
	select {
	case <-news:
	case <-time.After(longestDoze):
	case <-ctx.Done():
	}
}

// After is time.After for a wait that may be over already. It then starts no timer:
// on a simulated clock, two that are due at once on two threads crash the race detector.
func After(d time.Duration) <-chan time.Time {
	if d > 0 {
		return time.After(d)
	}
	due := make(chan time.Time, 1)
	due <- time.Now()
	return due
}

// AfterFunc is time.AfterFunc for a wait that may be over already. Its timer is never due at once, for the reason that After gives.
func AfterFunc(d time.Duration, f func()) *time.Timer {
	return time.AfterFunc(max(d, time.Nanosecond), f)
}
