package blockclient

import (
	"context"
	"fmt"
	"slices"
	"time"

	"vouch/internal/blocks/placement"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// Put returns nil once each block is fsynced on two servers, in two zones if there are three or more, and stamped with at
// least epoch. The third copy may still be in flight, so the bytes must never change.
func (c *Client) Put(ctx context.Context, folder, epoch uint64, blocks ...Block) error {
	layout := c.Layout()
	p := &poll{ballots: make([]ballot, len(blocks)), zoned: layout.Zoned(), spares: (*peer).lagging}
	if p.thrifty = p.zoned && c.storing.crawls(); p.thrifty {
		p.spares = func(*peer) bool { return true }
	}
	var large []wire.BlockKey
	var sent int
	for i, block := range blocks {
		if len(block.Data) > wire.BlockSize {
			return rpc.Errorf(rpc.Invalid, "a block of %d bytes is over the limit of %d", len(block.Data), wire.BlockSize)
		}
		sent += block.leastBytes()
		key := wire.BlockKey{Folder: folder, Hash: block.Hash}
		partition := placement.PartitionOf(block.Hash)
		servers := layout.WritableWhile(partition, func(server *wire.Server) bool { return !c.peer(server).down() })
		ranked := c.rank(servers)
		twoDo := p.zoned && lacksAZone(ranked, layout.Homes(partition))
		p.ballots[i] = ballot{twoDo: twoDo, unasked: nearQuorum(ranked, p.zoned, farAmong(ranked)), lastResorts: c.rank(layout.LastResorts(partition)), weight: weight(block.Data)}
		if isLarge(block.Data) {
			// Weighing a whole batch, it is given a question of its own.
			p.ballots[i].weight = max(p.ballots[i].weight, smallBatchBytes)
			large = append(large, key)
			c.flights.await(ctx, key)
		}
	}
	defer c.flights.begin(large)()
	p.hopeless = func(b *ballot) bool { return b.bad >= placement.Quorum }
	ask := func(q *question) (*link, sender) {
		batch, over := pick(blocks, q.ballots), q.to.small
		if isLarge(batch[0].Data) {
			over = q.to.largeLink()
		}
		return over, func(conn *rpc.Conn, done func(*wire.ProbeReply, error)) { over.store(conn, folder, epoch, batch, done) }
	}
	moving := c.storing.begin()
	defer time.AfterFunc(crawlAfter, moving.goesOn).Stop()
	if err := c.run(ctx, p, ask); err != nil {
		return err
	}
	c.putSeconds.Observe(time.Since(moving.began).Seconds())
	for i := range p.ballots {
		switch b := &p.ballots[i]; {
		case p.hopeless(b):
			return rpc.Errorf(rpc.Corrupt, "block %s does not match its hash", blocks[i].Hash)
		case p.confirmed(b):
		case b.noRoom:
			return ErrInReserve
		case b.good >= placement.Quorum:
			return fmt.Errorf("a save needs two zones, and only one took it: %w", unavailable(p.failure))
		default:
			return unavailable(p.failure)
		}
	}
	moving.succeeded(sent)
	return nil
}

// lacksAZone reports that the third copy would go to a stand-in in the zone of another. The zones that remain
// carry half as much again as it is, and older blocks have only two copies too.
func lacksAZone(ranked []*peer, homes []*wire.Server) bool {
	return len(ranked) > placement.Copies && !slices.ContainsFunc(homes, ranked[2].is) &&
		(ranked[2].at.zone == ranked[0].at.zone || ranked[2].at.zone == ranked[1].at.zone)
}

// store sends plain bytes until the server has said on this connection that it takes compressed ones.
func (l *link) store(conn *rpc.Conn, folder, epoch uint64, blocks []Block, done func(*wire.ProbeReply, error)) {
	request, takesCompressed := &wire.StoreBlocksRequest{}, l.takesCompressed.Load() == conn
	for _, block := range blocks {
		stamped := &wire.StampedBlock{Key: wire.BlockKey{Folder: folder, Hash: block.Hash}.Append(nil), Stamp: epoch, Data: block.Data}
		if takesCompressed {
			stamped.Data, stamped.Compressed = block.Smallest()
		}
		request.Blocks = append(request.Blocks, stamped)
	}
	wire.StoreBlocks.Start(conn, request, func(reply *wire.ProbeReply, err error) {
		if reply.GetTakesCompressed() {
			l.takesCompressed.Store(conn)
		}
		done(reply, err)
	})
}

func isLarge(data []byte) bool { return len(data) > wire.MaxSmallBytes }

func pick[T any](from []T, numbers []int) []T {
	picked := make([]T, len(numbers))
	for i, n := range numbers {
		picked[i] = from[n]
	}
	return picked
}
