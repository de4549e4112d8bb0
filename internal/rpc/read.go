package rpc

import (
	"context"
	"io"
	"time"

	"vouch/internal/spare"
	"vouch/internal/stack"
)

const (
	farewellTime = 200 * time.Millisecond
	// A sender's ping waits behind its own long frame, so the reader of that
	// frame shows signs of life unasked.
	pongWhileReading = 200 * time.Millisecond
)

// read serves frames until the connection ends.
func (c *Conn) read() {
	var raw [headerSize]byte
	for {
		if _, err := io.ReadFull(c.tls, raw[:]); err != nil {
			c.fail(err)
			return
		}
		h, err := parseHeader(&raw)
		// A beat does not show that the peer can hear, which matters once a call waits.
		if h.kind != kindBeat || !c.calling() {
			c.alive.heard()
		}
		if h.kind == kindBeat {
			c.alive.heardBeat(time.Duration(h.call) * time.Millisecond)
		} else {
			c.alive.rouse() // The next tick sees whether frames are slow to arrive.
		}
		if err == nil {
			err = c.receive(h)
		}
		if err != nil {
			c.Refuse(err)
			<-c.ctx.Done()
			return
		}
		c.socket.midFrame.Store(false)
	}
}

func (c *Conn) receive(h header) error {
	switch h.kind {
	case kindRequest:
		return c.receiveRequest(h)
	case kindPush:
		return c.receivePush(h)
	case kindReply, kindError:
		if farewell := h.call == 0 && h.length <= recordBytes; !farewell && !c.awaits(h.call) {
			return c.skipPayload(h)
		}
	}
	payload, err := c.readPayload(h)
	switch {
	case err != nil:
	case h.kind == kindReply:
		c.settle(h.call, result{payload: payload})
	case h.kind == kindError && h.call == 0:
		c.hearFarewell(parseError(payload))
	case h.kind == kindError:
		c.settle(h.call, result{err: explainNotServed(parseError(payload), c.peer)})
	case h.kind == kindPong:
		c.alive.doubted.Store(false)
	case h.kind == kindBeat:
		if listener, ok := c.Session.Load().(Listener); ok {
			listener.HearBeat(h.method)
		}
	case h.kind == kindCancel:
		c.stopServing(h.call)
	case h.kind == kindPing && c.Backlog() == 0: // Anything queued is as good as a pong.
		c.sendPromptly(packet{frame: pongFrame}) // Not behind other connections' content.
	}
	return err
}

func (c *Conn) receivePush(h header) error {
	handler, done, err := c.mux.admit(c, h)
	if err != nil {
		return err
	}
	defer done()
	if handler.lend != nil {
		return handler.lend(c, int(h.length))
	}
	payload, err := c.readPayload(h)
	if err == nil {
		_, err = handler.serve(c.ctx, c, payload)
	}
	return err
}

func (c *Conn) receiveRequest(h header) error {
	handler, done, refusal := c.mux.admit(c, h)
	if refusal != nil {
		if err := c.skipPayload(h); err != nil {
			return err
		}
		return c.SendWait(c.ctx, errorFrame(h.call, refusal))
	}
	var request []byte
	var borrowed *[]byte
	if handler.borrowed {
		borrowed = spare.Borrow(int(h.length))
		request = *borrowed
	} else {
		request = make([]byte, h.length)
	}
	if err := c.readInto(request, len(request)); err != nil {
		done()
		return err
	}
	if handler.start != nil {
		return c.serveLater(handler, h.call, request, func() { spare.GiveBack(borrowed); done() })
	}
	ctx := context.WithValue(c.startServing(h.call), requestBytesKey{}, len(request))
	go func() {
		stack.Reserve()
		defer done()
		defer c.stopServing(h.call)
		reply, err := handler.serve(ctx, c, request)
		spare.GiveBack(borrowed)
		if err == nil {
			err = c.sendMessage(ctx, header{kind: kindReply, call: h.call}, reply)
		}
		if err != nil {
			_ = c.SendWait(ctx, errorFrame(h.call, err)) // Fails only once nobody waits for the reply.
		}
	}()
	return nil
}

func (c *Conn) readPayload(h header) ([]byte, error) {
	payload := make([]byte, h.length)
	return payload, c.readInto(payload, len(payload))
}

func (c *Conn) skipPayload(h header) error {
	return c.readInto(make([]byte, min(h.length, recordBytes)), int(h.length))
}

// readInto reads length bytes, going round buffer if that is shorter.
func (c *Conn) readInto(buffer []byte, length int) error {
	lastPong := time.Now()
	for read := 0; read < length; {
		at := read % len(buffer)
		c.socket.in.readAhead = length-read > recordBytes
		n, err := c.tls.Read(buffer[at:min(len(buffer), at+length-read)])
		if read += n; err != nil && read < length {
			return err
		}
		c.received.Add(int64(n))
		c.alive.heard()
		if read < length && time.Since(lastPong) > pongWhileReading {
			lastPong = time.Now()
			c.enqueue(pongFrame)
		}
	}
	return nil
}

type requestBytesKey struct{}

// RequestBytes returns the size of the frame that a Bulk handler's request points into. ctx must come from the handler's.
func RequestBytes(ctx context.Context) int { return ctx.Value(requestBytesKey{}).(int) }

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
