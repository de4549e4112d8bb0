package blockclient

import (
	"context"
	"fmt"
	"time"

	"vouch/internal/blocks/placement"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// reading is news from one server: the block, a failure, or that the block is
// large and on its way.
type reading struct {
	data  []byte
	err   error
	large bool
}

// Get returns a block's bytes, checked against its hash. If no server has them
// it returns ErrNotFound, and if some did not answer, ErrUnavailable.
func (c *Client) Get(ctx context.Context, folder uint64, hash wire.Hash) ([]byte, error) {
	key := wire.BlockKey{Folder: folder, Hash: hash}
	peers := c.rank(c.Layout().Order(placement.PartitionOf(hash)), (*peer).downOrSlow)
	if len(peers) == 0 {
		return nil, ErrUnavailable
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	news := make(chan reading, 2*len(peers))
	patience := c.smallReads.patience()
	hedge := time.NewTimer(patience)
	defer hedge.Stop()
	asked, failed, verdict := 0, 0, error(ErrNotFound)
	askNext := func() {
		if asked < len(peers) {
			go c.read(ctx, peers[asked], key, news)
			asked++
			hedge.Reset(patience)
		}
	}
	for askNext(); failed < len(peers); {
		select {
		case r := <-news:
			switch {
			case r.large:
				hedge.Reset(c.largeReads.patience())
			case r.err == nil:
				return r.data, nil
			default:
				if !hasNoGoodCopy(r.err) {
					verdict = unavailable(r.err)
				}
				failed++
				askNext()
			}
		case <-hedge.C:
			c.hedges.Inc()
			peers[asked-1].slow.start(slowFor)
			c.doubt(peers[asked-1])
			patience = min(2*patience, c.smallReads.most)
			askNext()
		case <-ctx.Done():
			return nil, unavailable(ctx.Err())
		}
	}
	return nil, fmt.Errorf("block %s: %w", hash, verdict)
}

func hasNoGoodCopy(err error) bool {
	code := rpc.CodeOf(err)
	return code == rpc.NotFound || code == rpc.Corrupt
}

func (c *Client) read(ctx context.Context, p *peer, key wire.BlockKey, news chan<- reading) {
	raw, began, times := key.Append(nil), time.Now(), &c.smallReads
	reply, err := wire.ReadBlock.Do(ctx, p.small, &wire.ReadBlockRequest{Key: raw, SmallOnly: true})
	if reply.GetLarge() {
		news <- reading{large: true}
		times = &c.largeReads
		reply, err = wire.ReadBlock.Do(ctx, p.largeLink(), &wire.ReadBlockRequest{Key: raw})
	}
	if err == nil {
		times.note(time.Since(began))
	}
	if err == nil && wire.Sum(reply.Data) != key.Hash {
		err = rpc.Errorf(rpc.Corrupt, "block %s changed on its way", key.Hash)
	}
	if err != nil && ctx.Err() == nil && !hasNoGoodCopy(err) {
		p.failed.start(failedFor)
		c.doubt(p)
	}
	news <- reading{data: reply.GetData(), err: err}
}
