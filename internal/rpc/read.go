package rpc

import (
	"context"
	"io"
	"time"
)

const (
	silentTicks  = 3
	farewellTime = 200 * time.Millisecond
	// A sender's ping waits behind its own long frame, so the reader of that
	// frame shows signs of life unasked.
	pongWhileReading = 200 * time.Millisecond
)

var (
	pingFrame = newFrame(header{kind: kindPing})
	pongFrame = newFrame(header{kind: kindPong})
)

// read serves frames until the connection ends.
func (c *Conn) read() {
	var raw [headerSize]byte
	for {
		if _, err := io.ReadFull(c.tls, raw[:]); err != nil {
			c.fail(err)
			return
		}
		c.heard.Store(true)
		h, err := parseHeader(&raw)
		if err == nil {
			err = c.receive(h)
		}
		if err != nil {
			c.Refuse(err)
			<-c.ctx.Done()
			return
		}
	}
}

func (c *Conn) receive(h header) error {
	switch h.kind {
	case kindRequest:
		return c.receiveRequest(h)
	case kindPush:
		return c.receivePush(h)
	}
	payload, err := c.readPayload(h)
	switch {
	case err != nil:
	case h.kind == kindReply:
		c.settle(h.call, result{payload: payload})
	case h.kind == kindError && h.call == 0:
		c.fail(parseError(payload))
	case h.kind == kindError:
		c.settle(h.call, result{err: parseError(payload)})
	case h.kind == kindCancel:
		c.stopServing(h.call)
	case h.kind == kindPing && c.Backlog() == 0: // Anything queued is as good as a pong.
		c.enqueue(pongFrame)
	}
	return err
}

func (c *Conn) receivePush(h header) error {
	handler, err := c.mux.find(h, c.peer)
	if err != nil {
		return err
	}
	payload, err := c.readPayload(h)
	if err == nil {
		_, err = handler.serve(c.ctx, c, payload)
	}
	return err
}

func (c *Conn) receiveRequest(h header) error {
	handler, refusal := c.mux.find(h, c.peer)
	done := func() {}
	if refusal == nil && c.mux.Admit != nil {
		done, refusal = c.mux.Admit(c, handler.Method, int(h.length))
	}
	if refusal != nil {
		if _, err := io.CopyN(io.Discard, c.tls, int64(h.length)); err != nil {
			return err
		}
		return c.SendWait(c.ctx, errorFrame(h.call, refusal))
	}
	payload, err := c.readPayload(h)
	if err != nil {
		done()
		return err
	}
	ctx := c.startServing(h.call)
	go func() {
		defer done()
		defer c.stopServing(h.call)
		reply, err := handler.serve(ctx, c, payload)
		var frame Frame
		if err == nil {
			frame, err = encode(header{kind: kindReply, call: h.call}, reply)
		}
		if err != nil {
			frame = errorFrame(h.call, err)
		}
		_ = c.SendWait(ctx, frame) // Fails only once nobody waits for the reply.
	}()
	return nil
}

func (c *Conn) readPayload(h header) ([]byte, error) {
	payload := make([]byte, h.length)
	lastPong := time.Now()
	for filled := 0; filled < len(payload); {
		n, err := c.tls.Read(payload[filled:])
		if filled += n; err != nil && filled < len(payload) {
			return nil, err
		}
		c.heard.Store(true)
		if filled < len(payload) && time.Since(lastPong) > pongWhileReading {
			lastPong = time.Now()
			c.enqueue(pongFrame)
		}
	}
	return payload, nil
}

func (c *Conn) startServing(call uint32) context.Context {
	ctx, cancel := context.WithCancel(c.ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.serving == nil {
		c.serving = map[uint32]context.CancelFunc{}
	}
	c.serving[call] = cancel
	return ctx
}

func (c *Conn) stopServing(call uint32) {
	c.mu.Lock()
	cancel := c.serving[call]
	delete(c.serving, call)
	c.mu.Unlock()
	if cancel != nil {
		cancel()
	}
}
