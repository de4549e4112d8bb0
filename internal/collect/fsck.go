package collect

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

const (
	// fsckBatch keeps a fast disk busy. A server that cannot read so many in time is asked about slowBatch at once from then on.
	fsckBatch, slowBatch = 64, 2
	// fsckCalls is how many are in flight to each server, to keep its disk busy.
	fsckCalls = 8
	// shardsAtOnce keeps the disks busy while one shard's blocks are listed, or wait for their slowest server.
	shardsAtOnce = 4
	// turnWait is how long a fetch waits for the limit on repair's bandwidth before it asks again.
	turnWait = 5 * time.Second
	// thirdCopyTime is allowed for a copy that was still in flight.
	thirdCopyTime = 250 * time.Millisecond
)

// Health counts retained blocks. One block can be in several counts.
type Health struct {
	Blocks          uint64 `json:"blocks"`
	Missing         uint64 `json:"missing"`          // No good copy.
	Corrupt         uint64 `json:"corrupt"`          // At least one bad copy.
	UnderReplicated uint64 `json:"under_replicated"` // Fewer than three good copies.
	OneZone         uint64 `json:"one_zone"`         // Several good copies, all in one zone of three or more.
	InVault         uint64 `json:"in_vault"`         // Cold ones, whose copies are not looked at.
	// The copies on an unreachable server do not count.
	Unreachable []string `json:"unreachable"`
	// Lost names the first few missing blocks, as folder id and hash.
	Lost []string `json:"lost,omitempty"`
}

// OK reports whether every block has three good copies, which outlast a zone, and no bad one.
func (h Health) OK() bool { return h.Missing+h.Corrupt+h.UnderReplicated+h.OneZone == 0 }

func (h *Health) count(f *finding) {
	if f.count(wire.CopyState_GOOD) == 0 {
		if h.Missing++; len(h.Lost) < 100 {
			h.Lost = append(h.Lost, f.key.String())
		}
	}
	if f.count(wire.CopyState_BAD) > 0 {
		h.Corrupt++
	}
	if f.count(wire.CopyState_GOOD) < placement.Copies {
		h.UnderReplicated++
	}
	if f.layout.Huddled(f.holders()) {
		h.OneZone++
	}
}

// finding is the state of one block's copies, by server.
type finding struct {
	key    wire.BlockKey
	copies map[string]wire.CopyState
	layout *placement.Layout
}

func (f *finding) holders() (servers []*wire.Server) {
	good := f.count(wire.CopyState_GOOD)
	for _, server := range f.layout.Order(placement.PartitionOf(f.key.Hash)) {
		if len(servers) == good {
			break
		} else if f.copies[server.Name] == wire.CopyState_GOOD {
			servers = append(servers, server)
		}
	}
	return servers
}

func (f *finding) count(state wire.CopyState) (n int) {
	for _, found := range f.copies {
		if found == state {
			n++
		}
	}
	return n
}

func (f *finding) healthy() bool {
	return f.count(wire.CopyState_GOOD) >= placement.Copies && f.count(wire.CopyState_BAD) == 0 && f.layout.Safe(f.holders())
}

// Fsck reads every retained block from the medium of each of its homes, and of every server unless all is well there. With repair it
// heals what it can, from other servers or from devices, and reports the rest.
func (c Collector) Fsck(ctx context.Context, repair bool) (Health, error) {
	r, err := c.begin(ctx, 0)
	if err != nil {
		return Health{}, err
	}
	var health Health
	r.depth = wire.ProbeRequest_MEDIUM
	_ = each(ctx, r.atOnce(serversAtOnce), r.layout.Servers, func(ctx context.Context, server *wire.Server) error { // One may be home to no block.
		_, err := r.Blocks.Probe(ctx, server, &wire.ProbeRequest{})
		r.note(server, err)
		return nil
	})
	err = each(ctx, r.atOnce(shardsAtOnce), r.shards, func(ctx context.Context, shard uint32) error { return r.checkShard(ctx, shard, repair, &health) })
	health.Unreachable = r.summary().Unreachable
	return health, cmp.Or(err, ctx.Err())
}

