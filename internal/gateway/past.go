package gateway

import (
	"context"
	"fmt"
	"slices"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// past does not give way to saves, since a program waits for it.
func (s *Server) past(ctx context.Context, _ *session, request *wire.PastRequest) (*wire.PastReply, error) {
	return s.meta.Past(ctx, request)
}

// label audits a removal before it is made, since that may end what nothing else keeps.
func (s *Server) label(ctx context.Context, c *session, request *wire.LabelRequest) (*wire.Empty, error) {
	access := c.device.access.Load()
	request.Device, request.User = c.device.peer.Name, access.user
	i := slices.IndexFunc(access.grants, func(g *wire.Grant) bool { return g.Folder.Id == request.Folder })
	if i < 0 {
		return nil, errChanged
	} else if request.Remove {
		_, err := s.meta.Past(ctx, &wire.PastRequest{Folder: request.Folder, Label: request.Name})
		if err == nil {
			err = s.meta.Note(ctx, fmt.Sprintf("%s removes the label %q of %q", wire.Author(request.User, request.Device), request.Name, access.grants[i].Folder.Name))
		}
		if err != nil && rpc.CodeOf(err) != rpc.NotFound { // Only the shard knows a repeat.
			return nil, err
		}
	}
	return s.meta.Label(ctx, request)
}
