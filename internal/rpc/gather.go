package rpc

import (
	"runtime"
	"sync/atomic"
	"time"
)

const (
	// A process is crowded for a while once a writer has waited this long for its turn.
	crowdedWait = time.Millisecond
	crowdedFor  = 20 * time.Millisecond
)

var (
	processStart = time.Now()
	crowdedUntil atomic.Int64 // Since processStart.
)

// letOthersSend has a writer go behind the work that is ready to run, so that the frames
// from all of it share a packet. The busier a process, the fewer packets it sends; an idle one waits for nothing.
func letOthersSend() {
	before := time.Since(processStart)
	runtime.Gosched()
	if now := time.Since(processStart); now-before > crowdedWait {
		crowdedUntil.Store(int64(now + crowdedFor))
	}
}

func crowded() bool { return int64(time.Since(processStart)) < crowdedUntil.Load() }

// SendWithin is Send for a frame that may wait so long for others to share its packet.
// Those that are sent meanwhile wait with it.
func (c *Conn) SendWithin(frame Frame, wait time.Duration) error {
	if wait <= 0 {
		return c.Send(frame)
	}
	return c.send(frame, func(p packet) {
		if c.out.add(p) {
			time.AfterFunc(wait, func() { c.writeAfter(0) })
		}
	})
}
