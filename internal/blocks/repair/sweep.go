package repair

import (
	"slices"

	"vouch/internal/blocks/placement"
	"vouch/internal/wire"
)

// urgencies holds one for each partition; zero means that it needs no sweep.
type urgencies [placement.Partitions]byte

func (u *urgencies) raise(p placement.Partition, by byte) { u[p] = byte(min(255, int(u[p])+int(by))) }

// sweeps is the partitions whose every block has to be settled.
type sweeps struct {
	waiting urgencies
	// taken is those being swept. One that is raised meanwhile is swept again.
	taken urgencies
	// A partition too large for one batch is resumed after this key.
	resume *wire.BlockKey
}

func (s *sweeps) raise(p placement.Partition, by byte) { s.waiting.raise(p, by) }

func (s *sweeps) any() bool { return s.waiting != urgencies{} || s.taken != urgencies{} }

func (s *sweeps) encode() []byte {
	if !s.any() {
		return nil
	}
	all := s.waiting
	for p, urgency := range s.taken {
		all[p] = max(all[p], urgency)
	}
	return all[:]
}

// occupied lists the partitions that may have blocks here. A block that comes
// later is on the feed, so it needs no sweep.
func (r *Repairer) occupied() (partitions []placement.Partition) {
	const few = placement.Partitions / 4
	keys, err := r.cfg.Store.List(wire.BlockKey{}, few)
	if err == nil && len(keys) < few {
		for _, key := range keys {
			partitions = append(partitions, placement.PartitionOf(key.Hash))
		}
		return slices.Compact(partitions)
	}
	for p := range placement.Partition(placement.Partitions) {
		partitions = append(partitions, p)
	}
	return partitions
}

// nextSweep returns about a batch of keys from the most urgent partitions.
func (r *Repairer) nextSweep() (keys []wire.BlockKey, err error) {
	s := &r.unswept
	walk := func(after wire.BlockKey) {
		p := placement.PartitionOf(after.Hash)
		s.resume = nil
		err = r.cfg.Store.Walk(after, func(key wire.BlockKey) bool {
			if placement.PartitionOf(key.Hash) != p {
				return false
			}
			if keys = append(keys, key); len(keys) == batchKeys {
				s.resume = &key
			}
			return s.resume == nil
		})
	}
	if s.resume != nil {
		walk(*s.resume)
	}
	r.mu.Lock()
	waiting := s.waiting
	r.mu.Unlock()
	highest := slices.Max(waiting[:])
	for p := range placement.Partition(placement.Partitions) {
		if highest == 0 || s.resume != nil || err != nil {
			break
		}
		if waiting[p] == highest {
			r.mu.Lock()
			s.taken[p], s.waiting[p] = highest, 0
			r.mu.Unlock()
			walk(wire.BlockKey{Hash: p.First()})
		}
	}
	return keys, err
}

// finishSweep ends what nextSweep took, or after a failure puts it back.
func (r *Repairer) finishSweep(failed bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	s := &r.unswept
	var unfinished urgencies
	if failed {
		s.resume = nil
		copy(s.waiting[:], s.encode())
	} else if s.resume != nil {
		p := placement.PartitionOf(s.resume.Hash)
		unfinished[p] = s.taken[p]
	}
	if s.taken = unfinished; !s.any() {
		for _, p := range r.peers {
			p.awaitsSweep = false
		}
	}
}

// followMap marks the partitions whose homes or stand-ins have changed.
// A draining server marks all, since it may have stood in where no map would put it.
func (r *Repairer) followMap(layout *placement.Layout) {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := r.swept
	if r.swept = layout; slices.EqualFunc(before.Servers, layout.Servers, (*wire.Server).EqualVT) {
		return
	}
	canTake, least := r.takersLocked(""), byte(0)
	if r.drains(layout) {
		least = moved
	}
	for _, p := range r.occupied() {
		r.unswept.raise(p, max(least, urgencyOfChange(before, layout, p, canTake)))
	}
	for _, p := range r.peers {
		p.replaced, p.walked = false, false // Its stand-ins, and the zones, may have changed too.
	}
}
