package blocks

import (
	"context"
	"slices"
	"time"

	"vouch/internal/clock"
	"vouch/internal/meta/metaclient"
	"vouch/internal/wire"
)

// The census compares the blocks that revisions name with the servers' indexes, so that a loss shows before anyone
// needs the block. The servers share out the shards, and look at a page of each at a time.

// hazard changes whenever copies may have gone.
type hazard struct{ mapVersion, losses uint64 }

// tour is one round of a shard's blocks.
type tour struct {
	began hazard
	after wire.BlockKey
	found bool      // Some block had no copy.
	ended time.Time // Zero while it goes on.
}

// rests reports whether an ended tour still stands for the shard.
func (t *tour) rests(now time.Time, h hazard, pause time.Duration) bool {
	return !t.found && t.began == h && now.Sub(t.ended).Abs() < pause
}

// census runs until ctx ends.
func (s *Server) census(ctx context.Context, current *session) {
	tours := map[uint32]*tour{}
	for clock.Sleep(ctx, missingPause) {
		layout := s.peers.Layout()
		present, h := current.present(layout.Servers), hazard{layout.Map.GetVersion(), current.repairer.Losses()}
		for _, shard := range metaclient.Shards(layout.Map) {
			if len(present) == 0 || present[int(shard)%len(present)].Name != s.cfg.Name {
				delete(tours, shard)
				continue
			}
			if t := tours[shard]; t == nil || !t.ended.IsZero() && !t.rests(s.cfg.Clock(), h, s.cfg.ScrubPause) {
				tours[shard] = &tour{began: h}
			}
			if t := tours[shard]; t.ended.IsZero() {
				s.countPage(ctx, current, shard, t)
			}
		}
	}
}

// countPage moves a tour on by a page, unless a server that may have one of its blocks does not answer.
func (s *Server) countPage(ctx context.Context, current *session, shard uint32, t *tour) {
	asking, cancel := context.WithTimeout(ctx, referenceTime)
	defer cancel()
	keys, more, err := s.meta.Retained(asking, shard, t.after)
	if err != nil {
		return
	}
	cold, _, err := s.meta.Cold(asking, shard, keys)
	if err != nil {
		return
	}
	absent, sure := s.onNoServer(ctx, current, wire.Without(keys, cold))
	if !sure {
		return
	}
	absent = s.recallAll(ctx, absent)
	for counter, some := range s.byServer(current, absent, 0) { // It notes what a check finds absent.
		_, _ = s.peers.Probe(ctx, counter, &wire.ProbeRequest{Keys: wire.JoinKeys(some), Depth: wire.ProbeRequest_MEDIUM}) // Or in the next tour.
	}
	if t.found = t.found || len(absent) > 0; more {
		t.after = keys[len(keys)-1]
	} else {
		t.ended = s.cfg.Clock()
	}
}

// present leaves out the servers that have been away for so long that others stand in.
func (c *session) present(servers []*wire.Server) []*wire.Server {
	return slices.DeleteFunc(slices.Clone(servers), func(s *wire.Server) bool { return c.repairer.Gone(s.Name) })
}
