package rpc

import "context"

// The calls in this file cost no goroutine on either end. On the wire they are like any other.

// Start sends a request without waiting, however long the connection's backlog, so the caller has
// to bound what it starts. done is called once: before Start returns, on the reading goroutine,
// or when the connection ends. It must not block.
func (c Call[Request, Reply]) Start(conn *Conn, request *Request, done func(*Reply, error)) {
	call := conn.expect(func(r result) {
		if r.err != nil {
			done(nil, r.err)
		} else {
			done(decode[Reply](r.payload, c.bulk))
		}
	})
	err := context.Cause(conn.ctx)
	if err == nil {
		err = conn.sendNow(header{kind: kindRequest, method: c.ID, call: call}, any(request).(message))
	}
	if err != nil {
		conn.settle(call, result{err: err})
	}
}

// HandleLater serves the call on the connection's reading goroutine, so serve must be quick. It
// arranges for reply to be called once, from anywhere. reply never blocks, so replies must be small.
func (c Call[Request, Reply]) HandleLater(mux *Mux, serve func(conn *Conn, request *Request, reply func(*Reply, error))) {
	mux.add(kindRequest, c.Method, nil)
	h := mux.handlers[c.ID]
	h.start = func(conn *Conn, payload []byte, reply func(message, error)) {
		if request, err := decode[Request](payload, c.bulk); err != nil {
			reply(nil, err)
		} else {
			serve(conn, request, func(r *Reply, err error) { reply(any(r).(message), err) })
		}
	}
	mux.handlers[c.ID] = h
}

// serveLater reads no more requests from a peer that does not read its replies.
func (c *Conn) serveLater(h handler, call uint32, payload []byte, release func()) error {
	h.start(c, payload, func(reply message, err error) {
		release()
		if err == nil {
			err = c.sendNow(header{kind: kindReply, call: call}, reply)
		}
		if err != nil {
			c.enqueue(errorFrame(call, err))
		}
	})
	return c.WaitForBacklog(c.ctx, 4*MaxBacklog)
}

func (c *Conn) sendNow(h header, m message) error {
	p, err := pack(h, m)
	if err == nil {
		c.sendPromptly(p)
	}
	return err
}

// Received returns how many bytes of messages have arrived, those of an unfinished one included.
func (c *Conn) Received() int64 { return c.received.Load() }

// Connected returns the connection if there is one now. Otherwise it takes Connect.
func (c *Client) Connected() *Conn {
	c.mu.Lock()
	current := c.attempt
	c.mu.Unlock()
	if current != nil {
		select {
		case <-current.done:
			if current.err == nil && current.conn.ctx.Err() == nil {
				return current.conn
			}
		default:
		}
	}
	return nil
}
