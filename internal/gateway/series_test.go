package gateway_test

import (
	"bytes"
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/sync/syncer"
	"vouch/internal/gateway"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

// queue is a core with one folder, whose ops the real sender sends.
type queue struct {
	device *device

	mu                sync.Mutex
	outbox            *outbox.Outbox[*queued]
	queue             *outbox.Queue[*queued]
	followers, resent int
}

// queued is an op of one block, and its outbox.Content.
type queued struct {
	outbox.Pending
	data  []byte
	patch *wire.Block
}

func (o *queued) Block(context.Context, int) ([]byte, error)      { return o.data, nil }
func (o *queued) Patch(context.Context, int) (*wire.Block, error) { return o.patch, nil }
func (*queued) Close()                                            {}

func (d *device) startQueue() *queue {
	q := &queue{device: d, outbox: outbox.New[*queued]()}
	q.queue = q.outbox.AddFolder(&entry.Folder{Id: d.cluster.folder, Writer: true})
	background(d.cluster.t, func(ctx context.Context) { syncer.NewSender(d.Client, quiet).Run(ctx, q) })
	return q
}

// edits queues a new file and then edits to it, each a patch to the one before.
func (q *queue) edits(size, count int) (ops []*wire.Op) {
	var last *queued
	for i := range count {
		o := &queued{data: random(size)}
		if last != nil {
			o.data = bytes.Clone(last.data)
			o.data[i]++
			o.patch = blockcodec.EncodePatch(wire.Sum(o.data), o.data, wire.Sum(last.data), []*wire.Range{{Offset: uint32(i), Length: 1}})
		}
		op := q.device.create(o.data)
		if last != nil {
			op.Verb, op.File, op.Place, op.Parent = wire.Op_WRITE, last.Op.File, last.Op.Place, last.Op.Id
		}
		o.Queued, ops, last = &entry.Queued{Op: op, Entry: op.File, Blocks: []uint32{0}}, append(ops, op), o
		q.mu.Lock()
		q.queue.Push(o)
		q.outbox.Offer(o)
		q.mu.Unlock()
	}
	return ops
}

func (q *queue) NextCommit(ctx context.Context) (request *wire.CommitRequest, err error) {
	for ; err == nil; err = q.outbox.Sendable.Await(ctx) {
		q.mu.Lock()
		if commit := q.outbox.Take(func(o *queued) outbox.Content { return o }); commit != nil {
			commit.ReadInline(ctx)
			request = q.outbox.Send(commit)
		}
		if q.mu.Unlock(); request != nil {
			break
		}
	}
	return request, err
}

func (q *queue) FinishCommit(request *wire.CommitRequest, reply *wire.CommitReply) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(reply.GetOutcomes()) == 0 {
		q.resent++
	} else if request.Number > 0 {
		q.followers++
	}
	q.outbox.Finish(request, reply)
}

func (q *queue) NextUpload(ctx context.Context) (_ *outbox.Upload, err error) {
	for ; err == nil; err = q.outbox.Uploadable.Await(ctx) {
		q.mu.Lock()
		o, upload := q.outbox.TakeUpload(func(*queued) bool { return false })
		if q.mu.Unlock(); upload != nil {
			upload.Read = func(context.Context, outbox.Block) ([]byte, error) { return o.data, nil }
			upload.Finish = func(err error) {
				q.mu.Lock()
				defer q.mu.Unlock()
				q.outbox.FinishUpload(o, err)
			}
			return upload, nil
		}
	}
	return nil, err
}

func (*queue) Uncommitted() []outbox.Uncommitted { return nil }
func (*queue) Defer(uint64, *wire.Deferral)      {}
func (*queue) RetryDeferred()                    {}

func requireLog(t *testing.T, reader *device, ops []*wire.Op) {
	for i, revision := range reader.hears(len(ops)) {
		require.Equal(t, ops[i].Id, revision.Id)
		require.Zero(t, revision.ConflictOf)
	}
}

func TestPatchesFollowBasesThatAreStillOut(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		writer, reader := c.join("writer", wire.Permission_WRITE, 0), c.join("reader", wire.Permission_READ, 1)
		q := writer.startQueue()
		requireLog(t, reader, q.edits(300<<10, 100))
		q.mu.Lock()
		defer q.mu.Unlock()
		require.Zero(t, q.resent)
		require.NotZero(t, q.followers)
	})
}

func TestASeriesKeepsItsOrderWhenItsGatewayDies(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		writer, reader := c.join("writer", wire.Permission_WRITE, 0), c.join("reader", wire.Permission_READ, 1)
		writer.roam()
		q := writer.startQueue()
		var ops []*wire.Op
		for i := range 30 {
			if ops = append(ops, q.edits(200<<10, 10)...); i == 15 {
				c.eventually(func() bool { return c.head() > 10 })
				c.gateways[0].stop()
			}
		}
		requireLog(t, reader, ops)
	})
}
