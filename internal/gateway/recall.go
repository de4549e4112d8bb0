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
// It returns what a commit has to wait for, or nil.
func (s *Server) recallHarm(d *device, aboutTo bool) *recall {
	b, a := &d.brakes, d.current()
	if a == nil || len(a.grants) < 2 {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if (b.recall == nil || b.recall.access != a) && (b.harmed || aboutTo) {
		patience, done := context.WithTimeout(s.life, brake.TurnPatience)
		b.recall = &recall{a, patience.Done()}
		go func(r *recall) {
			defer done()
			if s.askShards(d, a) != nil {
				b.askAgain(r)
			}
		}(b.recall)
	}
	return b.recall
}

func (s *Server) askShards(d *device, a *access) error {
	ctx, cancel := context.WithTimeout(s.life, recallTimeout)
	defer cancel()
	var asking errgroup.Group
	asking.SetLimit(parallelRecalls)
	for _, grant := range a.grants {
		if d.brakes.knows(a, grant.Folder.Id) {
			continue
		}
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

// knows reports a folder of which a commit's answer has told more than a shard now could.
func (b *brakes) knows(a *access, folder uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return a.changes == b.changes && b.used[folder] != nil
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
