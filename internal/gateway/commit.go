package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/gateway/series"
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

// commit answers one that is out of turn without an error, so that the device sends it again at once.
func (s *Server) commit(ctx context.Context, c *session, request *wire.CommitRequest) (*wire.CommitReply, error) {
	if len(request.Ops) == 0 || len(request.Ops) > wire.MaxCommitOps {
		return nil, rpc.Errorf(rpc.Invalid, "a commit needs 1 to %d ops, not %d", wire.MaxCommitOps, len(request.Ops))
	}
	if err := checkBlocks(request.Blocks); err != nil {
		return nil, err
	}
	reply := &wire.CommitReply{Ordered: true}
	turn, err := c.device.series.Join(request)
	if err == nil {
		defer turn.Leave()
		err = s.commitInTurn(ctx, c.device, turn, request, reply)
	}
	if err != nil && !errors.Is(err, series.ErrOutOfTurn) {
		return nil, err
	}
	return reply, nil
}

// commitInTurn proposes ops once every block that they name is on two servers.
func (s *Server) commitInTurn(ctx context.Context, d *device, turn *series.Member, request *wire.CommitRequest, reply *wire.CommitReply) error {
	began, folder := time.Now(), request.Folder
	if slices.ContainsFunc(request.Ops, (*wire.Op).Altered) {
		return rpc.Errorf(rpc.Corrupt, "an op does not match its checksum")
	}
	if err := d.current().checkRestored(request); err != nil {
		return err
	}
	sh, err := s.servingShard(folder)
	if err != nil {
		return err
	}
	leave, err := s.enterCommit(folder)
	if err != nil {
		return err
	}
	defer leave()
	lengths := blockLengths(request.Ops)
	carried, err := turn.AwaitEarlier(ctx, needs(request, lengths))
	if err != nil {
		return err
	}
	e := sortBlocks(request, lengths, carried, func(hash wire.Hash) bool { return s.cache.hasReceipt(folder, d, hash) })
	bytesEach := deliveryBytes(len(request.Ops), e, lengths)
	place, err := s.reserveDelivery(ctx, folder, bytesEach)
	if err != nil {
		return err
	}
	defer place.Leave()
	if err := turn.AwaitBlocks(ctx); err != nil {
		return err
	}
	// It is relayed once: if it waited for room again after each new epoch, it might never be proposed in time.
	ahead := &relaying{
		server: s, follows: request.Number > 0,
		request: &wire.Carry{Folder: folder, Blocks: e.inline, Op: request.Ops[0].GetId(), BytesEach: uint32(bytesEach)},
	}
	for {
		epoch := sh.epoch.Load()
		job := &storing{folder: folder, epoch: epoch, lengths: lengths}
		if len(e.unknown) == 0 { // Nothing more is likely to be missing, so the relay need not wait for the block servers.
			job.checked = func(baseless []wire.Hash) { ahead.start(ctx, baseless) }
		}
		missing, err := s.confirm(ctx, job, e)
		if err != nil {
			return err
		}
		place.Expire(sharedHold)
		turn.Stored(len(missing) > 0)
		if err := ahead.finish(ctx, missing); err != nil {
			return err
		}
		place.Expire(deliverySpan) // Or one shard's election would hold up all folders.
		var answer *wire.ShardCommitReply
		ready := time.Now()
		if len(missing) == 0 {
			answer, err = turn.Propose(ctx, &wire.ShardCommit{
				Folder: folder, Device: d.peer.Name, Ops: request.Ops, Epoch: epoch, Unstamped: wire.JoinHashes(e.inherited),
				SentNs: request.SentNs,
			}, func(ctx context.Context, commit *wire.ShardCommit) (*wire.ShardCommitReply, error) {
				if err := s.permits(d, folder, wire.Permission_WRITE); err != nil {
					return nil, err
				}
				proposed := time.Now()
				defer func() { s.metrics.waited("shard", time.Since(proposed)) }()
				return s.propose(ctx, d, request.BrakeUsed, commit)
			})
		}
		if !answer.GetReconfirm() {
			s.noteWaste(request, answer.GetOutcomes())
		}
		if len(missing) > 0 || errors.Is(err, series.ErrOutOfTurn) {
			s.cache.giveReceipts(folder, d, except(slices.Concat(hashesOf(e.inline), e.unknown), missing))
			reply.Missing, reply.Stored = wire.JoinHashes(missing), true
			return nil
		} else if err != nil {
			return err
		}
		if request.Number > 0 {
			s.metrics.waited("behind_earlier", time.Since(ready))
		}
		if !answer.Reconfirm {
			s.cache.spendReceipts(folder, d, e.receipted)
			s.load.returns.took.Store(int64(time.Since(began)))
			s.metrics.committed(len(request.Ops), time.Since(began))
			reply.Outcomes, reply.Unlimited, reply.BrakeUsed = answer.Outcomes, answer.Unlimited, answer.GetBrake().GetUsed()
			return nil
		}
		s.metrics.reconfirmations.Inc()
		sh.raiseEpoch(answer.Epoch)
		e = evidence{receipted: slices.Concat(hashesOf(e.inline), e.receipted, e.unknown), unknown: e.inherited}
	}
}

