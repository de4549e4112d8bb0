package meta

import (
	"context"
	"errors"

	"vouch/internal/meta/folder"
	"vouch/internal/meta/kv"
	"vouch/internal/meta/planning"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

type rewinds = planning.Jobs

func (s *Server) rewind(ctx context.Context, _ *rpc.Conn, request *wire.RewindRequest) (*wire.RewindReply, error) {
	shard := wire.ShardOf(request.Folder)
	if _, err := readShard(ctx, s, shard, folder.State); err != nil { // Any later view shows all that was acknowledged.
		return nil, err
	}
	term, deposed := s.shard(shard).leadership(), rpc.Errorf(rpc.NotLeader, "%s does not lead shard %d", s.cfg.Name, shard)
	if term == nil {
		return nil, deposed
	}
	reply, err := s.rewinds.Ask(ctx, planning.Shard{Term: term, View: func(read func(kv.Reader) error) error {
		return redirect(s.host.View(shard, read))
	}}, request)
	if errors.Is(err, context.Canceled) && ctx.Err() == nil {
		err = deposed
	}
	return reply, err
}
