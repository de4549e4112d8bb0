package bench

import (
	"time"

	"golang.org/x/sys/unix"
)

// pause is finer than time.Sleep, which rounds up to a millisecond in an idle process.
func pause(d time.Duration) {
	if d >= time.Millisecond {
		time.Sleep(d)
		return
	}
	duration := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&duration, nil) // Waking early only means looking sooner.
}
