package blocks

import (
	"cmp"
	"context"
	"errors"
	"syscall"
	"time"

	"vouch/internal/blocks/pack"
	"vouch/internal/meta/tunnel"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Register adds the server's calls to mux.
func (s *Server) Register(mux *rpc.Mux) {
	tunnel.Offer(mux, s.cfg.Dialer, s.meta.Map)
	wire.StoreBlocks.HandleLater(mux, s.store)
	handle(s, mux, wire.ReadBlock, s.read)
	handle(s, mux, wire.ReadPart, s.readPart)
	handle(s, mux, wire.RecallBlock, s.recall)
	handle(s, mux, wire.FindCold, s.findCold)
	handle(s, mux, wire.ProbeBlocks, s.probe)
	handle(s, mux, wire.FetchBlocks, s.fetch)
	handle(s, mux, wire.DeleteBlocks, s.delete)
	handle(s, mux, wire.ListBlocks, s.list)
	handle(s, mux, wire.ReclaimSpace, s.reclaim)
	handle(s, mux, wire.BlockStatus, s.status)
}

func handle[Request, Reply any](s *Server, mux *rpc.Mux, call rpc.Call[Request, Reply],
	serve func(context.Context, *session, *Request) (*Reply, error),
) {
	call.Handle(mux, func(ctx context.Context, _ *rpc.Conn, request *Request) (*Reply, error) {
		if _, onlyStatus := any(request).(*wire.BlockStatusRequest); !onlyStatus {
			if err := s.checkInTouch(); err != nil {
				return nil, err
			}
		}
		current, err := s.join()
		if err != nil {
			return nil, err
		}
		defer current.users.Done()
		reply, err := serve(ctx, current, request)
		return reply, s.classify(err)
	})
}

// checkInTouch keeps everyone from the blocks while this server would not hear of their removal.
func (s *Server) checkInTouch() error {
	if !s.meta.InTouch() {
		return rpc.Errorf(rpc.Unavailable, "block server %s cannot reach the control group, so it cannot tell who has been removed", s.cfg.Name)
	}
	return nil
}

// bind also ends ctx with the session, for calls that may wait on others.
func (current *session) bind(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(current.ctx, cancel)
	return ctx, func() { stop(); cancel() }
}

func (s *Server) classify(err error) error {
	if err == nil {
		return nil
	}
	code := rpc.CodeOf(err)
	switch {
	case errors.Is(err, pack.ErrNotFound):
		code = rpc.NotFound
	case errors.Is(err, pack.ErrCorrupt):
		code = rpc.Corrupt
	case errors.Is(err, pack.ErrFull), errors.Is(err, syscall.ENOSPC):
		code = rpc.NoSpace
	}
	return rpc.Errorf(code, "block server %s: %v", s.cfg.Name, err)
}

func parseKeys(joined []byte, atLeast, atMost int) ([]wire.BlockKey, error) {
	if n := len(joined) / wire.BlockKeySize; len(joined)%wire.BlockKeySize != 0 || n < atLeast || n > atMost {
		return nil, rpc.Errorf(rpc.Invalid, "want %d to %d keys of %d bytes, not %d bytes", atLeast, atMost, wire.BlockKeySize, len(joined))
	}
	return wire.SplitKeys(joined), nil
}

func parseProbe(request *wire.ProbeRequest) ([]wire.BlockKey, error) {
	keys, err := parseKeys(request.Keys, 0, wire.MaxBlockBatch)
	if err == nil && request.Stamps != nil && len(request.Stamps) != len(keys) {
		return nil, rpc.Errorf(rpc.Invalid, "%d stamps for %d keys", len(request.Stamps), len(keys))
	}
	return keys, err
}

func (s *Server) readPart(_ context.Context, current *session, request *wire.PartRequest) (*wire.Part, error) {
	part, err := current.store.ReadPart(request)
	s.metrics.readBytes.Add(float64(len(part.GetData())))
	return part, err
}

func (s *Server) read(_ context.Context, current *session, request *wire.ReadBlockRequest) (*wire.ReadBlockReply, error) {
	keys, err := parseKeys(request.Key, 1, 1)
	if err != nil {
		return nil, err
	}
	if request.SmallOnly {
		if found, err := current.store.Look(keys[0]); err != nil || found.Length > wire.MaxSmallBytes {
			return &wire.ReadBlockReply{Large: true}, err
		}
	}
	var block pack.Block
	if request.TakesCompressed {
		block, err = current.store.ReadStored(keys[0])
	} else {
		block.Data, err = current.store.Read(keys[0])
	}
	if err == nil {
		s.metrics.reads.Inc()
		s.metrics.readBytes.Add(float64(len(block.Data)))
	} else if errors.Is(err, pack.ErrNotFound) {
		s.noteAbsent(current, keys[0])
	}
	return &wire.ReadBlockReply{Data: block.Data, Compressed: block.Compressed}, err
}

func (s *Server) probe(_ context.Context, current *session, request *wire.ProbeRequest) (*wire.ProbeReply, error) {
	keys, err := parseProbe(request)
	if err != nil {
		return nil, err
	}
	s.metrics.probed.Add(float64(len(keys)))
	if request.Keep {
		if err := current.store.Keep(keys); err != nil {
			return nil, err
		}
	}
	reply, err := current.repairer.Answer(keys, request.Stamps, request.Depth)
	for i, state := range reply.GetStates() {
		if state == wire.CopyState_ABSENT && request.Depth == wire.ProbeRequest_MEDIUM {
			s.noteAbsent(current, keys[i])
		}
	}
	if len(keys) == 0 && err == nil {
		reply.Problem = s.problem(current)
	}
	return reply, err
}

func (s *Server) problem(current *session) string {
	if err := cmp.Or(current.store.Trouble(), s.checkInTouch()); err != nil {
		return err.Error()
	}
	return ""
}

func (s *Server) delete(ctx context.Context, current *session, request *wire.DeleteBlocksRequest) (*wire.DeleteBlocksReply, error) {
	keys, err := parseKeys(request.Keys, 1, wire.MaxBlockBatch)
	if err != nil {
		return nil, err
	}
	floors := make([]uint64, len(keys))
	for i, key := range keys {
		if floors[i] = request.Floor; wire.ShardOf(key.Folder) != wire.ShardOf(keys[0].Folder) {
			return nil, rpc.Errorf(rpc.Invalid, "a floor holds for one shard only")
		}
	}
	ctx, release := current.bind(ctx)
	defer release()
	if err := s.checkHistory(ctx, wire.ShardOf(keys[0].Folder), request.History); err != nil {
		return nil, err
	}
	if request.GraceNs == 0 {
		s.collected.note(keys, deletion{request.Floor, s.cfg.Clock()})
	}
	deleted, err := current.store.Delete(keys, floors, time.Duration(request.GraceNs))
	if err != nil {
		return nil, err
	}
	s.metrics.collected.Add(float64(deleted))
	if err := current.store.MakeRoom(); err != nil {
		return nil, err
	}
	// The collector is about to forget these blocks.
	return &wire.DeleteBlocksReply{Copies: uint64(deleted)}, current.store.Flush(ctx)
}

// checkHistory refuses a delete that rests on another history than the one under which this server stored its blocks.
func (s *Server) checkHistory(ctx context.Context, shard uint32, mark *wire.HistoryMark) error {
	const patience = 10 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return s.meta.CheckHistory(ctx, shard, mark)
}

func (s *Server) list(_ context.Context, current *session, request *wire.ListBlocksRequest) (*wire.ListBlocksReply, error) {
	after, err := parseKeys(request.After, 0, 1)
	if err != nil {
		return nil, err
	}
	keys, err := current.store.List(append(after, wire.BlockKey{})[0], wire.MaxBlockBatch)
	return &wire.ListBlocksReply{Keys: wire.JoinKeys(keys)}, err
}

func (s *Server) reclaim(ctx context.Context, current *session, request *wire.ReclaimRequest) (*wire.ReclaimReply, error) {
	reply := &wire.ReclaimReply{LastPack: request.LastPack}
	if reply.LastPack == 0 {
		current.store.DropPadding()
		reply.LastPack = current.store.LastPack()
	}
	ctx, release := current.bind(ctx)
	defer release()
	if request.Erase != 0 {
		number, freed, err := current.store.Erase(ctx, request.Erase, request.Erased, reply.LastPack)
		reply.FreedBytes, reply.More, reply.Erased = uint64(freed), number != 0, &number
		return reply, err
	}
	freed, more, err := current.store.Reclaim(ctx, eagerDeadShare, reply.LastPack)
	reply.FreedBytes, reply.More = uint64(freed), more
	return reply, err
}

func (s *Server) status(_ context.Context, current *session, request *wire.BlockStatusRequest) (*wire.BlockStatusReply, error) {
	reply, err := current.repairer.Status(request)
	if request.Peer == "" {
		reply.InReserve, reply.StoppedFolders = s.reserve.State(diskOf(current.store))
		reply.LostBlocks += uint64(len(current.missing.list(sureAfter)))
		reply.Problem, reply.Keeper = s.problem(current), s.keepers.Status()
		for _, server := range s.peers.Layout().Servers {
			if current.repairer.Gone(server.Name) {
				reply.GivenUp = append(reply.GivenUp, server.Name)
			}
		}
	} else if !s.meta.InTouch() {
		reply.Full = true // It takes no copies for now, and has lost none.
	} else if trouble := current.store.Trouble(); trouble != nil {
		reply.Problem = trouble.Error()
	}
	return reply, err
}