// checkShard moves the bookmark only while all is well, so that whatever is reported has been seen in this run.
func (r *round) checkShard(ctx context.Context, shard uint32, repair bool, health *Health) error {
	name, after := fmt.Sprint("shard ", shard), wire.BlockKey{}
	at := r.Bookmark.at(name)
	if r.count(&health.Blocks, at.Blocks); len(at.After) == wire.BlockKeySize {
		after = wire.ReadKey(at.After)
	}
	isWell := true
	return r.eachPage(ctx, shard, after, func(after wire.BlockKey, keys []wire.BlockKey) error {
		var sick []*finding
		warm, err := r.warm(ctx, shard, keys)
		if err == nil {
			r.count(&health.InVault, uint64(len(keys)-len(warm)))
			sick, err = r.check(ctx, shard, warm, repair)
		}
		if err == nil && len(sick) > 0 {
			sick, err = r.stillWarm(ctx, shard, sick)
		}
		if err == nil && len(sick) > 0 {
			sick, err = r.stillRetained(ctx, shard, after, sick)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		r.mu.Lock()
		for _, f := range sick {
			health.count(f)
		}
		health.Blocks += uint64(len(keys))
		r.mu.Unlock()
		if isWell = isWell && len(sick) == 0; isWell {
			at = place{After: keys[len(keys)-1].Append(nil), Blocks: at.Blocks + uint64(len(keys))}
			r.Bookmark.move(name, at)
		}
		return nil
	})
}

// eachPage visits a shard's retained blocks, so many at once that each server has whole batches, however many there are.
func (r *round) eachPage(ctx context.Context, shard uint32, after wire.BlockKey, visit func(after wire.BlockKey, keys []wire.BlockKey) error) error {
	for more := true; more; {
		var keys []wire.BlockKey
		for from := after; more && len(keys)*placement.Copies <= len(r.layout.Servers)*fsckBatch*fsckCalls; from = keys[len(keys)-1] {
			page, goesOn, err := r.Meta.Retained(ctx, shard, from)
			if err != nil {
				return fmt.Errorf("list the blocks of shard %d: %w", shard, err)
			} else if keys, more = append(keys, page...), goesOn && len(page) > 0; len(keys) == 0 {
				return nil
			}
		}
		if err := visit(after, keys); err != nil {
			return err
		}
		after = keys[len(keys)-1]
	}
	return nil
}

// search asks each block's homes, and then every server, and returns those of which it has not found enough.
func (r *round) search(ctx context.Context, keys []wire.BlockKey, stamp uint64, enough func(*finding) bool) []*finding {
	sick := make([]*finding, len(keys))
	atHome := map[*wire.Server][]*finding{}
	for i, key := range keys {
		sick[i] = &finding{key: key, copies: map[string]wire.CopyState{}, layout: r.layout}
		for _, home := range r.layout.Homes(placement.PartitionOf(key.Hash)) {
			atHome[home] = append(atHome[home], sick[i])
		}
	}
	r.put(ctx, atHome, r.Blocks.Probe, stamp)
	if sick = slices.DeleteFunc(sick, enough); len(sick) > 0 {
		r.ask(ctx, sick, r.Blocks.Probe, stamp, func(f *finding, server string) bool {
			_, isAsked := f.copies[server]
			return !isAsked
		})
	}
	return slices.DeleteFunc(sick, enough)
}

// check returns the blocks among keys that are not healthy.
func (r *round) check(ctx context.Context, shard uint32, keys []wire.BlockKey, repair bool) ([]*finding, error) {
	sick := r.search(ctx, keys, 0, (*finding).healthy)
	if len(sick) == 0 {
		return nil, nil
	}
	if repair {
		epoch, err := r.Meta.Epoch(ctx, shard)
		if err != nil {
			return nil, err
		}
		r.heal(ctx, sick, epoch)
	}
	if len(r.summary().Unreachable) == 0 {
		time.Sleep(thirdCopyTime)
	}
	// Without repair a bad copy stays in the report, even if its server has healed it since.
	r.ask(ctx, sick, r.Blocks.Probe, 0, func(f *finding, server string) bool {
		return f.copies[server] == wire.CopyState_ABSENT || repair && f.copies[server] == wire.CopyState_BAD
	})
	return slices.DeleteFunc(sick, (*finding).healthy), nil
}

// heal has each bad copy replaced, and then works down each block's servers: until two zones have it, and again until three servers do.
func (r *round) heal(ctx context.Context, sick []*finding, epoch uint64) {
	fetch := func(spare bool) prober {
		return func(ctx context.Context, on *wire.Server, request *wire.ProbeRequest) (*wire.ProbeReply, error) {
			request.Spare, request.WaitNs = spare, int64(turnWait)
			return r.Blocks.Fetch(ctx, on, request)
		}
	}
	workDown := func(call prober, helps func(have []*wire.Server, next *wire.Server, rank int) bool) {
		for rank := range r.layout.Servers {
			r.ask(ctx, sick, call, epoch, func(f *finding, server string) bool {
				order := r.layout.Writable(placement.PartitionOf(f.key.Hash))
				return rank < len(order) && order[rank].Name == server && f.copies[server] == wire.CopyState_ABSENT && helps(f.holders(), order[rank], rank)
			})
		}
	}
	r.ask(ctx, sick, fetch(false), epoch, func(f *finding, server string) bool { return f.copies[server] == wire.CopyState_BAD })
	workDown(fetch(false), func(have []*wire.Server, next *wire.Server, rank int) bool {
		return len(have) == 0 && rank < placement.Copies || !r.layout.Safe(have) && r.layout.Safe(append(have, next))
	})
	workDown(fetch(true), func(have []*wire.Server, _ *wire.Server, _ int) bool {
		return len(have) > 0 && len(have) < placement.Copies
	})
}

// stillRetained drops the findings, which are in order, whose blocks have expired meanwhile. It lists
// them again: if it asked what collection asks, one wrong answer would both lose a block and hide that.
func (r *round) stillRetained(ctx context.Context, shard uint32, after wire.BlockKey, sick []*finding) ([]*finding, error) {
	retained, last := map[wire.BlockKey]bool{}, sick[len(sick)-1].key.Append(nil)
	for bytes.Compare(after.Append(nil), last) < 0 {
		keys, more, err := r.Meta.Retained(ctx, shard, after)
		if err != nil {
			return nil, err
		}
		for _, key := range keys {
			retained[key], after = true, key
		}
		if !more || len(keys) == 0 {
			break
		}
	}
	return slices.DeleteFunc(sick, func(f *finding) bool { return !retained[f.key] }), nil
}

func keysOf(findings []*finding) []wire.BlockKey {
	keys := make([]wire.BlockKey, len(findings))
	for i, f := range findings {
		keys[i] = f.key
	}
	return keys
}

// ask calls every server at once, each about the blocks that wanted picks for
// it, and records the answers.
func (r *round) ask(ctx context.Context, findings []*finding, call prober, stamp uint64, wanted func(f *finding, server string) bool) {
	questions := map[*wire.Server][]*finding{}
	for _, server := range r.layout.Servers {
		for _, f := range findings {
			if wanted(f, server.Name) {
				questions[server] = append(questions[server], f)
			}
		}
	}
	r.put(ctx, questions, call, stamp)
}

func (r *round) put(ctx context.Context, questions map[*wire.Server][]*finding, call prober, stamp uint64) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	defer calls.Wait()
	for server, all := range questions {
		if r.failure(server.Name) != nil {
			continue
		}
		batches := make(chan []*finding, len(all)/fsckBatch+1)
		for some := range slices.Chunk(all, fsckBatch) {
			batches <- some
		}
		close(batches)
		for range fsckCalls {
			calls.Go(func() {
				for some := range batches {
					states, err := r.probe(ctx, call, server, keysOf(some), stamp)
					mu.Lock()
					if r.note(server, err); err == nil {
						for i, f := range some {
							f.copies[server.Name] = states[i]
						}
					}
					mu.Unlock()
					if err != nil {
						return
					}
				}
			})
		}
	}
}

