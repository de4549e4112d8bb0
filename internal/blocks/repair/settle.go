package repair

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"vouch/internal/blocks/pack"
	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

// callBytes bounds what one call makes another server read or fetch.
const callBytes = 64 << 20

// block is a local copy, and what is known of the others.
type block struct {
	pack.Copy
	key   wire.BlockKey
	good  map[string]bool
	tried []*wire.Server // Those asked to fetch it.
}

func (b *block) partition() placement.Partition { return placement.PartitionOf(b.key.Hash) }

// errands are blocks, by the server that they concern.
type errands map[string][]*block

func (e errands) add(b *block, servers ...*wire.Server) {
	for _, server := range servers {
		e[server.Name] = append(e[server.Name], b)
	}
}

// settle brings local blocks to three copies, and hands over those that belong
// elsewhere. It returns what has to be tried again, by the server to wait for.
//
// Every question carries the local stamp, which the other copy then takes on.
// So a copy that counts is as safe from a late delete as this one is.
func (r *Repairer) settle(ctx context.Context, keys []wire.BlockKey) (errands, error) {
	// Not the newest layout: a sweep covers only what differs from this one.
	layout := r.swept
	blocks, err := r.look(keys)
	if err != nil {
		return nil, err
	}
	r.survey(ctx, layout, blocks)
	slices.SortStableFunc(blocks, func(a, b *block) int { return cmp.Compare(len(a.good), len(b.good)) })
	owed := errands{}
	exposed := len(blocks)
	if i := slices.IndexFunc(blocks, func(b *block) bool { return len(b.good) >= placement.Quorum }); i >= 0 {
		exposed = i
	}
	r.spread(ctx, layout, blocks[:exposed], owed)
	r.spread(ctx, layout, blocks[exposed:], owed)
	return owed, cmp.Or(r.handOver(ctx, layout, blocks, owed), ctx.Err())
}

func (r *Repairer) look(keys []wire.BlockKey) (blocks []*block, err error) {
	seen := make(map[wire.BlockKey]bool, len(keys))
	for _, key := range keys {
		if seen[key] {
			continue
		}
		seen[key] = true
		b := &block{key: key, good: map[string]bool{}}
		if b.Copy, err = r.cfg.Store.Look(key); err != nil {
			return nil, err
		}
		if b.State == wire.CopyState_GOOD {
			b.good[r.cfg.Name] = true
		}
		if b.State != wire.CopyState_ABSENT {
			blocks = append(blocks, b)
		}
	}
	return blocks, nil
}

func (r *Repairer) survey(ctx context.Context, layout *placement.Layout, blocks []*block) {
	questions, canTake := errands{}, r.takers()
	for _, b := range blocks {
		questions.add(b, likelyHolders(layout, b.partition(), canTake)...)
	}
	delete(questions, r.cfg.Name)
	r.ask(ctx, layout, questions, r.cfg.Peers.Probe, wire.ProbeRequest_INDEX, false)
}

// spread has copies made. A server that fails to take one, whatever it says of
// its health, is owed it, and the next server stands in.
func (r *Repairer) spread(ctx context.Context, layout *placement.Layout, blocks []*block, owed errands) {
	for len(blocks) > 0 && ctx.Err() == nil {
		fetches, canTake := errands{}, r.takers()
		var again []*block
		for _, b := range blocks {
			// With no copy to make more from, asking further servers is no use.
			sourceless := len(b.good) == 0 && len(b.tried) > 0
			untried := func(s *wire.Server) bool { return canTake(s) && !sourceless && !placement.Has(b.tried, s.Name) }
			order := layout.WritableWhile(b.partition(), func(s *wire.Server) bool { return b.good[s.Name] || untried(s) })
			fetch, owe := plan(order, b.good, untried)
			switch {
			case len(fetch) > 0:
				fetches.add(b, fetch...)
				b.tried, again = append(b.tried, fetch...), append(again, b)
			case len(b.good) == 0:
				owed[r.cfg.Name] = append(owed[r.cfg.Name], b)
			default:
				owed.add(b, owe...)
			}
		}
		r.ask(ctx, layout, fetches, r.cfg.Peers.Fetch, wire.ProbeRequest_INDEX, true)
		for name, asked := range fetches {
			for _, b := range asked {
				if b.good[name] {
					r.cfg.Copied.Inc()
				}
			}
		}
		blocks = again
	}
}

