package metaclient

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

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

// Implicate runs once a stop is discarded. It has the harm that led up to that in the device's
// other folders recorded as damage, and returns theirs, as far as they have answered.
func (c *Client) Implicate(ctx context.Context, stop *wire.Brake, folders []*wire.Folder) ([]*wire.Brake, error) {
	const parallel = 16
	var asking errgroup.Group
	asking.SetLimit(parallel)
	found := make([][]*wire.Brake, len(folders))
	for i, folder := range folders {
		if folder.Id == stop.Folder {
			continue
		}
		asking.Go(func() error {
			reply, err := c.Brake(ctx, &wire.BrakeRequest{Folder: folder.Id, Device: stop.Device, Verb: wire.BrakeRequest_IMPLICATE, BeganNs: stop.BeganNs})
			for _, damage := range reply.GetDamage() {
				damage.FolderName, found[i] = folder.Name, append(found[i], damage)
			}
			return err
		})
	}
	err := asking.Wait()
	return slices.Concat(found...), err
}

// Stops lists the devices that are stopped in a shard's folders, or else all the brakes of the named ones.
func (c *Client) Stops(ctx context.Context, shard uint32, devices ...string) (*wire.Stops, error) {
	return call(ctx, c, shard, bulk, wire.MetaStops, &wire.StopsRequest{Shard: shard, Devices: devices})
}

// NoteAbout is Note that also has a device ask again about its deferred work.
func (c *Client) NoteAbout(ctx context.Context, device, action string) error {
	return c.Record(ctx, &wire.AuditNote{Action: action, Device: device})
}
