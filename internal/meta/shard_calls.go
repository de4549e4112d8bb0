package meta

import (
	"context"

	"vouch/internal/meta/folder"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func (s *Server) registerShardCalls(mux *rpc.Mux) {
	wire.MetaCommit.HandleLater(mux, s.commit)
	wire.MetaFollow.Handle(mux, s.follow)
	wire.MetaSelect.Handle(mux, s.changeSelection)
	wire.MetaHeads.Handle(mux, s.heads)
	wire.MetaLog.Handle(mux, folderRead(s, folder.Log))
	wire.MetaLogs.Handle(mux, s.logs)
	wire.MetaSnapshot.Handle(mux, folderRead(s, folder.Snapshot))
	wire.MetaHistory.Handle(mux, folderRead(s, folder.History))
	wire.MetaFind.Handle(mux, folderRead(s, folder.Find))
	wire.MetaLayered.Handle(mux, s.layered)
	wire.MetaWitness.Handle(mux, s.witness)
	wire.MetaRewind.Handle(mux, s.rewind)
	s.registerBrakeCalls(mux)
	s.registerVaultCalls(mux)

	wire.MetaEpoch.Handle(mux, shardRead(s, func(r kv.Reader, _ *wire.ShardRequest) (*wire.EpochReply, error) {
		state, err := folder.State(r)
		return &wire.EpochReply{Epoch: state.GetEpoch()}, err
	}))
	wire.MetaUnreferenced.Handle(mux, shardRead(s, func(r kv.Reader, request *wire.KeysRequest) (*wire.KeysReply, error) {
		keys := wire.SplitKeys(request.Keys)
		for _, key := range keys {
			// Another shard's block would look unreferenced here, and be deleted.
			if err := checkOwner(request.Shard, key.Folder); err != nil {
				return nil, err
			}
		}
		filter := folder.Unreferenced
		if request.InAnyForm {
			filter = folder.Unnamed
		}
		keys, err := filter(r, keys)
		return &wire.KeysReply{Keys: wire.JoinKeys(keys)}, err
	}))
	wire.MetaRetained.Handle(mux, shardRead(s, func(r kv.Reader, request *wire.KeysRequest) (*wire.KeysReply, error) {
		if len(request.Keys) != wire.BlockKeySize {
			return nil, rpc.Errorf(rpc.Invalid, "a page of retained blocks starts after exactly one key")
		}
		return folder.Retained(r, wire.ReadKey(request.Keys))
	}))
	wire.MetaReleased.Handle(mux, shardRead(s, func(r kv.Reader, _ *wire.ShardRequest) (*wire.KeysReply, error) {
		return folder.Released(r)
	}))
	wire.MetaRaiseFloor.Handle(mux, func(ctx context.Context, _ *rpc.Conn, request *wire.ShardRequest) (*wire.EpochReply, error) {
		result, err := s.command(ctx, request.Shard, &wire.ShardCommand{RaiseFloor: true})
		if err != nil {
			return nil, err
		}
		return &wire.EpochReply{Epoch: result.State.Epoch}, nil
	})
	wire.MetaForget.Handle(mux, func(ctx context.Context, _ *rpc.Conn, request *wire.ForgetRequest) (*wire.Empty, error) {
		_, err := s.command(ctx, request.Shard, &wire.ShardCommand{ForgetReleased: request.Through})
		return &wire.Empty{}, err
	})
	wire.MetaExpire.Handle(mux, func(ctx context.Context, _ *rpc.Conn, request *wire.ShardRequest) (*wire.Empty, error) {
		return &wire.Empty{}, s.expire(ctx, request.Shard)
	})
}

var errNotAShard = rpc.Errorf(rpc.Invalid, "the control group holds no folders")

func checkOwner(shard uint32, folder uint64) error {
	if wire.ShardOf(folder) != shard {
		return rpc.Errorf(rpc.Invalid, "folder %x is not in shard %d", folder, shard)
	}
	return nil
}

func (s *Server) command(ctx context.Context, shard uint32, command *wire.ShardCommand) (*folder.Result, error) {
	if shard == wire.ControlGroup {
		return nil, errNotAShard
	}
	s.stamp(shard, command)
	return propose[folder.Result](ctx, s, shard, command)
}

// stamp fills in what every command says of its leader.
func (s *Server) stamp(shard uint32, command *wire.ShardCommand) {
	command.Format, command.Era = s.commandFormat(shard), s.host.Era(shard)
	command.Reign, command.EraEndsLocks = s.reignOf(shard, command.Format), command.Era != 0
}

func readShard[Reply any](ctx context.Context, s *Server, shard uint32, read func(kv.Reader) (Reply, error)) (none Reply, _ error) {
	if shard == wire.ControlGroup {
		return none, errNotAShard
	}
	return viewInTurn(ctx, s, shard, read)
}

func shardRead[Request interface{ GetShard() uint32 }, Reply any](s *Server, read func(kv.Reader, Request) (Reply, error)) func(context.Context, *rpc.Conn, Request) (Reply, error) {
	return func(ctx context.Context, _ *rpc.Conn, request Request) (Reply, error) {
		return readShard(ctx, s, request.GetShard(), func(r kv.Reader) (Reply, error) { return read(r, request) })
	}
}

func folderRead[Request interface{ GetFolder() uint64 }, Reply any](s *Server, read func(kv.Reader, Request) (Reply, error)) func(context.Context, *rpc.Conn, Request) (Reply, error) {
	return func(ctx context.Context, _ *rpc.Conn, request Request) (Reply, error) {
		return readShard(ctx, s, wire.ShardOf(request.GetFolder()), func(r kv.Reader) (Reply, error) { return read(r, request) })
	}
}

func (s *Server) heads(ctx context.Context, _ *rpc.Conn, request *wire.HeadsRequest) (*wire.HeadsReply, error) {
	if len(request.Folders) == 0 {
		return &wire.HeadsReply{}, nil
	}
	shard := wire.ShardOf(request.Folders[0])
	for _, id := range request.Folders {
		if err := checkOwner(shard, id); err != nil {
			return nil, err
		}
	}
	return readShard(ctx, s, shard, func(r kv.Reader) (*wire.HeadsReply, error) { return folder.Heads(r, request) })
}

func (s *Server) layered(ctx context.Context, conn *rpc.Conn, request *wire.LayeredRequest) (*wire.LayeredReply, error) {
	reply, err := folderRead(s, folder.Layered)(ctx, conn, request)
	if err == nil && len(request.Hashes) == 0 {
		reply.Takes = s.commandFormat(wire.ShardOf(request.Folder)) >= formats.Layers
	}
	return reply, err
}
