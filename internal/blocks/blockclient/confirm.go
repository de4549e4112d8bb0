package blockclient

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"vouch/internal/blocks/placement"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// spreadsAtOnce bounds the memory that one call's copying takes.
	spreadsAtOnce = 4
	// A round of either takes a slow disk a few seconds.
	lookupsAtOnce, readsAtOnce = 4096, 64
)

// inquiry is how to look for blocks, and what to do about them.
type inquiry struct {
	depth wire.ProbeRequest_Depth
	// stamp is for the copies that are found, and epoch for those that are made
	// from a single good one. Zero stamps none, and makes none. A cold block needs no copy unless it is to be stamped.
	stamp, epoch uint64
	// likelyNew lets two servers call a block missing: new content must not cost a call to every one.
	likelyNew bool
	keep      bool
	// final is for an answer that is not asked for again, so a server that is down must not make a block missing.
	final bool
}

// Confirm has two servers read each block again and stamp it with epoch. It
// returns the hashes that have to be Put. Where it meets a single good copy, or several in one zone, it
// makes the others itself.
func (c *Client) Confirm(ctx context.Context, folder, epoch uint64, hashes []wire.Hash) (missing []wire.Hash, err error) {
	return c.probe(ctx, folder, hashes, inquiry{depth: wire.ProbeRequest_REREAD, stamp: epoch, epoch: epoch, likelyNew: true})
}

// Present is Confirm for blocks that are expected to exist. It believes the
// servers' indexes instead of reading, and looks on every server that answers
// before it calls a block missing. With an epoch of zero it changes nothing, and ignores zones.
func (c *Client) Present(ctx context.Context, folder, epoch uint64, hashes []wire.Hash) (missing []wire.Hash, err error) {
	return c.probe(ctx, folder, hashes, inquiry{stamp: epoch, epoch: epoch})
}

// Sound is Present with an epoch of zero, but has the servers read each block. They then mend the bad copies that they meet.
func (c *Client) Sound(ctx context.Context, folder uint64, hashes []wire.Hash) (missing []wire.Hash, err error) {
	return c.probe(ctx, folder, hashes, inquiry{depth: wire.ProbeRequest_REREAD})
}

// Gone is Present with an epoch of zero, for a caller that asks only once. While a server is down,
// one good copy is enough, and with none the error is ErrUnavailable.
func (c *Client) Gone(ctx context.Context, folder uint64, hashes []wire.Hash) (missing []wire.Hash, err error) {
	return c.probe(ctx, folder, hashes, inquiry{final: true})
}

// Inherited is Present for blocks that a retained revision names, and which so need no stamp.
func (c *Client) Inherited(ctx context.Context, folder, epoch uint64, hashes []wire.Hash) (missing []wire.Hash, err error) {
	return c.probe(ctx, folder, hashes, inquiry{epoch: epoch})
}

// Keep starts the grace of each block again, where the servers have it.
func (c *Client) Keep(ctx context.Context, folder uint64, hashes []wire.Hash) error {
	_, err := c.probe(ctx, folder, hashes, inquiry{keep: true})
	return err
}

// Secure is Confirm for a caller that has no bytes to Put. A block is lost only
// if every server says so: while one might have it, the error is ErrUnavailable.
func (c *Client) Secure(ctx context.Context, folder, epoch uint64, hashes []wire.Hash) (lost []wire.Hash, err error) {
	missing, err := c.Confirm(ctx, folder, epoch, hashes)
	if err != nil {
		return nil, err
	}
	return c.spread(ctx, folder, epoch, missing)
}

// Rotten is Gone, but has the servers read each block.
func (c *Client) Rotten(ctx context.Context, folder uint64, hashes []wire.Hash) (missing []wire.Hash, err error) {
	return c.probe(ctx, folder, hashes, inquiry{final: true, depth: wire.ProbeRequest_REREAD})
}

// probe asks in rounds, so that no number of blocks makes a server seem slow, or holds up others' calls to it.
func (c *Client) probe(ctx context.Context, folder uint64, hashes []wire.Hash, how inquiry) (missing []wire.Hash, err error) {
	atOnce := lookupsAtOnce
	if how.depth != wire.ProbeRequest_INDEX {
		atOnce = readsAtOnce
	}
	for some := range slices.Chunk(hashes, atOnce) {
		absent, err := c.probeRound(ctx, folder, some, how)
		if err == nil && !how.likelyNew && !how.keep && c.recallAll(ctx, folder, absent) {
			absent, err = c.probeRound(ctx, folder, absent, how)
		}
		if err != nil {
			return nil, err
		}
		missing = append(missing, absent...)
	}
	return missing, nil
}

