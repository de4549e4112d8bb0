package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// evidence sorts a commit's blocks by what it takes to be sure of them.
type evidence struct {
	inline    []*wire.Block // To be stored.
	receipted []wire.Hash   // Just written or read for this device: to be found and stamped.
	inherited []wire.Hash   // Said to be retained, which the shard will check: to be found.
	unknown   []wire.Hash   // To be read again and stamped.
}

// commit proposes ops once every block that they name is on two servers.
func (s *Server) commit(ctx context.Context, c *session, request *wire.CommitRequest) (*wire.CommitReply, error) {
	began, folder := time.Now(), request.Folder
	if len(request.Ops) == 0 || len(request.Ops) > wire.MaxCommitOps {
		return nil, rpc.Errorf(rpc.Invalid, "a commit needs 1 to %d ops, not %d", wire.MaxCommitOps, len(request.Ops))
	}
	if slices.ContainsFunc(request.Ops, (*wire.Op).Altered) {
		return nil, rpc.Errorf(rpc.Corrupt, "an op does not match its checksum")
	}
	if err := c.device.current().checkRestored(request); err != nil {
		return nil, err
	}
	sh, err := s.servingShard(folder)
	if err != nil {
		return nil, err
	}
	lengths := blockLengths(request.Ops)
	e, err := sortBlocks(request, lengths, func(hash wire.Hash) bool { return s.cache.hasReceipt(folder, c.device, hash) })
	if err != nil {
		return nil, err
	}
	bytesEach := deliveryBytes(len(request.Ops), e, lengths)
	place, err := s.reserveDelivery(ctx, folder, bytesEach)
	if err != nil {
		return nil, err
	}
	defer place.Leave()
	for {
		epoch := sh.epoch.Load()
		missing, err := s.confirm(ctx, folder, epoch, e, lengths)
		if err != nil {
			return nil, err
		}
		if len(missing) > 0 {
			bytesEach = 0
		}
		if err := s.relayAhead(ctx, folder, checked(e.inline, missing), bytesEach); err != nil {
			return nil, err
		}
		if len(missing) > 0 {
			s.noteWaste(request, nil)
			s.cache.giveReceipts(folder, c.device, except(slices.Concat(hashesOf(e.inline), e.unknown), missing))
			return &wire.CommitReply{Missing: wire.JoinHashes(missing)}, nil
		}
		if err := s.permits(c.device, folder, wire.Permission_WRITE); err != nil {
			return nil, err
		}
		proposed := time.Now()
		reply, err := s.propose(ctx, c.device, &wire.ShardCommit{
			Folder: folder, Device: c.device.peer.Name, Ops: request.Ops, Epoch: epoch, Unstamped: wire.JoinHashes(e.inherited),
			SentNs: request.SentNs,
		})
		if !reply.GetReconfirm() {
			s.noteWaste(request, reply.GetOutcomes())
		}
		if err != nil {
			return nil, err
		}
		s.metrics.waited("shard", time.Since(proposed))
		if !reply.Reconfirm {
			s.cache.spendReceipts(folder, c.device, e.receipted)
			s.load.returns.took.Store(int64(time.Since(began)))
			s.metrics.committed(len(request.Ops), time.Since(began))
			return &wire.CommitReply{Outcomes: reply.Outcomes}, nil
		}
		s.metrics.reconfirmations.Inc()
		sh.raiseEpoch(reply.Epoch)
		e = evidence{receipted: slices.Concat(hashesOf(e.inline), e.receipted, e.unknown), unknown: e.inherited}
	}
}

// blockLengths maps each block of the well-formed ops to its length. The shard refuses the other ops.
func blockLengths(ops []*wire.Op) map[wire.Hash]int {
	lengths := map[wire.Hash]int{}
	for _, op := range ops {
		if op.Check() == nil {
			for i := range wire.BlockCount(op.Content.GetSize()) {
				lengths[op.Content.BlockHash(i)] = op.Content.BlockLength(i)
			}
		}
	}
	return lengths
}

func sortBlocks(request *wire.CommitRequest, named map[wire.Hash]int, hasReceipt func(wire.Hash) bool) (e evidence, err error) {
	if err := checkBlocks(request.Blocks); err != nil {
		return e, err
	}
	sorted := make(map[wire.Hash]bool, len(named))
	first := func(hash wire.Hash) bool {
		_, isNamed := named[hash]
		seen := sorted[hash]
		sorted[hash] = true
		return isNamed && !seen
	}
	for _, block := range request.Blocks {
		if first(wire.Hash(block.Hash)) {
			e.inline = append(e.inline, block)
		}
	}
	e.inherited = slices.DeleteFunc(wire.SplitHashes(request.Inherited), func(hash wire.Hash) bool { return !first(hash) })
	for hash := range named {
		if !sorted[hash] {
			e.addStored(hash, hasReceipt(hash))
		}
	}
	return e, nil
}

func (e *evidence) addStored(hash wire.Hash, hasReceipt bool) {
	if hasReceipt {
		e.receipted = append(e.receipted, hash)
	} else {
		e.unknown = append(e.unknown, hash)
	}
}

// confirm does all the checks at once, and returns the blocks that the device has to send.
func (s *Server) confirm(ctx context.Context, folder, epoch uint64, e evidence, lengths map[wire.Hash]int) ([]wire.Hash, error) {
	if len(e.inline) > 0 {
		place, err := awaitTurn(ctx, s, "line", s.load.stores, folder, max(wire.DataBytes(e.inline...), leastStore), 0)
		if err != nil {
			return nil, err
		}
		defer place.Leave()
	}
	entered := time.Now()
	defer func() { s.metrics.waited("store", time.Since(entered)) }()
	var checks errgroup.Group
	var mu sync.Mutex
	var missing []wire.Hash
	check := func(hashes []wire.Hash, find func(context.Context, uint64, uint64, []wire.Hash) ([]wire.Hash, error), stamp uint64) {
		if len(hashes) == 0 {
			return
		}
		checks.Go(func() error {
			absent, err := find(ctx, folder, stamp, hashes)
			mu.Lock()
			defer mu.Unlock()
			missing = append(missing, absent...)
			return err
		})
	}
	check(e.receipted, s.blocks.Present, epoch)
	check(e.inherited, s.blocks.Inherited, epoch)
	check(e.unknown, s.blocks.Confirm, epoch)
	baseless, storeErr := s.store(ctx, &storing{folder: folder, epoch: epoch, lengths: lengths}, e.inline)
	if err := checks.Wait(); storeErr == nil {
		return append(missing, baseless...), err
	}
	return nil, storeErr
}

// checked returns the blocks that have been stored, and so match their hashes.
func checked(blocks []*wire.Block, missing []wire.Hash) []*wire.Block {
	if len(missing) == 0 {
		return blocks
	}
	return slices.DeleteFunc(slices.Clone(blocks), func(block *wire.Block) bool { return slices.Contains(missing, wire.Hash(block.Hash)) })
}

func hashesOf(blocks []*wire.Block) []wire.Hash {
	hashes := make([]wire.Hash, len(blocks))
	for i, block := range blocks {
		hashes[i] = wire.Hash(block.Hash)
	}
	return hashes
}

// except returns hashes without the unwanted ones, in place.
func except(hashes, unwanted []wire.Hash) []wire.Hash {
	set := make(map[wire.Hash]bool, len(unwanted))
	for _, hash := range unwanted {
		set[hash] = true
	}
	return slices.DeleteFunc(hashes, func(hash wire.Hash) bool { return set[hash] })
}
