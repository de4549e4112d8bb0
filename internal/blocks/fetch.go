package blocks

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"vouch/internal/blocks/pack"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// fetchBytes at once bound the memory that repair takes. Small blocks come many to an fsync, or each few would wait for one.
	fetchBytes, leastFetch = 16 * wire.BlockSize, 128 << 10
	// leastUpkeep is what any block costs the saves that it gives way to.
	leastUpkeep = 64 << 10
	supplyTime  = 10 * time.Second
)

// errAbandoned ends a pull whose caller has left. Those who shared it try again.
var errAbandoned = errors.New("the fetch was abandoned")

// fetch gets the blocks that this server lacks from the others, or failing
// that from devices. Pulling means that a block travels once, however many of
// its holders ask at the same moment.
func (s *Server) fetch(ctx context.Context, current *session, request *wire.ProbeRequest) (*wire.ProbeReply, error) {
	keys, err := parseProbe(request)
	if err != nil {
		return nil, err
	}
	if request.Lengths != nil && len(request.Lengths) != len(keys) {
		return nil, rpc.Errorf(rpc.Invalid, "%d lengths for %d keys", len(request.Lengths), len(keys))
	}
	ctx, release := current.bind(ctx)
	defer release()
	wanted := make([]pack.Block, len(keys))
	for i, key := range keys {
		if wanted[i].Key = key; request.Stamps != nil {
			wanted[i].Stamp = request.Stamps[i]
		}
	}
	turns := ctx
	if request.WaitNs > 0 {
		var cancel context.CancelFunc
		turns, cancel = context.WithTimeout(ctx, time.Duration(request.WaitNs))
		defer cancel()
	}
	job := &fetching{Server: s, store: current.store, spare: request.Spare}
	lost, unreached := job.pull(ctx, turns, wanted, request.Lengths)
	if lost = s.referenced(ctx, lost); len(lost) > 0 {
		s.askDevices(ctx, lost)
		job.pull(ctx, ctx, lost, nil)
	}
	reply, err := current.repairer.Answer(keys, request.Stamps, request.Depth)
	for i, state := range reply.States {
		if _, refused := job.refused.Load(keys[i]); refused && state == wire.CopyState_ABSENT {
			reply.States[i] = wire.CopyState_NO_ROOM
		}
	}
	reply.Unreached = uint32(unreached)
	return reply, err
}

// fetching is one request's work.
type fetching struct {
	*Server
	store   *pack.Store
	spare   bool
	refused sync.Map // The keys that the reserve has turned away.
}

// pull returns the blocks for which no server gave a good copy, and how many had yet to get their turn when turns ended.
func (f *fetching) pull(ctx, turns context.Context, wanted []pack.Block, lengths []uint32) (lost []pack.Block, unreached int) {
	var mu sync.Mutex
	var pulls sync.WaitGroup
	for i, block := range wanted {
		found, _ := f.store.Look(block.Key)
		mends := found.State == wire.CopyState_BAD
		if found.State == wire.CopyState_GOOD || !mends && f.store.Full() {
			continue
		} else if f.spare && !mends && !f.reserve.Spares(diskOf(f.store), wire.BlockSize) {
			f.refused.Store(block.Key, nil)
			continue
		}
		size := wire.BlockSize
		if block.Spare = f.spare && !mends; lengths != nil {
			size = int(min(cmp.Or(lengths[i], wire.BlockSize), wire.BlockSize))
		}
		if ctx.Err() != nil || !f.throttle.Begin(turns, size, !block.Spare) {
			unreached = len(wanted) - i
			break
		}
		room := int64(max(size, leastFetch))
		if f.fetchRoom.Acquire(ctx, room) != nil {
			f.throttle.End(size, 0)
			unreached = len(wanted) - i
			break
		}
		pulls.Go(func() {
			bytes, err := 0, errAbandoned
			defer func() { f.fetchRoom.Release(room); f.throttle.End(size, bytes) }()
			for errors.Is(err, errAbandoned) && ctx.Err() == nil {
				_, err, _ = f.fetches.Do(string(block.Key.Append(nil)), func() (_ any, err error) {
					bytes, err = f.pullOne(ctx, block)
					return nil, err
				})
			}
			if block.Spare && bytes > 0 {
				f.upkeep.After(ctx, max(bytes, leastUpkeep))
			}
			if err != nil && ctx.Err() == nil {
				mu.Lock()
				defer mu.Unlock()
				lost = append(lost, block)
			}
		})
	}
	pulls.Wait()
	return lost, unreached
}

// pullOne fails only for want of a source. The answer to the fetch shows the rest.
func (f *fetching) pullOne(ctx context.Context, block pack.Block) (bytes int, _ error) {
	local, _ := f.store.Look(block.Key)
	if local.State == wire.CopyState_GOOD {
		return 0, nil
	}
	found, err := f.peers.GetBlock(ctx, block.Key.Folder, block.Key.Hash)
	if err != nil && ctx.Err() != nil {
		return 0, errAbandoned
	} else if err != nil {
		return 0, err
	}
	block.Data, block.Compressed = found.Smallest()
	if bytes = len(block.Data); f.spare && local.State != wire.CopyState_BAD {
		if !f.reserve.TakeSpare(diskOf(f.store), int64(bytes)) {
			f.refused.Store(block.Key, nil)
			return bytes, nil
		}
		defer f.reserve.Done(int64(bytes))
	}
	if err := f.collected.putRepaired(f.store, block, f.cfg.Clock()); err != nil {
		if errors.Is(err, pack.ErrFull) {
			f.repairWantsRoom.Store(true)
		}
		f.complaints.Do(func() { f.cfg.Logger.Warn("cannot store a repaired block", "error", err) })
	}
	return bytes, nil
}

// askDevices has every gateway ask its members for blocks, and store what they send.
func (s *Server) askDevices(ctx context.Context, lost []pack.Block) {
	s.cfg.Logger.Warn("asking devices for blocks that no server can supply", "blocks", len(lost), "first", lost[0].Key)
	s.metrics.wanted.Add(float64(len(lost)))
	hashes := map[uint64][]wire.Hash{}
	for _, block := range lost {
		hashes[block.Key.Folder] = append(hashes[block.Key.Folder], block.Key.Hash)
	}
	ctx, cancel := context.WithTimeout(ctx, supplyTime)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for _, server := range s.meta.Map().GetServers() {
		if server.Role != string(identity.Gateway) {
			continue
		}
		calls.Go(func() {
			gateway := s.cfg.Dialer.Client(server.Address, identity.Gateway, nil)
			defer gateway.Close()
			for folder, wanted := range hashes {
				if _, err := wire.GatewayWant.Do(ctx, gateway, &wire.Wanted{Folder: folder, Hashes: wire.JoinHashes(wanted)}); err != nil {
					s.cfg.Logger.Debug("a gateway could not ask for blocks", "gateway", server.Name, "error", err)
				}
			}
		})
	}
}
