package meta

import (
	"context"

	"vouch/internal/brake"
	"vouch/internal/meta/folder"
	"vouch/internal/meta/formats"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func (s *Server) registerBrakeCalls(mux *rpc.Mux) {
	wire.MetaBrake.Handle(mux, s.decideBrake)
	wire.MetaStops.Handle(mux, shardRead(s, folder.Stops))
}

func (s *Server) decideBrake(ctx context.Context, conn *rpc.Conn, request *wire.BrakeRequest) (*wire.BrakeReply, error) {
	reply, err := folderRead(s, folder.Brake)(ctx, conn, request)
	shard, setting := wire.ShardOf(request.Folder), request.Verb == wire.BrakeRequest_SET_THRESHOLD
	decides := request.Verb != wire.BrakeRequest_ASK && reply.GetStop() != nil
	erases := (request.Forget || request.Verb == wire.BrakeRequest_CLEAR || len(request.Withdrawn) > 0 || request.VoidTicket || reply.GetDamage() != nil) && s.commandFormat(shard) >= formats.Damage
	switch {
	case err != nil, !setting && !decides && !erases:
		return reply, err
	case len(request.Withdrawn) > wire.MaxWithdrawn*wire.IDSize:
		return nil, rpc.Errorf(rpc.Invalid, "at most %d ops can be withdrawn at once", wire.MaxWithdrawn)
	case request.Threshold > brake.MaxThreshold:
		return nil, rpc.Errorf(rpc.Invalid, "a threshold of %d is over the limit of %d", request.Threshold, brake.MaxThreshold)
	case s.commandFormat(shard) < formats.Brake:
		return nil, rpc.Errorf(rpc.Invalid, "the brake needs every metadata server upgraded and running")
	}
	result, err := s.command(ctx, shard, &wire.ShardCommand{Brake: request, TimeNs: s.now().UnixNano()})
	if err != nil {
		return nil, err
	}
	return result.Brake, nil
}
