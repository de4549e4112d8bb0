package metaclient

import (
	"context"
	"fmt"
	"sync"
	"time"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// follower passes on the events of one connection at a time, from its start.
type follower struct {
	receive func(*wire.ShardEvent)

	mu      sync.Mutex
	conn    *rpc.Conn
	slow    *time.Timer
	started bool
}

// Follow passes a shard's events to receive, one at a time, until ctx ends.
// Each unbroken run begins with a Started event and finishes with an Ended one;
// read what fell between runs with Log. Heartbeats come every 200 ms.
// receive runs on a connection's reader, so it must not block or make calls.
// A client follows each shard at most once.
func (c *Client) Follow(ctx context.Context, shard uint32, receive func(*wire.ShardEvent)) error {
	g, f := c.group(shard), &follower{receive: receive}
	if !g.follower.CompareAndSwap(nil, f) {
		return fmt.Errorf("shard %d is already followed", shard)
	}
	defer g.follower.Store(nil)
	return c.onLeader(ctx, shard, quick, func(ctx context.Context, leader *rpc.Client, slow *time.Timer) error {
		conn, err := leader.Connect(ctx)
		if err != nil {
			return err
		}
		f.listen(conn, slow)
		defer f.stop(shard)
		_, err = wire.MetaFollow.Do(ctx, conn, &wire.FollowRequest{Shard: shard})
		return err
	})
}

func (f *follower) listen(conn *rpc.Conn, slow *time.Timer) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.conn, f.slow = conn, slow
}

func (f *follower) stop(shard uint32) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.started {
		f.receive(&wire.ShardEvent{Shard: shard, Ended: true})
	}
	f.conn, f.started = nil, false
}

func (c *Client) receiveEvent(conn *rpc.Conn, event *wire.ShardEvent) {
	f := c.group(event.Shard).follower.Load()
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if conn == f.conn && (f.started || event.Started) {
		f.started = true
		f.slow.Reset(2 * patience)
		f.receive(event)
	}
}
