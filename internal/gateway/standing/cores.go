package standing

import (
	"syscall"
	"time"
)

// Cores measures the processor time that this process gets. Of two late gateways, the starved one gets less, and the busy one more.
type Cores struct {
	used time.Duration
	at   time.Time
}

// NewCores begins now.
func NewCores() *Cores {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on a bad argument.
	return &Cores{time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), time.Now()}
}

// Take returns the mean since the last call.
func (c *Cores) Take() float64 {
	before := *c
	*c = *NewCores()
	return float64(c.used-before.used) / float64(max(c.at.Sub(before.at), time.Millisecond))
}