// needs returns a test for the blocks that a commit names or patches, and does not bring.
func needs(request *wire.CommitRequest, named map[wire.Hash]int) func(wire.Hash) bool {
	var inline map[wire.Hash]bool // False for a base. Most commits are alone, and are never asked.
	return func(hash wire.Hash) bool {
		if inline == nil {
			inline = make(map[wire.Hash]bool, len(request.Blocks))
			for _, block := range slices.Backward(request.Blocks) {
				if inline[wire.Hash(block.Hash)] = true; block.Patch != nil {
					inline[wire.Hash(block.Patch.Base)] = false
				}
			}
		}
		if brought, known := inline[hash]; known {
			return !brought
		}
		_, isNamed := named[hash]
		return isNamed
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

// sortBlocks takes the blocks that earlier commits of the series have just stored as carried. No revision may name those yet.
func sortBlocks(request *wire.CommitRequest, named map[wire.Hash]int, carried []wire.Hash, hasReceipt func(wire.Hash) bool) (e evidence) {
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
	e.receipted = slices.DeleteFunc(carried, func(hash wire.Hash) bool { return !first(hash) })
	e.inherited = slices.DeleteFunc(wire.SplitHashes(request.Inherited), func(hash wire.Hash) bool { return !first(hash) })
	for hash := range named {
		if !sorted[hash] {
			e.addStored(hash, hasReceipt(hash))
		}
	}
	return e
}

func (e *evidence) addStored(hash wire.Hash, hasReceipt bool) {
	if hasReceipt {
		e.receipted = append(e.receipted, hash)
	} else {
		e.unknown = append(e.unknown, hash)
	}
}

// confirm does all the checks at once, and returns the blocks that the device has to send.
func (s *Server) confirm(ctx context.Context, job *storing, e evidence) ([]wire.Hash, error) {
	var checks errgroup.Group
	var mu sync.Mutex
	var missing []wire.Hash
	check := func(hashes []wire.Hash, find func(context.Context, uint64, uint64, []wire.Hash) ([]wire.Hash, error)) {
		if len(hashes) == 0 {
			return
		}
		checks.Go(func() error {
			absent, err := find(ctx, job.folder, job.epoch, hashes)
			mu.Lock()
			defer mu.Unlock()
			missing = append(missing, absent...)
			return err
		})
	}
	check(e.receipted, s.blocks.Present)
	check(e.inherited, s.blocks.Inherited)
	check(e.unknown, s.blocks.Confirm)
	baseless, storeErr := s.storeInTurn(ctx, job, e.inline)
	if err := checks.Wait(); storeErr == nil {
		return append(missing, baseless...), err
	}
	return nil, storeErr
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
