package blocks

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"vouch/internal/blocks/pack"
	"vouch/internal/identity"
	"vouch/internal/wire"
)

const (
	// fetchesAtOnce bounds the memory that repair takes, and its share of the disk.
	fetchesAtOnce = 16
	supplyTime    = 10 * time.Second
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
	ctx, release := current.bind(ctx)
	defer release()
	wanted := make([]pack.Block, len(keys))
	for i, key := range keys {
		if wanted[i].Key = key; request.Stamps != nil {
			wanted[i].Stamp = request.Stamps[i]
		}
	}
	if request.Spare {
		wanted = s.withinShares(current.store, wanted)
	}
	if lost := s.referenced(ctx, s.pull(ctx, current.store, wanted)); len(lost) > 0 {
		s.askDevices(ctx, lost)
		s.pull(ctx, current.store, lost)
	}
	return current.repairer.Answer(keys, request.Stamps, request.Depth)
}

// withinShares leaves out the new blocks of folders that the reserve has stopped here, or they would fill it for everyone.
func (s *Server) withinShares(store *pack.Store, blocks []pack.Block) []pack.Block {
	_, stopped := s.reserve.State(diskOf(store))
	return slices.DeleteFunc(blocks, func(block pack.Block) bool {
		if !slices.Contains(stopped, block.Key.Folder) {
			return false
		}
		found, _ := store.Look(block.Key)
		return found.State == wire.CopyState_ABSENT
	})
}

// pull returns the blocks for which no server gave a good copy.
func (s *Server) pull(ctx context.Context, store *pack.Store, wanted []pack.Block) (lost []pack.Block) {
	var mu sync.Mutex
	var pulls sync.WaitGroup
	for _, block := range wanted {
		if ctx.Err() != nil {
			break
		} else if found, _ := store.Look(block.Key); found.State != wire.CopyState_BAD && store.Full() {
			continue
		}
		s.fetchSlots <- struct{}{}
		pulls.Go(func() {
			defer func() { <-s.fetchSlots }()
			err := errAbandoned
			for errors.Is(err, errAbandoned) && ctx.Err() == nil {
				_, err, _ = s.fetches.Do(string(block.Key.Append(nil)), func() (any, error) { return nil, s.pullOne(ctx, store, block) })
			}
			if err != nil && ctx.Err() == nil {
				mu.Lock()
				defer mu.Unlock()
				lost = append(lost, block)
			}
		})
	}
	pulls.Wait()
	return lost
}

// pullOne fails only for want of a source. The answer to the fetch shows the rest.
func (s *Server) pullOne(ctx context.Context, store *pack.Store, block pack.Block) error {
	if found, _ := store.Look(block.Key); found.State == wire.CopyState_GOOD {
		return nil
	}
	found, err := s.peers.GetBlock(ctx, block.Key.Folder, block.Key.Hash)
	if err != nil && ctx.Err() != nil {
		return errAbandoned
	} else if err != nil {
		return err
	}
	block.Data, block.Compressed = found.Smallest()
	if err := s.collected.putRepaired(store, block, s.cfg.Clock()); err != nil {
		if errors.Is(err, pack.ErrFull) {
			s.repairWantsRoom.Store(true)
		}
		s.complaints.Do(func() { s.cfg.Logger.Warn("cannot store a repaired block", "error", err) })
	}
	return nil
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
