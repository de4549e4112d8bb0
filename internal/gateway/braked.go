package gateway

import (
	"context"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// askBraked passes an administrator's question on to a device.
func (s *Server) askBraked(ctx context.Context, _ *rpc.Conn, request *wire.BrakedRequest) (*wire.BrakedFiles, error) {
	for _, c := range s.roster.sessions() {
		if c.device.peer.Name == request.Device {
			return wire.DeviceBraked.Do(ctx, c.conn, request)
		}
	}
	return nil, rpc.Errorf(rpc.NotFound, "%s is not connected here", request.Device)
}
