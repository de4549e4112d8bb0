package clock

import "time"

var start = time.Now()

// Steady returns the time since this process began, which setting the clock does not change.
func Steady() time.Duration { return time.Since(start) }