type prober func(context.Context, *wire.Server, *wire.ProbeRequest) (*wire.ProbeReply, error)

// probe does not take a slow disk for a dead server, whose good copies would count as missing.
func (r *round) probe(ctx context.Context, call prober, server *wire.Server, keys []wire.BlockKey, stamp uint64) (states []wire.CopyState, _ error) {
	places, _ := r.probes.LoadOrStore(server.Name, make(chan struct{}, fsckCalls))
	places.(chan struct{}) <- struct{}{}
	defer func() { <-places.(chan struct{}) }()
	if err := r.failure(server.Name); err != nil {
		return nil, err
	}
	for len(keys) > 0 {
		n := len(keys)
		if _, slow := r.slow.Load(server.Name); slow {
			n = min(n, slowBatch)
		}
		reply, err := call(ctx, server, &wire.ProbeRequest{
			Keys: wire.JoinKeys(keys[:n]), Stamps: slices.Repeat([]uint64{stamp}, n), Depth: r.depth,
		})
		switch {
		case err == nil:
			n = max(0, n-int(reply.Unreached))
			states, keys = append(states, reply.States[:n]...), keys[n:]
		case n > slowBatch && errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil:
			r.slow.Store(server.Name, nil)
		default:
			return nil, err
		}
	}
	return states, nil
}
