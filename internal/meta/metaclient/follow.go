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

	mu        sync.Mutex
	run       context.Context // Ends with the call that conn's events belong to.
	conn      *rpc.Conn
	slow      *time.Timer
	started   bool
	selection uint64 // The one that the leader is using, if any.
}

// Follow passes a shard's events to receive, one at a time, until ctx ends.
// Each unbroken run begins with a Started event and finishes with an Ended one;
// read what fell between runs with Log. Events or heartbeats come about every 200 ms.
// receive runs on a connection's reader, so it must not block or make calls.
// A client follows each shard at most once.
//
// If folders is not nil, a run need only report commits to the folders that it
// lists beforehand, and to those that are selected once the run has started.
func (c *Client) Follow(ctx context.Context, shard uint32, folders func() []uint64, receive func(*wire.ShardEvent)) error {
	g, f := c.group(shard), &follower{receive: receive}
	if !g.follower.CompareAndSwap(nil, f) {
		return fmt.Errorf("shard %d is already followed", shard)
	}
	defer g.follower.Store(nil)
	return c.onLeader(ctx, shard, quick, func(ctx context.Context, conn *rpc.Conn, slow *time.Timer) error {
		request := &wire.FollowRequest{Shard: shard}
		if folders != nil {
			request.Selection, request.Folders = c.selections.Add(1), folders()
		}
		f.listen(ctx, conn, slow)
		defer f.stop(shard)
		_, err := wire.MetaFollow.Do(ctx, conn, request)
		return err
	})
}

// Select changes which folders' commits are reported. Once it returns nil, either
// that holds for every later commit, or another run will start. Calls that change one
// shard must not overlap. It waits for as long as the run lasts, so that none overtakes another.
func (c *Client) Select(shard uint32, added, removed []uint64) error {
	f := c.group(shard).follower.Load()
	if f == nil {
		return nil
	}
	f.mu.Lock()
	run, conn, selection := f.run, f.conn, f.selection
	f.mu.Unlock()
	if selection == 0 {
		return nil
	}
	_, err := wire.MetaSelect.Do(run, conn, &wire.SelectRequest{Shard: shard, Selection: selection, Added: added, Removed: removed})
	return err
}

func (f *follower) listen(run context.Context, conn *rpc.Conn, slow *time.Timer) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.run, f.conn, f.slow = run, conn, slow
}

func (f *follower) stop(shard uint32) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.started {
		f.receive(&wire.ShardEvent{Shard: shard, Ended: true})
	}
	f.conn, f.started, f.selection = nil, false, 0
}

func (c *Client) receiveEvent(conn *rpc.Conn, event *wire.ShardEvent) {
	f := c.group(event.Shard).follower.Load()
	if f == nil {
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if conn == f.conn && (f.started || event.Started) {
		if event.Started {
			f.started, f.selection = true, event.Selection
		}
		f.slow.Reset(2 * patience)
		f.receive(event)
	}
}
