package metaclient

import (
	"context"

	"vouch/internal/wire"
)

// Brake asks about a folder's brake, or decides on a device that it has stopped.
func (c *Client) Brake(ctx context.Context, request *wire.BrakeRequest) (*wire.BrakeReply, error) {
	if request.Verb == wire.BrakeRequest_SET_THRESHOLD {
		request = request.CloneVT()
		request.Id = newID()
	}
	return call(ctx, c, wire.ShardOf(request.Folder), quick, wire.MetaBrake, request)
}

// Stops lists the devices that are stopped in a shard's folders, or else all the brakes of the named ones.
func (c *Client) Stops(ctx context.Context, shard uint32, devices ...string) (*wire.Stops, error) {
	return call(ctx, c, shard, bulk, wire.MetaStops, &wire.StopsRequest{Shard: shard, Devices: devices})
}

// NoteAbout is Note that also has a device ask again about its deferred work.
func (c *Client) NoteAbout(ctx context.Context, device, action string) error {
	return c.Record(ctx, &wire.AuditNote{Action: action, Device: device})
}
