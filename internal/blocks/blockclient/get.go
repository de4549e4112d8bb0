package blockclient

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/blockcodec"
	"vouch/internal/blocks/placement"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	// A read is suspect after this much silence: before its block has begun to arrive, and
	// after, when a lost packet may be the cause.
	firstSilence = 25 * time.Millisecond
	longSilence  = time.Second
	// A read that has been arriving for longRead is raced against the next server. The loser is asked last for slowFor.
	longRead = 1500 * time.Millisecond
	slowFor  = 30 * time.Second
)

// Get returns a block's bytes, checked against its hash. If no server has them, nor the vault,
// it returns ErrNotFound, and if some did not answer, ErrUnavailable.
func (c *Client) Get(ctx context.Context, folder uint64, hash wire.Hash) ([]byte, error) {
	block, err := c.GetBlock(ctx, folder, hash)
	return block.Data, err
}

// getStored is GetBlock without the vault.
func (c *Client) getStored(ctx context.Context, folder uint64, hash wire.Hash) (Block, error) {
	return c.getUntil(ctx, folder, hash, math.MaxInt)
}

// getUntil gives up once so many servers have said that they have no good copy.
//
// It asks a second server only if the first sends nothing in all the time that the second takes to
// answer an empty question. If the queue is on this machine's own link, that answer waits in it too.
//
// Nothing tells a server whose link is slow from a full link here, except trying another. So one
// long read of each server is raced at a time, which costs a full link little, and all those of a server that has lost.
func (c *Client) getUntil(ctx context.Context, folder uint64, hash wire.Hash, denials int) (Block, error) {
	peers := c.sources(hash)
	if len(peers) == 0 {
		return Block{}, ErrUnavailable
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	results, key := make(chan *read, len(peers)), wire.BlockKey{Folder: folder, Hash: hash}
	check := time.NewTicker(firstSilence)
	defer check.Stop()
	var newest *read
	var watch watch
	moving := c.reading.begin()
	var witness chan struct{} // Set while the next server is being asked an empty question.
	var raced *read           // One that was slow, while the next is tried.
	var waiting []*peer
	asked, failed, verdict := 0, 0, error(ErrNotFound)
	askNext := func() {
		if asked < len(peers) {
			newest, witness = c.startRead(ctx, peers[asked], key, results), nil
			watch.restart(newest.progress(), time.Now())
			waiting = append(waiting, peers[asked])
			asked++
			check.Reset(firstSilence)
		}
	}
	endRace := func() {}
	defer func() { endRace() }()
	for askNext(); failed < len(peers); {
		select {
		case r := <-results:
			if r.err == nil {
				if raced != nil && raced != r {
					raced.from.slowAt.Store(new(time.Now()))
				}
				moving.succeeded(r.block.leastBytes())
				return r.block, nil
			} else if !hasNoGoodCopy(r.err) {
				verdict = unavailable(r.err)
			} else if denials--; denials == 0 {
				return Block{}, fmt.Errorf("block %s: %w", hash, ErrNotFound)
			}
			waiting = without(waiting, r.from)
			if failed++; r == newest {
				askNext()
			}
		case now := <-check.C:
			if !watch.suspects(newest.progress(), now) {
				moving.goesOn()
				if witness = nil; raced == nil && asked < min(len(peers), placement.Copies) && now.Sub(newest.began) > longRead {
					if end := race(newest.from, peers[asked]); end != nil {
						endRace, raced = end, newest
						c.hedges.Inc()
						askNext()
					}
				}
			} else if witness == nil && asked < len(peers) {
				witness = c.witness(ctx, peers[asked])
			} else if asked < len(peers) {
				continue
			} else if c.doubt(newest.from); c.canDoWithout(waiting, len(peers)) {
				return Block{}, fmt.Errorf("block %s: %w", hash, ErrUnavailable)
			}
		case <-witness:
			if witness = nil; watch.suspects(newest.progress(), time.Now()) {
				c.hedges.Inc()
				c.doubt(newest.from)
				askNext()
			}
		case <-ctx.Done():
			return Block{}, unavailable(ctx.Err())
		}
	}
	return Block{}, fmt.Errorf("block %s: %w", hash, verdict)
}

// canDoWithout reports servers that have long been silent, and are too few to have all of an acknowledged block's copies.
// A read that the others have failed then ends as it would if those refused connections.
func (c *Client) canDoWithout(waiting []*peer, all int) bool {
	return len(waiting) < all && !slices.ContainsFunc(waiting, func(p *peer) bool {
		return !p.reach.silentFor(longestWait) || p != waiting[0] && (p.at.zone != waiting[0].at.zone || !c.Layout().Zoned())
	})
}

// race returns nil unless a slow read may be tried on another server too.
func race(slow, next *peer) (end func()) {
	switch {
	case next.slow():
		return nil
	case slow.slow():
		return func() {}
	case slow.racing.CompareAndSwap(false, true):
		return func() { slow.racing.Store(false) }
	}
	return nil
}

// sources lists the servers to read from: first the homes, by how far behind or away they are.
func (c *Client) sources(hash wire.Hash) []*peer {
	order := c.Layout().Order(placement.PartitionOf(hash))
	peers, behind := c.rank(order), map[*peer]time.Duration{}
	homes, far := 0, farAmong(peers)
	for ; homes < min(placement.Copies, len(peers)) && slices.ContainsFunc(order[:min(placement.Copies, len(order))], peers[homes].is); homes++ {
		p := peers[homes]
		behind[p] = max(p.stragglers.age(), p.reads.age()).Truncate(firstSilence)
		if p.slow() {
			behind[p] += longRead
		}
		if far(p) {
			behind[p] += p.roundTrip()
		}
	}
	slices.SortStableFunc(peers[:homes], func(a, b *peer) int { return cmp.Compare(behind[a], behind[b]) })
	return peers
}

func (p *peer) is(server *wire.Server) bool { return endpointOf(server) == p.at }

// witness reports when a server has answered an empty question, or failed to in ample time.
func (c *Client) witness(ctx context.Context, p *peer) chan struct{} {
	answered := make(chan struct{}, 1)
	go func() {
		ctx, cancel := context.WithTimeout(ctx, longestWait)
		defer cancel()
		_, _ = wire.ProbeBlocks.Do(ctx, p.small, &wire.ProbeRequest{}) // Either way, the wait is over.
		answered <- struct{}{}
	}()
	return answered
}

// progress is how much has arrived on the connection that a read is using. Other
// reads' bytes count too, since this one's are next in line.
type progress struct {
	link  *link
	bytes int64
}

// watch follows a read's progress. It does no I/O.
type watch struct {
	seen    progress
	since   time.Time
	flowing bool
}

func (w *watch) restart(p progress, now time.Time) { *w = watch{seen: p, since: now} }

// suspects reports whether the read has been silent for too long.
func (w *watch) suspects(p progress, now time.Time) bool {
	if p != w.seen {
		w.seen, w.since, w.flowing = p, now, true
	}
	return !w.flowing || now.Sub(w.since) >= longSilence
}

// read is one request for a block to one server.
type read struct {
	from  *peer
	began time.Time
	link  atomic.Pointer[link]
	block Block
	err   error
}

func (r *read) progress() progress {
	p := progress{link: r.link.Load()}
	if conn := p.link.Connected(); conn != nil {
		p.bytes = conn.Received()
	}
	return p
}

func checked(reply *wire.ReadBlockReply, hash wire.Hash) (Block, error) {
	arrived := &wire.Block{Hash: hash[:], Data: reply.Data, Compressed: reply.Compressed}
	data, err := blockcodec.Decode(arrived, nil)
	if err != nil {
		return Block{}, rpc.Errorf(rpc.Corrupt, "block %s changed on its way", hash)
	}
	return Decoded(arrived, data), nil
}

func hasNoGoodCopy(err error) bool {
	code := rpc.CodeOf(err)
	return code == rpc.NotFound || code == rpc.Corrupt
}

// startRead lets a request outlast its caller, so that a silent server is seen to be behind.
func (c *Client) startRead(wanted context.Context, p *peer, key wire.BlockKey, results chan<- *read) *read {
	r := &read{from: p, began: time.Now()}
	r.link.Store(p.reading)
	request := func(over *link, smallOnly bool) (*wire.ReadBlockReply, error) {
		var answered atomic.Bool
		defer answered.Store(true)
		defer over.calls.Add(-1)
		over.calls.Add(1)
		r.link.Store(over)
		p.reads.add(over.Client, &answered)
		return wire.ReadBlock.Do(c.life, over, &wire.ReadBlockRequest{Key: key.Append(nil), SmallOnly: smallOnly, TakesCompressed: true})
	}
	go func() {
		reply, err := request(p.reading, true)
		if reply.GetLarge() {
			if wanted.Err() != nil {
				return
			}
			reply, err = request(p.largeLink(), false)
		}
		if err == nil {
			r.block, err = checked(reply, key.Hash)
		}
		if err != nil && !hasNoGoodCopy(err) {
			p.fail()
			c.doubt(p)
		}
		r.err = err
		results <- r
	}()
	return r
}
