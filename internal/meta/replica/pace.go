package replica

import (
	"time"

	"vouch/internal/meta/replica/consensus"
)

// A round of proposals costs each server a fsync, some packets and many wake-ups,
// however few commands it carries. So a busy host spaces its rounds out.
const (
	quietRate = 1000 // Entries logged in a second, below which nothing waits.
	busyRate  = 5000
	busyPause = 10 * time.Millisecond
	// fullRound commands are worth a round at once.
	fullRound = 128
)

// pacer holds proposals back between rounds. Only the loop uses it.
type pacer struct {
	logged int     // In this tick.
	rate   float64 // Smoothed over about half a second.
	timer  *time.Timer
	resume <-chan time.Time // Set during a pause.
}

func (p *pacer) tick() {
	p.rate += (float64(p.logged)/consensus.TickInterval.Seconds() - p.rate) / 4
	p.logged = 0
}

// pauseAfter is how long to wait after a round of so many commands.
func pauseAfter(commands int, rate float64) time.Duration {
	if commands >= fullRound {
		return 0
	}
	return time.Duration(float64(busyPause) * min(1, max(0, (rate-quietRate)/(busyRate-quietRate))))
}

// proposed starts a pause, if the host is busy enough for one.
func (p *pacer) proposed(commands int) {
	if pause := pauseAfter(commands, p.rate); pause > 0 {
		p.timer.Reset(pause)
		p.resume = p.timer.C
	}
}
