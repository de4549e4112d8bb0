package repair

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"vouch/internal/blocks/pack"
	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

const (
	// callBytes bounds what one call makes another server read or fetch.
	callBytes = 64 << 20
	// patientBytes of that earn it Config.Patience again.
	patientBytes = 16 << 20
	// patientWait is how long a patient fetch waits for its turn before it asks again.
	patientWait = 5 * time.Second
)

// block is a local copy, and what is known of the others.
type block struct {
	pack.Copy
	key    wire.BlockKey
	good   map[string]bool
	tried  []*wire.Server  // Those asked to fetch it.
	awaits map[string]bool // The slow servers that were not waited for.
	noRoom bool            // A server has kept its reserve from it.
	short  shortfall
}

// counted takes each slow server to have its copy, since it needs no stand-in while it is only slow.
func (b *block) counted() map[string]bool {
	if len(b.awaits) == 0 {
		return b.good
	}
	all := maps.Clone(b.good)
	maps.Copy(all, b.awaits)
	return all
}

// round is one settling of some blocks.
type round struct {
	*Repairer
	layout  *placement.Layout
	patient bool
	owed    errands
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
func (r *Repairer) settle(ctx context.Context, keys []wire.BlockKey, patient bool) (errands, error) {
	blocks, err := r.look(keys)
	if err != nil {
		return nil, err
	}
	r.mu.Lock()
	// Not the newest layout: a sweep covers only what differs from this one.
	this := round{r, r.swept, patient || r.cfg.Patience == 0, errands{}}
	r.mu.Unlock()
	this.survey(ctx, blocks)
	blocks = this.withoutGarbage(ctx, blocks)
	slices.SortStableFunc(blocks, func(a, b *block) int { return cmp.Compare(len(a.good), len(b.good)) })
	exposed := len(blocks)
	if i := slices.IndexFunc(blocks, func(b *block) bool { return len(b.good) >= placement.Quorum }); i >= 0 {
		exposed = i
	}
	this.spread(ctx, blocks[:exposed])
	this.spread(ctx, blocks[exposed:])
	return this.owed, cmp.Or(this.handOver(ctx, blocks), ctx.Err())
}

func (r *Repairer) drains(layout *placement.Layout) bool {
	return layout.Map.Server(r.cfg.Name).GetState() == wire.Server_DRAINING
}

// withoutGarbage leaves out what the others may have collected while this server was away. Its own copy waits for
// collection, and a commit that stamps it again brings it back here. A draining server has to hand over all that it holds.
func (r round) withoutGarbage(ctx context.Context, blocks []*block) []*block {
	var short []pack.Block
	for _, b := range blocks {
		if len(b.counted()) < min(placement.Copies, len(r.layout.Servers)) {
			short = append(short, pack.Block{Key: b.key, Stamp: b.Stamp})
		}
	}
	if len(short) == 0 || r.cfg.Collectable == nil || r.drains(r.layout) {
		return blocks
	}
	garbage := r.cfg.Collectable(ctx, short)
	return slices.DeleteFunc(blocks, func(b *block) bool { return garbage[b.key] })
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

func (r round) survey(ctx context.Context, blocks []*block) {
	questions, canTake := errands{}, r.takers()
	for _, b := range blocks {
		questions.add(b, likelyHolders(r.layout, b.partition(), canTake)...)
	}
	delete(questions, r.cfg.Name)
	r.ask(ctx, questions, r.cfg.Peers.Probe, &wire.ProbeRequest{}, false)
}

// spread has copies made. A server that fails to take one, whatever it says of
// its health, is owed it, and the next server stands in. Only a second copy may take from a reserve.
func (r round) spread(ctx context.Context, blocks []*block) {
	for len(blocks) > 0 && ctx.Err() == nil {
		needed, spare, canTake := errands{}, errands{}, r.takers()
		var again []*block
		for _, b := range blocks {
			// With no copy to make more from, asking further servers is no use.
			sourceless := len(b.good) == 0 && len(b.tried) > 0
			untried := func(s *wire.Server) bool {
				mends := s.Name == r.cfg.Name && b.State == wire.CopyState_BAD // Even a full server does that.
				return (canTake(s) || mends) && !sourceless && !placement.Has(b.tried, s.Name)
			}
			counted := b.counted()
			order := r.layout.WritableWhile(b.partition(), func(s *wire.Server) bool { return counted[s.Name] || untried(s) })
			fetch, owe := plan(r.layout, order, counted, untried)
			have := holders(order, counted)
			if home := r.expectedHome(b, counted); home != nil && crowds(r.layout, have, fetch) {
				fetch, owe = nil, []*wire.Server{home}
			}
			switch urgent := second(r.layout, have, fetch); {
			case len(fetch) == 0:
				r.leave(b, owe)
				continue
			case len(b.good) == 0:
				needed.add(b, fetch...)
			case urgent != nil:
				fetch = []*wire.Server{urgent}
				needed.add(b, urgent)
			default:
				spare.add(b, fetch...)
			}
			b.tried, again = append(b.tried, fetch...), append(again, b)
		}
		r.fetch(ctx, needed, false)
		r.fetch(ctx, spare, true)
		blocks = again
	}
}

// expectedHome returns the only home that lacks a block, if that is away and still waited for. A sweep follows when it no longer is.
func (r round) expectedHome(b *block, counted map[string]bool) *wire.Server {
	lacking := slices.DeleteFunc(slices.Clone(r.layout.Homes(b.partition())), func(s *wire.Server) bool { return counted[s.Name] })
	if len(lacking) != 1 {
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.peer(lacking[0].Name); p.up || p.replaced {
		return nil
	}
	return lacking[0]
}

func (r round) fetch(ctx context.Context, fetches errands, spare bool) {
	wait := patientWait
	if !r.patient {
		wait = r.cfg.Patience / 4
	}
	r.ask(ctx, fetches, r.cfg.Peers.Fetch, &wire.ProbeRequest{Spare: spare, WaitNs: int64(wait)}, true)
	for name, asked := range fetches {
		for _, b := range asked {
			if b.good[name] {
				r.cfg.Copied.Inc()
			}
		}
	}
}

// leave lists a block that no more servers will take now. One that any server would help is not put on every list.
func (r round) leave(b *block, owe []*wire.Server) {
	if len(b.good) == 0 {
		r.owed[r.cfg.Name] = append(r.owed[r.cfg.Name], b)
		return
	}
	if b.short = r.shortfall(b, owe); b.short != (shortfall{}) {
		r.owed[anyone] = append(r.owed[anyone], b)
		owe = slices.DeleteFunc(owe, func(s *wire.Server) bool { return !placement.Has(r.layout.Homes(b.partition()), s.Name) })
	}
	r.owed.add(b, owe...)
}

// handOver drops the copies that belong elsewhere, once each heir has just
// read its own under the same map.
func (r round) handOver(ctx context.Context, blocks []*block) error {
	questions := errands{}
	var strays []*block
	for _, b := range blocks {
		if others := heirs(r.layout, b.partition(), r.cfg.Name, b.good); others != nil {
			clear(b.good)
			questions.add(b, others...)
			strays = append(strays, b)
		}
	}
	agreed := r.ask(ctx, questions, r.cfg.Peers.Probe, &wire.ProbeRequest{Depth: wire.ProbeRequest_REREAD}, true)

	r.dropping.Lock()
	defer r.dropping.Unlock()
	agreed = agreed && r.cfg.Layout().Map.GetVersion() == r.layout.Map.GetVersion()
	var keys []wire.BlockKey
	var floors []uint64
	for _, b := range strays {
		if agreed && len(b.good) == placement.Copies {
			// A copy stamped since carries a promise that the heirs have not taken on.
			keys, floors = append(keys, b.key), append(floors, b.Stamp+1)
		} else {
			r.owed[r.cfg.Name] = append(r.owed[r.cfg.Name], b)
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
// It reports whether all who answered have the round's map.
func (r round) ask(ctx context.Context, questions errands, call probeCall, form *wire.ProbeRequest, readsData bool) (agreed bool) {
	agreed = true
	for _, name := range slices.Sorted(maps.Keys(questions)) {
		server := r.layout.Map.Server(name)
		for left := questions[name]; len(left) > 0 && r.isUp(name); {
			request, count, bytes := form.CloneVT(), 0, 0
			for ; count < min(len(left), batchKeys) && bytes < callBytes; count++ {
				b := left[count]
				request.Keys, request.Stamps = b.key.Append(request.Keys), append(request.Stamps, b.Stamp)
				if readsData {
					request.Lengths, bytes = append(request.Lengths, uint32(b.Length)), bytes+cmp.Or(b.Length, wire.BlockSize)
				}
			}
			reply, err := r.callPromptly(ctx, call, server, request, bytes)
			if errors.Is(err, errSlow) {
				r.postpone(server, left)
				break
			} else if !r.believe(name, reply.GetMark(), err) {
				break
			}
			agreed = agreed && reply.MapVersion == r.layout.Map.GetVersion()
			for i, state := range reply.States {
				if state == wire.CopyState_GOOD {
					left[i].good[name] = true
				}
				left[i].noRoom = left[i].noRoom || state == wire.CopyState_NO_ROOM
			}
			left = left[max(0, count-int(reply.Unreached)):]
		}
	}
	return agreed
}

var errSlow = errors.New("the server is slow")

// callPromptly gives up on a slow server, unless the round is patient. What a call had fetched by then is kept.
// One that is at its limit is slow only for spare copies: nothing is more urgent than waiting for the others.
func (r round) callPromptly(ctx context.Context, call probeCall, server *wire.Server, request *wire.ProbeRequest, bytes int) (*wire.ProbeReply, error) {
	if r.patient {
		return call(ctx, server, request)
	}
	r.mu.Lock()
	p := r.peer(server.Name)
	slow := p.slow || p.throttled && request.Spare
	r.mu.Unlock()
	if slow {
		return nil, errSlow
	}
	ctx, cancel := context.WithTimeoutCause(ctx, r.cfg.Patience*time.Duration(1+bytes/patientBytes), errSlow)
	defer cancel()
	reply, err := call(ctx, server, request)
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil || !errors.Is(context.Cause(ctx), errSlow) {
		p.throttled = p.throttled || request.Spare && reply.GetUnreached() > 0
		return reply, err
	}
	p.slow = true
	return nil, errSlow
}

func (r round) postpone(server *wire.Server, blocks []*block) {
	for _, b := range blocks {
		if b.awaits == nil {
			b.awaits = map[string]bool{}
		}
		b.awaits[server.Name] = true
		r.owed.add(b, server)
	}
}
