package rpc

import (
	"bufio"
	"context"
	"sync"
)

// MaxBacklog is how many queued bytes make a connection refuse more.
const MaxBacklog = 16 << 20

// ErrBacklog means that the peer reads too slowly to take another frame now.
var ErrBacklog = &Error{Code: Overloaded, Message: "the peer is not keeping up"}

// outbox queues frames for a writer that runs only while there are some.
type outbox struct {
	mu      sync.Mutex
	frames  []Frame
	bytes   int // Queued or being written.
	writing bool
	drained chan struct{} // Closed when bytes falls; nil if nobody waits.
}

// Buffers are borrowed for one burst, so that an idle connection holds none.
var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 64<<10) }}

// Send queues a frame without blocking, or returns ErrBacklog.
func (c *Conn) Send(frame Frame) error {
	if c.ctx.Err() != nil {
		return context.Cause(c.ctx)
	}
	if c.Backlog() >= MaxBacklog {
		return ErrBacklog
	}
	c.enqueue(frame)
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

func (c *Conn) enqueue(frame Frame) {
	c.out.mu.Lock()
	defer c.out.mu.Unlock()
	c.out.frames = append(c.out.frames, frame)
	c.out.bytes += len(frame)
	if !c.out.writing {
		c.out.writing = true
		go c.write()
	}
}

// write sends everything queued, joining small frames into one TLS record.
func (c *Conn) write() {
	buffer := writeBuffers.Get().(*bufio.Writer)
	buffer.Reset(c.tls)
	for frames, written := c.out.next(0), 0; frames != nil; frames, written = c.out.next(written), 0 {
		for _, frame := range frames {
			_, _ = buffer.Write(frame) // Flush reports the error.
			written += len(frame)
		}
		if err := buffer.Flush(); err != nil {
			c.fail(err)
		}
	}
	buffer.Reset(nil)
	writeBuffers.Put(buffer)
}

// next accounts for what was written and takes what has been queued since.
func (o *outbox) next(written int) []Frame {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.bytes -= written
	if o.drained != nil {
		close(o.drained)
		o.drained = nil
	}
	frames := o.frames
	o.frames, o.writing = nil, frames != nil
	return frames
}
