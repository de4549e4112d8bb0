package metaclient

import (
	"context"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Log reads a folder's log after a cursor.
func (c *Client) Log(ctx context.Context, request *wire.LogRequest) (*wire.LogReply, error) {
	return call(ctx, c, wire.ShardOf(request.Folder), bulk, wire.MetaLog, request)
}

// Snapshot reads one page of a folder's files. NotFound means that the page's
// position is no longer retained: start again.
func (c *Client) Snapshot(ctx context.Context, request *wire.SnapshotRequest) (*wire.SnapshotReply, error) {
	return call(ctx, c, wire.ShardOf(request.Folder), bulk, wire.MetaSnapshot, request)
}

// History reads one page of retained revisions.
func (c *Client) History(ctx context.Context, request *wire.HistoryRequest) (*wire.HistoryReply, error) {
	return call(ctx, c, wire.ShardOf(request.Folder), bulk, wire.MetaHistory, request)
}

// Find reads one page of a search by name.
func (c *Client) Find(ctx context.Context, request *wire.FindRequest) (*wire.FindReply, error) {
	return call(ctx, c, wire.ShardOf(request.Folder), bulk, wire.MetaFind, request)
}

// Rewind reads one page of the plan for bringing back an earlier state. A device
// that does not exist is NotFound, so that a typo cannot pass for nothing to undo.
func (c *Client) Rewind(ctx context.Context, request *wire.RewindRequest) (*wire.RewindReply, error) {
	reply, err := call(ctx, c, wire.ShardOf(request.Folder), bulk, wire.MetaRewind, request)
	if err != nil || request.Device == "" || request.Repeats != nil || len(reply.Steps) > 0 || reply.DeviceSeen {
		return reply, err
	}
	if _, err = c.Access(ctx, &wire.AccessRequest{Device: request.Device}); rpc.CodeOf(err) == rpc.NotFound {
		return nil, rpc.Errorf(rpc.NotFound, "no such device: %q", request.Device)
	}
	return reply, err
}

// Epoch returns the stamp that a shard's commits need now. Epochs start at 1.
func (c *Client) Epoch(ctx context.Context, shard uint32) (uint64, error) {
	reply, err := call(ctx, c, shard, quick, wire.MetaEpoch, &wire.ShardRequest{Shard: shard})
	return reply.GetEpoch(), err
}

// RaiseFloor begins a new epoch and returns it. From then on the shard refuses
// commits whose blocks were stamped lower.
func (c *Client) RaiseFloor(ctx context.Context, shard uint32) (uint64, error) {
	reply, err := call(ctx, c, shard, quick, wire.MetaRaiseFloor, &wire.ShardRequest{Shard: shard})
	return reply.GetEpoch(), err
}

// Expire drops every revision that a majority's clocks say is past retention.
func (c *Client) Expire(ctx context.Context, shard uint32) error {
	_, err := call(ctx, c, shard, bulk, wire.MetaExpire, &wire.ShardRequest{Shard: shard})
	return err
}

// Unreferenced returns those of keys that no retained revision names.
func (c *Client) Unreferenced(ctx context.Context, shard uint32, keys []wire.BlockKey) ([]wire.BlockKey, error) {
	reply, err := call(ctx, c, shard, bulk, wire.MetaUnreferenced, &wire.KeysRequest{Shard: shard, Keys: wire.JoinKeys(keys)})
	return wire.SplitKeys(reply.GetKeys()), err
}

// Retained pages, in order, through the blocks that retained revisions name.
// Begin with the zero key.
func (c *Client) Retained(ctx context.Context, shard uint32, after wire.BlockKey) (keys []wire.BlockKey, more bool, err error) {
	request := &wire.KeysRequest{Shard: shard, Keys: wire.JoinKeys([]wire.BlockKey{after})}
	reply, err := call(ctx, c, shard, bulk, wire.MetaRetained, request)
	return wire.SplitKeys(reply.GetKeys()), reply.GetMore(), err
}

// Released returns the oldest page of the queue of blocks whose last reference
// expired. Some may have been referenced again since.
func (c *Client) Released(ctx context.Context, shard uint32) (keys []wire.BlockKey, through uint64, err error) {
	reply, err := call(ctx, c, shard, bulk, wire.MetaReleased, &wire.ShardRequest{Shard: shard})
	return wire.SplitKeys(reply.GetKeys()), reply.GetThrough(), err
}

// ForgetReleased takes a page that Released returned off the queue.
func (c *Client) ForgetReleased(ctx context.Context, shard uint32, through uint64) error {
	_, err := call(ctx, c, shard, bulk, wire.MetaForget, &wire.ForgetRequest{Shard: shard, Through: through})
	return err
}