func (c *Client) probeRound(ctx context.Context, folder uint64, hashes []wire.Hash, how inquiry) (missing []wire.Hash, err error) {
	layout, each := c.Layout(), weight(nil)
	if how.depth != wire.ProbeRequest_INDEX {
		each = smallBatchBytes / 16 // Reading takes time, so calls are kept short.
	}
	p := &poll{ballots: make([]ballot, len(hashes)), zoned: layout.Zoned() && how.epoch != 0}
	keys, servers := make([]wire.BlockKey, len(hashes)), make([]int, len(hashes))
	for i, hash := range hashes {
		keys[i] = wire.BlockKey{Folder: folder, Hash: hash}
		c.flights.await(ctx, keys[i])
		p.ballots[i] = ballot{unasked: c.rank(layout.Order(placement.PartitionOf(hash))), weight: each}
		servers[i] = len(p.ballots[i].unasked)
	}
	p.hopeless = func(b *ballot) bool { return how.settles(b, p.overdue) }
	ask := func(q *question) (*link, sender) {
		request := &wire.ProbeRequest{
			Keys: wire.JoinKeys(pick(keys, q.ballots)), Depth: how.depth, Stamps: slices.Repeat([]uint64{how.stamp}, len(q.ballots)), Keep: how.keep,
		}
		return q.to.small, func(conn *rpc.Conn, done func(*wire.ProbeReply, error)) { wire.ProbeBlocks.Start(conn, request, done) }
	}
	if err := c.run(ctx, p, ask); err != nil {
		return nil, err
	}
	var short []wire.Hash
	for i := 0; i < len(keys) && how.stamp == 0 && !how.keep && !how.likelyNew; i++ {
		if !p.confirmed(&p.ballots[i]) {
			short = append(short, hashes[i])
		}
	}
	cold, err := c.inVault(ctx, folder, short, how.depth != wire.ProbeRequest_INDEX)
	if err != nil {
		return nil, err
	}
	var single []wire.Hash
	for i, b := range p.ballots {
		switch mayBeElsewhere := how.final && b.answers() < servers[i]; {
		case p.confirmed(&b), mayBeElsewhere && b.good > 0, cold[hashes[i]]:
		case b.answers() < placement.Quorum, mayBeElsewhere:
			return nil, unavailable(p.failure)
		case b.good == 0 || how.epoch == 0:
			missing = append(missing, hashes[i])
		default:
			single = append(single, hashes[i])
		}
	}
	lost, err := c.spread(ctx, folder, how.epoch, single)
	if err != nil {
		return nil, err
	}
	return append(missing, lost...), nil
}

// settles reports whether a ballot without a quorum need not hear from the other servers.
func (how inquiry) settles(b *ballot, overdue bool) bool {
	if b.answers() < placement.Quorum {
		return false
	}
	if b.good == 0 {
		// Much of what is to be kept has yet to be sent, so it is sought only on its homes and their stand-ins.
		return how.likelyNew && b.bad == 0 || how.keep && b.absent >= 2*placement.Copies
	}
	// Copying is quicker than waiting for the one server, or the one zone, that is silent.
	return overdue && how.epoch != 0 && (len(b.unasked) == 0 || len(b.waiting) > 1) &&
		!slices.ContainsFunc(b.waiting, func(to *peer) bool { return to.at.zone != b.waiting[0].at.zone })
}

// spread puts each block again, from any good copy. It returns those that have none.
func (c *Client) spread(ctx context.Context, folder, epoch uint64, hashes []wire.Hash) (lost []wire.Hash, err error) {
	gone := make([]bool, len(hashes))
	var spreads errgroup.Group
	spreads.SetLimit(spreadsAtOnce)
	for i, hash := range hashes {
		spreads.Go(func() error {
			block, err := c.GetBlock(ctx, folder, hash)
			if err == nil {
				return c.Put(ctx, folder, epoch, block)
			}
			if gone[i] = errors.Is(err, ErrNotFound); gone[i] {
				return nil
			}
			return err
		})
	}
	err = spreads.Wait()
	for i, hash := range hashes {
		if gone[i] {
			lost = append(lost, hash)
		}
	}
	return lost, err
}
