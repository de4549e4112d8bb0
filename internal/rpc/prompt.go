package rpc

import (
	"cmp"
	"sync/atomic"
	"time"
)

const (
	promptBytes = 64 << 10
	// quietTime without a write makes a connection quiet. A busy one's frames queue, and so share packets.
	quietTime = time.Millisecond
)

// hastyWriter writes what it can without waiting. The next Write reports any failure.
type hastyWriter interface{ WriteAtOnce(b []byte) int }

var lastNews atomic.Int64 // Since processStart.

// Lone counts news for so many peers, and reports whether to use SendPromptly: they are few, and the process has little else to tell.
func Lone(peers int) bool {
	const few, gap = 4, 5 * time.Millisecond
	now := time.Since(processStart)
	return now-time.Duration(lastNews.Swap(int64(now))) > gap && peers <= few
}

// SendPromptly is Send at the caller's expense, which is sooner.
func (c *Conn) SendPromptly(frame Frame) error { return c.send(frame, c.sendPromptly) }

// sendPromptly writes a small frame itself if the connection is quiet, since
// waking a writer takes longer than that. It never waits for the peer.
func (c *Conn) sendPromptly(p packet) {
	bytes := p.frame.Len()
	if _, can := c.socket.Conn.(hastyWriter); !can || bytes > promptBytes || crowded() || !c.out.takeIfQuiet(bytes) {
		c.enqueuePacket(p)
		return
	}
	c.socket.setHasty(true)
	err := c.writeBurst([]packet{p}, bytes)
	if holds := c.socket.setHasty(false); holds || err != nil || !c.out.giveBack(bytes) {
		go func() {
			if err := cmp.Or(err, c.socket.finishHaste()); err != nil {
				c.fail(err)
			}
			c.writeAfter(bytes)
		}()
	}
}

func (o *outbox) takeIfQuiet(bytes int) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.writing || time.Since(o.written) < quietTime {
		return false
	}
	o.writing, o.bytes = true, o.bytes+bytes
	return true
}

// giveBack ends a prompt write, unless there is work left for a writer.
func (o *outbox) giveBack(bytes int) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.packets != nil || o.drained != nil {
		return false
	}
	o.writing, o.bytes, o.written = false, o.bytes-bytes, time.Now()
	return true
}
