package metaclient

import (
	"context"
	"sync"

	"vouch/internal/rpc"
	"vouch/internal/stack"
	"vouch/internal/wire"
)

const (
	// Commits leave at once until this many calls to a shard are under way.
	// Later ones share a call, and with it one Raft entry.
	batchesInFlight = 4
	batchBytes      = 256 << 10
)

type batcher struct {
	slots chan struct{}

	mu   sync.Mutex
	open *batch
}

type batch struct {
	request wire.CommitBatch
	bytes   int
	waiting int
	abandon context.CancelFunc
	done    chan struct{}
	reply   *wire.CommitBatchReply
	err     error
}

func newBatcher() batcher { return batcher{slots: make(chan struct{}, batchesInFlight)} }

// Commit applies ops to a folder. If it fails they may still have been applied, unless the error
// is rpc.Deferred. Concurrent commits have no order among themselves.
func (c *Client) Commit(ctx context.Context, commit *wire.ShardCommit) (*wire.ShardCommitReply, error) {
	if len(commit.Ops) > wire.MaxCommitOps {
		return nil, rpc.Errorf(rpc.Invalid, "a commit of %d ops is over the limit of %d", len(commit.Ops), wire.MaxCommitOps)
	}
	g := c.group(wire.ShardOf(commit.Folder))
	if g.batcher.takeSlot() {
		defer func() { <-g.batcher.slots }()
		reply, err := call(ctx, c, g.id, quick, wire.MetaCommit, &wire.CommitBatch{Shard: g.id, Commits: []*wire.ShardCommit{commit}})
		if err != nil {
			return nil, err
		}
		g.see(reply.Mark)
		return reply.Replies[0], reply.Replies[0].Deferral.Err()
	}
	b, position := c.join(g, commit)
	select {
	case <-b.done:
		if b.err != nil {
			return nil, b.err
		}
		return b.reply.Replies[position], b.reply.Replies[position].Deferral.Err()
	case <-ctx.Done():
		g.batcher.leave(b)
		return nil, g.giveUp(ctx, nil)
	}
}

// takeSlot lets a commit leave alone, unless another is under way and more may follow.
func (q *batcher) takeSlot() bool {
	if len(q.slots) > 0 {
		return false
	}
	select {
	case q.slots <- struct{}{}:
		return true
	default:
		return false
	}
}

func (c *Client) join(g *group, commit *wire.ShardCommit) (*batch, int) {
	size := commit.SizeVT()
	g.batcher.mu.Lock()
	defer g.batcher.mu.Unlock()
	b := g.batcher.open
	if b == nil || b.waiting == 0 || b.bytes+size > batchBytes {
		ctx, abandon := context.WithCancel(context.Background())
		b = &batch{request: wire.CommitBatch{Shard: g.id}, abandon: abandon, done: make(chan struct{})}
		g.batcher.open = b
		go c.send(ctx, g, b)
	}
	b.request.Commits = append(b.request.Commits, commit)
	b.bytes += size
	b.waiting++
	return b, len(b.request.Commits) - 1
}

func (q *batcher) leave(b *batch) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if b.waiting--; b.waiting == 0 {
		b.abandon()
	}
}

func (c *Client) send(ctx context.Context, g *group, b *batch) {
	stack.Reserve()
	defer b.abandon()
	select {
	case g.batcher.slots <- struct{}{}:
		defer func() { <-g.batcher.slots }()
	case <-ctx.Done():
		return
	}
	g.batcher.mu.Lock()
	if g.batcher.open == b {
		g.batcher.open = nil
	}
	g.batcher.mu.Unlock()
	b.reply, b.err = call(ctx, c, g.id, quick, wire.MetaCommit, &b.request)
	g.see(b.reply.GetMark())
	close(b.done)
}
