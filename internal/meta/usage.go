package meta

import (
	"cmp"
	"context"
	"sync"
	"time"

	"vouch/internal/meta/folder"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/kv"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	recountInterval = 2 * time.Second
	uploadsInterval = 5 * time.Minute
)

func (s *Server) registerUsageCalls(mux *rpc.Mux) {
	wire.MetaUsage.Handle(mux, shardRead(s, func(r kv.Reader, request *wire.UsageRequest) (*wire.UsageReply, error) {
		for _, id := range request.Folders {
			if err := checkOwner(request.Shard, id); err != nil {
				return nil, err
			}
		}
		return folder.Usage(r, request)
	}))
	wire.MetaPurge.Handle(mux, func(ctx context.Context, _ *rpc.Conn, command *wire.PurgeCommand) (*wire.Empty, error) {
		return &wire.Empty{}, s.untilDone(ctx, wire.ShardOf(command.Folder), formats.Purges, &wire.ShardCommand{Purge: command})
	})
	wire.MetaUndoing.Handle(mux, func(ctx context.Context, _ *rpc.Conn, undoing *wire.Undoing) (*wire.Empty, error) {
		return &wire.Empty{}, s.untilDone(ctx, wire.ShardOf(undoing.Folder), formats.Undoings, &wire.ShardCommand{Undoing: undoing})
	})
	wire.MetaAdmit.Handle(mux, s.admitUploads)
	wire.MetaChangeUsage.Handle(mux, func(ctx context.Context, _ *rpc.Conn, command *wire.UsageCommand) (*wire.Empty, error) {
		return &wire.Empty{}, s.changeUsage(ctx, command)
	})
}

// admitUploads writes to the log only for blocks that fit and are new.
func (s *Server) admitUploads(ctx context.Context, _ *rpc.Conn, request *wire.UsageCommand) (*wire.AdmitReply, error) {
	command := &wire.UsageCommand{Folder: request.Folder, Hashes: request.Hashes, Lengths: request.Lengths}
	command.ForSave = request.ForSave && s.commandFormat(wire.ShardOf(command.Folder)) >= formats.RoomForSaves
	admission, err := readShard(ctx, s, wire.ShardOf(command.Folder), func(r kv.Reader) (folder.Admission, error) { return folder.Admit(r, command) })
	if err == nil {
		err = admission.Deferral.Err()
	}
	if err == nil && len(admission.New) > 0 {
		err = s.changeUsage(ctx, command)
	}
	return &wire.AdmitReply{Unlimited: admission.Unlimited}, err
}

func (s *Server) changeUsage(ctx context.Context, command *wire.UsageCommand) error {
	return s.untilDone(ctx, wire.ShardOf(command.Folder), formats.Usage, &wire.ShardCommand{Usage: command})
}

// untilDone proposes a command as often as it takes.
func (s *Server) untilDone(ctx context.Context, shard, format uint32, command *wire.ShardCommand) error {
	if err := s.host.Barrier(ctx, shard); err != nil {
		return redirect(err)
	}
	if s.commandFormat(shard) < format {
		return rpc.Errorf(rpc.Invalid, "every metadata server of shard %d must first be running, and upgraded", shard)
	}
	for {
		command.TimeNs = s.commitTime().UnixNano()
		result, err := s.command(ctx, shard, command)
		if err != nil {
			return err
		} else if !result.More {
			return cmp.Or(result.Refusal, result.Deferral.Err())
		}
	}
}

// countEarlierFormats looks at a shard's folders only until it has found them all counted.
func (s *Server) countEarlierFormats() func(context.Context) {
	var counted sync.Map
	return func(ctx context.Context) {
		s.tendUsage(ctx, &counted, func(usage *wire.Usage) *wire.UsageCommand {
			if usage.Uncounted == 0 {
				return nil
			}
			return &wire.UsageCommand{Count: true}
		})
	}
}

func (s *Server) forgetOldUploads(ctx context.Context) {
	s.tendUsage(ctx, new(sync.Map), func(usage *wire.Usage) *wire.UsageCommand {
		if usage.UploadBytes == 0 {
			return nil
		}
		return &wire.UsageCommand{ForgetUploadsAfterNs: new(int64(folder.UploadPatience))}
	})
}

// tendUsage gives each folder that this server leads the command that it needs, if any. Shards that needed none join idle, and are passed over.
func (s *Server) tendUsage(ctx context.Context, idle *sync.Map, needs func(*wire.Usage) *wire.UsageCommand) {
	var shards sync.WaitGroup
	defer shards.Wait()
	for _, m := range s.ledShards() {
		if _, skip := idle.Load(m); skip || s.commandFormat(m.id) < formats.Usage {
			continue
		}
		shards.Go(func() {
			all, err := readShard(ctx, s, m.id, func(r kv.Reader) (*wire.UsageReply, error) { return folder.Usage(r, &wire.UsageRequest{}) })
			needed := false
			for _, f := range all.GetFolders() {
				if command := needs(f.Usage); command != nil && err == nil {
					command.Folder, needed = f.Folder, true
					err = s.changeUsage(ctx, command)
				}
			}
			if err == nil && !needed {
				idle.Store(m, true)
			} else if err != nil && ctx.Err() == nil {
				s.cfg.Logger.Warn("the upkeep of folders' usage is put off", "shard", m.id, "error", err)
			}
		})
	}
}
