package harm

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
	access  Access
	patient <-chan struct{} // Closed once commits need wait no longer. Answers still count after that.
}

// Access is one state of what a device may do. States are compared with ==.
type Access interface {
	Changes() uint64 // How often the device's access had gone out of date before.
	Grants() []*wire.Grant
}

// Asker gets what the device has used in a folder from its shard.
type Asker func(ctx context.Context, folder uint64) (*wire.Brake, error)

// Recall asks once for each state of a device's access, and only if it has done harm or may be about to.
// It returns what a commit has to wait for, or nil.
func (b *Tally) Recall(ctx context.Context, a Access, aboutTo bool, ask Asker) <-chan struct{} {
	if len(a.Grants()) < 2 {
		return nil
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if (b.recall == nil || b.recall.access != a) && (b.harmed || aboutTo) {
		patience, done := context.WithTimeout(ctx, brake.TurnPatience)
		b.recall = &recall{a, patience.Done()}
		go func(r *recall) {
			defer done()
			if b.askShards(ctx, a, ask) != nil {
				b.askAgain(r)
			}
		}(b.recall)
	}
	if b.recall == nil {
		return nil
	}
	return b.recall.patient
}

func (b *Tally) askShards(ctx context.Context, a Access, ask Asker) error {
	ctx, cancel := context.WithTimeout(ctx, recallTimeout)
	defer cancel()
	var asking errgroup.Group
	asking.SetLimit(parallelRecalls)
	for _, grant := range a.Grants() {
		if folder := grant.Folder.Id; !b.knows(a, folder) {
			asking.Go(func() error {
				used, err := ask(ctx, folder)
				if used.GetUsed() > 0 {
					b.learn(a, folder, used)
				}
				return err
			})
		}
	}
	return asking.Wait()
}

// askAgain lets a later commit begin anew, though not at once: a shard that is down must not slow the others' commits.
func (b *Tally) askAgain(failed *recall) {
	time.AfterFunc(recallTimeout, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if b.recall == failed {
			b.recall = nil
		}
	})
}

// knows reports a folder of which a commit's answer has told more than a shard now could.
func (b *Tally) knows(a Access, folder uint64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return a.Changes() == b.changes && b.used[folder] != nil
}

// learn is Note for what may be older than a commit's answer.
func (b *Tally) learn(a Access, folder uint64, used *wire.Brake) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if a.Changes() < b.changes {
		return
	}
	if b.keepTo(a.Changes()); b.used == nil {
		b.used = map[uint64]*wire.Brake{}
	}
	b.used[folder] = cmp.Or(b.used[folder], used)
}
