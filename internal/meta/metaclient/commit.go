package metaclient

import (
	"context"
	"sync"
	"time"

	"vouch/internal/rpc"
	"vouch/internal/rpc/journey"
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

// offer is a commit, with the moment at which its device's clock read SentNs.
type offer struct {
	commit *wire.ShardCommit
	at     time.Time
}

type batch struct {
	offers  []offer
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
		reply, err := c.propose(ctx, g, []offer{{commit, time.Now()}})
		if err != nil {
			return nil, err
		}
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

// propose adds to each try the time that its commits have waited, since a shard dates a save by its age.
func (c *Client) propose(ctx context.Context, g *group, offers []offer) (reply *wire.CommitBatchReply, err error) {
	err = c.onLeader(ctx, g.id, quick, func(ctx context.Context, leader *rpc.Conn, _ *time.Timer) error {
		request := &wire.CommitBatch{Shard: g.id, Commits: make([]*wire.ShardCommit, len(offers)), ConnectedNs: int64(leader.Age())}
		for i, o := range offers {
			request.Commits[i] = o.commit
			if now := journey.Now(o.commit.SentNs, time.Since(o.at)); now != o.commit.SentNs {
				request.Commits[i] = o.commit.CloneVT()
				request.Commits[i].SentNs = now
			}
		}
		reply, err = wire.MetaCommit.Do(ctx, leader, request)
		return err
	})
	if err == nil {
		g.see(reply.Mark)
		g.committed.note()
	}
	return reply, err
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
		b = &batch{abandon: abandon, done: make(chan struct{})}
		g.batcher.open = b
		go c.send(ctx, g, b)
	}
	b.offers = append(b.offers, offer{commit, time.Now()})
	b.bytes += size
	b.waiting++
	return b, len(b.offers) - 1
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
	b.reply, b.err = c.propose(ctx, g, b.offers)
	close(b.done)
}
