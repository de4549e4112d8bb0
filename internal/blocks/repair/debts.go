package repair

import (
	"context"
	"maps"
	"slices"
	"time"

	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

// What cannot be settled now goes on the list of the server that it waits for. So does all that concerns
// a slow server, whose list is paid by a goroutine of its own, so that the others need not wait.

// postponed is the blocks that are on a list only because its server is slow.
type postponed struct {
	walks       int    // Until all of them have been looked at.
	wanted      uint64 // Those of a sweep or a catch-up, which probably lack their copy.
	wantedWalks int
	all         uint64    // With the new ones, which a gateway has probably sent.
	since       time.Time // When there last were none.
}

// add allows for a walk that is under way, and may have passed the new entries.
func (p *postponed) add(blocks int, wanted bool, now time.Time) {
	if p.all == 0 {
		p.since = now
	}
	if p.walks, p.all = 2, p.all+uint64(blocks); wanted {
		p.wanted, p.wantedWalks = p.wanted+uint64(blocks), p.walks
	}
}

// settle counts a batch as paid. Only the end of a walk shows that none is left.
func (p *postponed) settle(blocks int) {
	if p.all -= min(p.all, uint64(blocks)); p.wanted > 0 {
		p.wanted -= min(p.wanted-1, uint64(blocks))
	}
}

func (p *postponed) endWalk() {
	if p.walks, p.wantedWalks = max(0, p.walks-1), max(0, p.wantedWalks-1); p.wantedWalks == 0 {
		p.wanted = 0
	}
	if p.walks == 0 {
		p.all = 0
	}
}

// missing counts new blocks too once some have waited for longer than a busy moment, over however many walks.
func (p *postponed) missing(now time.Time) uint64 {
	const long = 10 * time.Second
	if now.Sub(p.since) > long {
		return max(p.wanted, p.all)
	}
	return p.wanted
}

func (r *Repairer) owe(name string, blocks []*block) error {
	r.saving.Lock()
	defer r.saving.Unlock()
	if err := r.cfg.Store.Owe(name, keysOf(blocks)); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	p, waiting := r.peer(name), 0
	for _, b := range blocks {
		if p.again != nil {
			p.again[b.key] = true
		}
		if b.awaits[name] {
			waiting++
		}
		if name == anyone && !p.owing {
			p.short.add(b.short) // Until a walk has counted them.
		}
	}
	if !p.owing {
		p.due = r.cfg.Clock().Add(firstRetry)
	}
	switch p.owing, p.remains = true, true; {
	case waiting == 0:
	case p.throttled || r.unswept.any() || p.awaitsWalk || p.awaitsFeed > r.fed:
		p.postponed.add(waiting, true, r.cfg.Clock())
	default:
		p.postponed.add(waiting, false, r.cfg.Clock())
	}
	return nil
}

// forgive takes settled keys off a list, unless they have been put on it again meanwhile.
func (r *Repairer) forgive(name string, p *peer, keys []wire.BlockKey) error {
	r.saving.Lock()
	defer r.saving.Unlock()
	r.mu.Lock()
	again := p.again
	p.again = nil
	r.mu.Unlock()
	return r.cfg.Store.Forgive(name, slices.DeleteFunc(keys, func(key wire.BlockKey) bool { return again[key] }))
}

// payOrLeave pays a server here, or leaves a slow one to its goroutine.
func (r *Repairer) payOrLeave(ctx context.Context, name string) (more bool, err error) {
	r.mu.Lock()
	p := r.peer(name)
	slow, paying := p.slow || p.throttled, p.paying
	p.paying = paying || slow
	r.mu.Unlock()
	if !slow && !paying {
		return r.pay(ctx, name, false)
	} else if !paying {
		r.payers.Go(func() { r.paySlow(ctx, name, p) })
	}
	return false, nil
}

func (r *Repairer) paySlow(ctx context.Context, name string, p *peer) {
	var err error
	for more := true; more; {
		more, err = r.pay(ctx, name, true)
	}
	if err != nil && ctx.Err() == nil {
		r.cfg.Logger.Debug("repair of a slow server failed, and will be tried again", "server", name, "error", err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	p.paying = false
}

// pay settles the next batch of what a server is owed. One that has left the
// map is not waited for: its blocks have other homes now. Every list is walked once after a start or a change of the map,
// since copies in one zone may have been enough until then.
func (r *Repairer) pay(ctx context.Context, name string, patient bool) (more bool, err error) {
	r.mu.Lock()
	p := r.peer(name)
	wait := p.due.Sub(r.cfg.Clock())
	available := name == r.cfg.Name || !placement.Has(r.swept.Servers, name) || p.up && !p.full || !p.walked && r.swept.Zoned()
	ready, after := p.owing && available && (wait <= 0 || wait > max(lastRetry, p.retry)) || p.postponed.walks > 0, p.after
	if ready {
		begins := after == wire.BlockKey{}
		if begins {
			p.began = r.cfg.Clock()
		}
		p.remains, p.wholeWalk, p.again = p.remains && !begins, p.wholeWalk || begins, map[wire.BlockKey]bool{}
	}
	r.mu.Unlock()
	if !ready {
		return false, nil
	}
	began := time.Now()
	keys, err := r.cfg.Store.Owed(name, after, batchKeys)
	if err != nil {
		return false, err
	}
	more = len(keys) == batchKeys
	if after = (wire.BlockKey{}); more {
		after = keys[len(keys)-1]
	}
	owed, err := r.attend(ctx, keys, patient)
	if err != nil {
		return false, err
	}
	losing := map[wire.BlockKey]bool{}
	for _, b := range owed[name] {
		if b.awaits[name] { // It has just turned out slow, so its goroutine takes this batch again.
			return true, nil
		} else if len(b.good)+len(b.awaits) == 0 {
			losing[b.key] = true
		}
	}
	needed := len(losing)
	if needed > 0 && name == r.cfg.Name && r.cfg.Garbage != nil { // A rebuilt index has entries for blocks that were collected.
		needed -= len(r.cfg.Garbage(ctx, slices.Collect(maps.Keys(losing))))
	}
	if err := r.forgive(name, p, keys); err != nil {
		return false, err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if patient && !more && time.Since(began) < r.cfg.Patience {
		p.slow, p.throttled = false, false
	}
	p.postponed.settle(len(keys))
	for _, b := range owed[name] {
		p.shortSoFar.add(b.short)
	}
	// Each holder of a bad copy counts it.
	if p.after, p.losing = after, p.losing+float64(needed)/placement.Copies; !more {
		p.lost, p.losing, p.walked = p.losing, 0, true
		p.short, p.shortSoFar = p.shortSoFar, shortfall{}
		p.owing, p.awaitsWalk = p.remains, p.awaitsWalk && !p.wholeWalk
		if p.retry = min(max(2*p.retry, firstRetry), lastRetry); !p.owing {
			p.retry = 0
		} else if p.retry == lastRetry && name != r.cfg.Name {
			p.retry = min(max(p.retry, restPerWalk*r.cfg.Clock().Sub(p.began)), longestRest)
		}
		p.due = r.cfg.Clock().Add(p.retry)
		p.postponed.endWalk()
	}
	return more, nil
}
