package meta

import (
	"context"
	"errors"
	"time"

	"vouch/internal/clock"
	"vouch/internal/meta/folder"
	"vouch/internal/meta/formats"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// nearFuture is waited for, so that a device whose clock is a little ahead can ask for the present.
const nearFuture = 2 * time.Second

func (s *Server) registerPastCalls(mux *rpc.Mux) {
	wire.MetaPast.Handle(mux, s.past)
	wire.MetaLabels.Handle(mux, folderRead(s, folder.Labels))
	wire.MetaLabel.Handle(mux, func(ctx context.Context, _ *rpc.Conn, request *wire.LabelRequest) (*wire.Empty, error) {
		return &wire.Empty{}, s.untilDone(ctx, wire.ShardOf(request.Folder), formats.Labels, &wire.ShardCommand{Label: request})
	})
}

func (s *Server) past(ctx context.Context, conn *rpc.Conn, request *wire.PastRequest) (*wire.PastReply, error) {
	if request.TimeNs != nil {
		if ahead := time.Unix(0, *request.TimeNs).Sub(s.commitTime()); ahead > nearFuture {
			return nil, rpc.Errorf(rpc.NotFound, "that time has yet to come, by the servers' clocks")
		} else if ahead > 0 && !clock.Sleep(ctx, ahead) {
			return nil, ctx.Err()
		}
	}
	read := folderRead(s, folder.Past)
	if reply, err := read(ctx, conn, request); !errors.Is(err, folder.ErrDeparturesUnlisted) {
		return reply, err
	} else if err := s.untilDone(ctx, wire.ShardOf(request.Folder), formats.Departures, &wire.ShardCommand{ListDepartures: request.Folder}); err != nil {
		return nil, err
	}
	return read(ctx, conn, request)
}
