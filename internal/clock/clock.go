// Package clock is the seam for the date. Waiting uses package time directly,
// which testing/synctest controls; only the date can be wrong on one machine.
package clock

import "time"

// Clock tells the date. The real one is time.Now.
type Clock func() time.Time
