package gateway

import (
	"context"
	"errors"
	"time"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/clock"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Blocks that no commit names take room too, so a folder's limits are asked before they are stored.
// Only those inline with a commit go unasked, to spare a save a round of the shard, and only
// while the folder's commits are being taken.
const (
	unlimitedFor = 2 * time.Second        // How long "no quota" is believed.
	askPause     = 100 * time.Millisecond // Between two questions about a folder that the reserve has stopped.
	askTimeout   = time.Second
	wastefulFor  = time.Minute
	overQuotaFor = 25 * time.Second // Longer than a device waits before it asks again.
)

// room is what this gateway knows of one folder's limits.
type room struct {
	unlimited instant // When the shard last said so.
	wasted    instant // When a commit last stored blocks and was not taken.
	stopped   instant // When the reserve was last known to stop it. Clear once it does not.
	overQuota instant // When a save last did not fit.
	asking    clock.Mutex
}

func (s *Server) roomOf(folder uint64) *room {
	r, known := s.rooms.Load(folder)
	if !known {
		r, _ = s.rooms.LoadOrStore(folder, new(room))
	}
	return r.(*room)
}

// overQuota lists the folders that have a save waiting for room. One large save can do that far below the quota.
func (s *Server) overQuota() (folders []uint64) {
	for folder, r := range s.rooms.Range {
		if r.(*room).overQuota.age() < overQuotaFor {
			folders = append(folders, folder.(uint64))
		}
	}
	return folders
}

// admitBlocks fails with a deferral if the blocks, which have one length each, may not be stored now.
func (s *Server) admitBlocks(ctx context.Context, folder uint64, hashes []wire.Hash, lengths []uint32, forSave bool) error {
	r := s.roomOf(folder)
	if err := s.checkReserve(ctx, folder, r); err != nil || r.unlimited.age() < unlimitedFor {
		return err
	}
	asked := time.Now()
	reply, err := s.meta.Admit(ctx, &wire.UsageCommand{Folder: folder, Hashes: wire.JoinHashes(hashes), Lengths: lengths, ForSave: forSave})
	if reply.GetUnlimited() || rpc.CodeOf(err) == rpc.Invalid { // A server that lacks the call has no quotas.
		r.unlimited.set(asked)
		return nil
	}
	return err
}

// checkReserve keeps a stopped folder's retries from the block servers. If one of them took
// each block, repair would copy it into the reserves of the others.
func (s *Server) checkReserve(ctx context.Context, folder uint64, r *room) error {
	if r.stopped.at.Load() == nil {
		return nil
	}
	arrived := time.Now()
	r.asking.Lock()
	defer r.asking.Unlock()
	if known := r.stopped.at.Load(); known != nil && known.Before(arrived) { // Those that waited meanwhile share the answer.
		time.Sleep(askPause - time.Since(*known))
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), askTimeout)
		defer cancel()
		if s.blocks.Stopped(ctx, folder) {
			r.stopped.set(time.Now())
		} else {
			r.stopped.clear()
		}
	}
	if r.stopped.at.Load() == nil {
		return nil
	}
	return blockclient.ErrInReserve
}

// putBlocks stores blocks that have been checked.
func (job *storing) putBlocks(ctx context.Context, blocks []blockclient.Block) (err error) {
	if len(blocks) == 0 {
		return nil
	}
	s, r := job.server, job.server.roomOf(job.folder)
	if job.ahead || r.wasted.age() < wastefulFor {
		hashes, lengths := make([]wire.Hash, len(blocks)), make([]uint32, len(blocks))
		for i, block := range blocks {
			hashes[i], lengths[i] = block.Hash, uint32(len(block.Data))
		}
		err = s.admitBlocks(ctx, job.folder, hashes, lengths, false)
	} else {
		err = s.checkReserve(ctx, job.folder, r)
	}
	if err != nil {
		return err
	}
	if err = s.blocks.Put(ctx, job.folder, job.epoch, blocks...); errors.Is(err, blockclient.ErrInReserve) {
		r.stopped.set(time.Now())
	}
	return err
}

// noteWaste is for a commit whose blocks are stored. It has been taken if each op has made a revision.
func (s *Server) noteWaste(request *wire.CommitRequest, outcomes []*wire.Outcome) {
	taken := len(outcomes) > 0
	for _, outcome := range outcomes {
		taken = taken && outcome.Result != wire.Outcome_REFUSED
	}
	if !taken && len(request.Blocks) > 0 {
		s.roomOf(request.Folder).wasted.set(time.Now())
	}
}

func (s *Server) usage(ctx context.Context, c *session, request *wire.UsageRequest) (*wire.UsageReply, error) {
	if len(request.Folders) == 0 {
		return &wire.UsageReply{}, nil
	}
	for _, folder := range request.Folders {
		if err := s.permits(c.device, folder, wire.Permission_READ); err != nil {
			return nil, err
		}
	}
	return s.meta.Usage(ctx, &wire.UsageRequest{Folders: request.Folders})
}
