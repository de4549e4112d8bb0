package gateway

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/brake"
	"vouch/internal/wire"
)

const (
	parallelRecalls = 16
	recallTimeout   = 30 * time.Second
)

// recall is one asking of the shards for what a device has used in its folders.
// Neither it nor a gateway remembers that through a restart.
type recall struct {
	access  *access
	patient <-chan struct{} // Closed once commits need wait no longer. Answers still count after that.
}

// recallHarm asks once for each state of a device's access, and only if it has done harm or may be about to.
func (s *Server) recallHarm(d *device, commit *wire.ShardCommit) {
	b, a := &d.brakes, d.current()
	if a == nil || len(a.grants) < 2 {
		return
	}
	b.mu.Lock()
	if (b.recall == nil || b.recall.access != a) && (b.harmed || doubtful(commit)) {
		patience, done := context.WithTimeout(s.life, brake.TurnPatience)
		b.recall = &recall{a, patience.Done()}
		go func(r *recall) {
			defer done()
			if s.askShards(d, a) != nil {
				b.askAgain(r)
			}
		}(b.recall)
	}
	r := b.recall
	if b.mu.Unlock(); r != nil {
		<-r.patient
	}
}

func (s *Server) askShards(d *device, a *access) error {
	ctx, cancel := context.WithTimeout(s.life, recallTimeout)
	defer cancel()
	var asking errgroup.Group
	asking.SetLimit(parallelRecalls)
	for _, grant := range a.grants {
		asking.Go(func() error {
			reply, err := s.meta.Brake(ctx, &wire.BrakeRequest{Folder: grant.Folder.Id, Device: d.peer.Name})
			if reply.GetStop() != nil {
				d.brakes.learn(a, grant.Folder.Id, &wire.Brake{Used: brake.Whole, LastNs: s.cfg.Clock().UnixNano()})
			} else if reply.GetUsed() > 0 {
				d.brakes.learn(a, grant.Folder.Id, &wire.Brake{Used: reply.Used, LastNs: reply.UsedNs})
			}
			return err
		})
	}
	return asking.Wait()
}

// askAgain lets a later commit begin anew, though not at once: a shard that is down must not slow the others' commits.
func (b *brakes) askAgain(failed *recall) {
	time.AfterFunc(recallTimeout, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.recall == failed {
			b.recall = nil
		}
	})
}

// learn is note for what may be older than a commit's answer.
func (b *brakes) learn(a *access, folder uint64, used *wire.Brake) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if a.changes < b.changes {
		return
	}
	if b.keepTo(a.changes); b.used == nil {
		b.used = map[uint64]*wire.Brake{}
	}
	b.used[folder] = cmp.Or(b.used[folder], used)
}