// handOver drops the copies that belong elsewhere, once each heir has just
// read its own under the same map.
func (r *Repairer) handOver(ctx context.Context, layout *placement.Layout, blocks []*block, owed errands) error {
	questions := errands{}
	var strays []*block
	for _, b := range blocks {
		if others := heirs(layout, b.partition(), r.cfg.Name, b.good); others != nil {
			clear(b.good)
			questions.add(b, others...)
			strays = append(strays, b)
		}
	}
	agreed := r.ask(ctx, layout, questions, r.cfg.Peers.Probe, wire.ProbeRequest_REREAD, true)

	r.dropping.Lock()
	defer r.dropping.Unlock()
	agreed = agreed && r.cfg.Layout().Map.GetVersion() == layout.Map.GetVersion()
	var keys []wire.BlockKey
	var floors []uint64
	for _, b := range strays {
		if agreed && len(b.good) == placement.Copies {
			// A copy stamped since carries a promise that the heirs have not taken on.
			keys, floors = append(keys, b.key), append(floors, b.Stamp+1)
		} else {
			owed[r.cfg.Name] = append(owed[r.cfg.Name], b)
		}
	}
	dropped, err := r.cfg.Store.Delete(keys, floors, 0)
	r.cfg.Dropped.Add(float64(dropped))
	return err
}

// Answer is pack.Store.Probe, with what a peer needs to rely on the result.
// Once it has reported a map's version, this server drops nothing under an
// older one, so two servers never each drop a copy because the other has one.
func (r *Repairer) Answer(keys []wire.BlockKey, stamps []uint64, depth wire.ProbeRequest_Depth) (*wire.ProbeReply, error) {
	r.dropping.Lock()
	version := r.cfg.Layout().Map.GetVersion()
	r.dropping.Unlock()
	states, err := r.cfg.Store.Probe(keys, stamps, depth)
	return &wire.ProbeReply{States: states, Mark: r.cfg.Store.Mark(), MapVersion: version}, err
}

type probeCall func(context.Context, *wire.Server, *wire.ProbeRequest) (*wire.ProbeReply, error)

// ask puts the questions to the servers that are up, and notes the good copies.
// It reports whether all who answered have layout's map.
func (r *Repairer) ask(ctx context.Context, layout *placement.Layout, questions errands,
	call probeCall, depth wire.ProbeRequest_Depth, readsData bool,
) (agreed bool) {
	agreed = true
	for _, name := range slices.Sorted(maps.Keys(questions)) {
		server := layout.Servers[slices.IndexFunc(layout.Servers, func(s *wire.Server) bool { return s.Name == name })]
		for left := questions[name]; len(left) > 0 && r.isUp(name); {
			request, count := &wire.ProbeRequest{Depth: depth}, 0
			for bytes := 0; count < min(len(left), batchKeys) && (bytes < callBytes || !readsData); count++ {
				b := left[count]
				request.Keys, request.Stamps = b.key.Append(request.Keys), append(request.Stamps, b.Stamp)
				bytes += cmp.Or(b.Length, wire.BlockSize)
			}
			reply, err := call(ctx, server, request)
			if !r.believe(name, reply.GetMark(), err) {
				break
			}
			agreed = agreed && reply.MapVersion == layout.Map.GetVersion()
			for i, state := range reply.States {
				if state == wire.CopyState_GOOD {
					left[i].good[name] = true
				}
			}
			left = left[count:]
		}
	}
	return agreed
}
