package rpc

import (
	"bufio"
	"cmp"
	"context"
	"sync"
	"time"
)

// MaxBacklog is how many queued bytes make a connection refuse more.
const MaxBacklog = 16 << 20

// ErrBacklog means that the peer reads too slowly to take another frame now.
var ErrBacklog = &Error{Code: Overloaded, Message: "the peer is not keeping up"}

// outbox queues frames for a writer that runs only while there are some.
type outbox struct {
	mu      sync.Mutex
	packets []packet
	bytes   int // Queued or being written.
	writing bool
	written time.Time     // When the last burst ended.
	drained chan struct{} // Closed when bytes falls; nil if nobody waits.
	pace    pace          // Only the writer uses it.
}

var recordWriters = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, recordBytes) }}

// Send queues a frame without blocking, or returns ErrBacklog.
func (c *Conn) Send(frame Frame) error { return c.send(frame, c.enqueuePacket) }

func (c *Conn) send(frame Frame, put func(packet)) error {
	if c.ctx.Err() != nil {
		return context.Cause(c.ctx)
	}
	if c.Backlog() >= MaxBacklog {
		return ErrBacklog
	}
	put(packet{frame: frame})
	return nil
}

// SendWait queues a frame, first waiting for room if there is none.
func (c *Conn) SendWait(ctx context.Context, frame Frame) error {
	if err := c.WaitForBacklog(ctx, MaxBacklog); err != nil {
		return err
	}
	c.enqueue(frame)
	return nil
}

// sendMessage encodes only once there is room, so that waiting senders hold no copies.
func (c *Conn) sendMessage(ctx context.Context, h header, m message) error {
	if err := c.WaitForBacklog(ctx, MaxBacklog); err != nil {
		return err
	}
	p, err := pack(h, m)
	if err == nil {
		c.sendPromptly(p)
	}
	return err
}

// Backlog returns how many bytes are not yet handed to the kernel.
func (c *Conn) Backlog() int {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	return c.out.bytes
}

// WaitForBacklog returns once Backlog is at most limit.
func (c *Conn) WaitForBacklog(ctx context.Context, limit int) error {
	for {
		c.out.mu.Lock()
		if c.out.bytes <= limit {
			c.out.mu.Unlock()
			return context.Cause(c.ctx)
		}
		if c.out.drained == nil {
			c.out.drained = make(chan struct{})
		}
		drained := c.out.drained
		c.out.mu.Unlock()
		select {
		case <-drained:
		case <-ctx.Done():
			return ctx.Err()
		case <-c.ctx.Done():
			return context.Cause(c.ctx)
		}
	}
}

func (c *Conn) enqueue(frame Frame) { c.enqueuePacket(packet{frame: frame}) }

func (c *Conn) enqueuePacket(p packet) {
	if c.out.add(p) {
		go c.write()
	}
}

// add reports whether the caller must start the writer.
func (o *outbox) add(p packet) (idle bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.packets = append(o.packets, p)
	o.bytes += p.frame.Len()
	idle, o.writing = !o.writing, true
	return idle
}

func (c *Conn) write() {
	letOthersSend()
	c.writeAfter(0)
}

func (c *Conn) writeAfter(written int) {
	for packets, bytes := c.out.next(written); packets != nil; packets, bytes = c.out.next(bytes) {
		if err := c.writeBurst(packets, bytes); err != nil {
			c.fail(err)
		}
	}
}

// writeBurst joins small frames into one TLS record, and records into one system call.
func (c *Conn) writeBurst(packets []packet, bytes int) (err error) {
	if bytes > recordBytes {
		c.socket.cork()
		defer func() { err = cmp.Or(err, c.socket.uncork()) }()
	}
	if only := packets[0]; len(packets) == 1 && len(only.frame) == 1 && bytes < longBytes {
		defer giveBack(only.borrowed)
		_, err = c.tls.Write(only.frame[0])
		return err
	}
	records := recordWriters.Get().(*bufio.Writer)
	defer recordWriters.Put(records)
	defer records.Reset(nil)
	records.Reset(c.tls)
	for _, p := range packets {
		for _, part := range p.frame {
			if len(part) < longBytes {
				_, _ = records.Write(part) // Flush reports the error.
			} else if err := cmp.Or(records.Flush(), c.writeLong(part)); err != nil {
				return err
			}
		}
		giveBack(p.borrowed)
	}
	return records.Flush()
}

// next accounts for what was written and takes what has been queued since.
func (o *outbox) next(written int) (packets []packet, bytes int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.bytes -= written
	if o.drained != nil {
		close(o.drained)
		o.drained = nil
	}
	if packets = o.packets; packets == nil {
		o.written = time.Now()
	}
	o.packets, o.writing = nil, packets != nil
	return packets, o.bytes
}
