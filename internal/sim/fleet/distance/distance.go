// Package distance is a simulated device's way to its gateways. It counts what the device
// receives and sends, and can add a delay without the root that a bed needs.
package distance

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"
)

// Network returns a network for rpc.Dialer that counts its bytes in counter, and
// on which every exchange takes roundTrip longer. All of the delay is on the way up, which
// costs a save the same as half each way. TCP itself does not see it.
func Network(roundTrip time.Duration, counter *Counter) func(context.Context, string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		time.Sleep(roundTrip)
		conn, err := dialCounted(ctx, address, counter)
		if err != nil || roundTrip <= 0 {
			return conn, err
		}
		return Delay(conn, roundTrip), nil
	}
}

// Delay holds back all that is written to conn.
func Delay(conn net.Conn, by time.Duration) net.Conn { return &farConn{Conn: conn, delay: by} }

type farConn struct {
	net.Conn
	delay time.Duration

	mu       sync.Mutex
	underway []parcel
}

type parcel struct {
	data []byte
	due  time.Time
}

// Write never waits. A device has only so many requests out, which bounds what is held.
func (c *farConn) Write(b []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.underway = append(c.underway, parcel{bytes.Clone(b), time.Now().Add(c.delay)}); len(c.underway) == 1 {
		time.AfterFunc(c.delay, c.deliver)
	}
	return len(b), nil
}

func (c *farConn) deliver() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.underway) > 0 {
		next := c.underway[0]
		c.mu.Unlock()
		time.Sleep(time.Until(next.due))
		if _, err := c.Conn.Write(next.data); err != nil {
			c.Close() // The reader then reports it.
		}
		c.mu.Lock()
		c.underway[0], c.underway = parcel{}, c.underway[1:]
	}
}
