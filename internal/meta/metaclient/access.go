package metaclient

import (
	"context"
	"time"

	"vouch/internal/gather"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// One server answers for the whole cluster, so a crowd waits here, where giving up costs that server nothing.
const accessesInCall, accessCalls, accessGap = 128, 2, 2 * time.Millisecond

// longestName is beyond any device's. Devices ask about each other, and must not be able to spoil a call that others share.
const longestName = 4 << 10

func (c *Client) newAccessLine() *gather.Line[string, *wire.AccessReply] {
	return &gather.Line[string, *wire.AccessReply]{Ask: c.askAccesses, Most: accessesInCall, AtOnce: accessCalls, Gap: accessGap}
}

// Access returns a device and its grants, or NotFound. A revoked one has no grants.
func (c *Client) Access(ctx context.Context, request *wire.AccessRequest) (*wire.AccessReply, error) {
	if len(request.Device) > longestName {
		return nil, rpc.Errorf(rpc.NotFound, "no device has a name of %d bytes", len(request.Device))
	}
	reply, err := c.accesses.Do(ctx, request.Device)
	switch {
	case rpc.IsNotServed(err): // The leader is of an earlier release.
		return call(ctx, c, wire.ControlGroup, quick, wire.MetaAccess, request)
	case err != nil && ctx.Err() != nil:
		return nil, c.group(wire.ControlGroup).giveUp(ctx, nil)
	case err == nil && reply.Device == nil:
		return nil, rpc.Errorf(rpc.NotFound, "there is no device %q", request.Device)
	}
	return reply, err
}

func (c *Client) askAccesses(ctx context.Context, devices []string) ([]*wire.AccessReply, error) {
	reply, err := call(ctx, c, wire.ControlGroup, bulk, wire.MetaAccesses, &wire.AccessesRequest{Devices: devices})
	if n := len(reply.GetReplies()); err == nil && (n == 0 || n > len(devices)) {
		return nil, rpc.Errorf(rpc.Invalid, "the control group answered for %d of %d devices", n, len(devices))
	}
	return reply.GetReplies(), err
}
