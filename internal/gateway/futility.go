package gateway

import (
	"time"
)

// futility notices that holding commits back does not cure the devices' lag, as
// when they are frozen, or share their link with someone else's traffic.
type futility struct {
	trying time.Duration // For how long commits have been all but stopped, with the lag above its target.
}

// after reports whether to give up, at the end of an interval.
func (f *futility) after(lag time.Duration, shut bool) bool {
	const least, most = 6 * time.Second, 12 * time.Second
	if f.trying += steerInterval; !shut || lag <= commitPolicy.target {
		f.trying = 0
	}
	return f.trying > min(least+2*lag, most) // What was sent before has to drain first.
}
