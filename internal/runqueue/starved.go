// Package runqueue tells whether this program has to wait for processors.
package runqueue

import (
	"sync"
	"time"
)

const (
	// Each nap ends in a wait for a processor, whether this program, its neighbours or its machine's host has them.
	naps, nap = 40, time.Millisecond
	// starvedAfter is three times what they take on a machine with time to spare.
	starvedAfter = 3 * naps * nap
	believedFor  = time.Second
)

var verdict struct {
	sync.Mutex
	starved bool
	at      time.Time
}

// Starved reports whether this program is short of processor time. Finding out takes it up to about an eighth of a second.
func Starved() bool {
	verdict.Lock()
	defer verdict.Unlock()
	if time.Since(verdict.at).Abs() > believedFor {
		began := time.Now()
		for i := 0; i < naps && time.Since(began) <= starvedAfter; i++ {
			time.Sleep(nap)
		}
		verdict.starved, verdict.at = time.Since(began) > starvedAfter, time.Now()
	}
	return verdict.starved
}
