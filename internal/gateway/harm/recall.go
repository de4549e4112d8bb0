package harm

import (
	"cmp"
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/brake"
	"vouch/internal/clock"
	"vouch/internal/meta/metaclient"
	"vouch/internal/wire"
)

const (
	parallelRecalls = 16
	recallTimeout   = 30 * time.Second
)

// Device is one state of a device's access.
type Device struct {
	Name    string
	Grants  []*wire.Grant
	Changes uint64
}

// recall is one asking of the shards for what a device has used in its folders.
// Neither it nor a gateway remembers that through a restart.
type recall struct {
	first   *wire.Grant     // Each reading of the access has its own.
	patient <-chan struct{} // Closed once commits need wait no longer. Answers still count after that.
}

// Recall asks once for each state of a device's access, and only if it has done harm or may be about to.
func (b *Tally) Recall(life context.Context, meta *metaclient.Client, now clock.Clock, d Device, commit *wire.ShardCommit) {
	if len(d.Grants) < 2 {
		return
	}
	b.mu.Lock()
	if (b.recall == nil || b.recall.first != d.Grants[0]) && (b.harmed || doubtful(commit)) {
		patience, done := context.WithTimeout(life, brake.TurnPatience)
		b.recall = &recall{d.Grants[0], patience.Done()}
		go func(r *recall) {
			defer done()
			if b.askShards(life, meta, now, d) != nil {
				b.askAgain(r)
			}
		}(b.recall)
	}
	r := b.recall
	if b.mu.Unlock(); r != nil {
		<-r.patient
	}
}

func (b *Tally) askShards(life context.Context, meta *metaclient.Client, now clock.Clock, d Device) error {
	ctx, cancel := context.WithTimeout(life, recallTimeout)
	defer cancel()
	var asking errgroup.Group
	asking.SetLimit(parallelRecalls)
	for _, grant := range d.Grants {
		asking.Go(func() error {
			reply, err := meta.Brake(ctx, &wire.BrakeRequest{Folder: grant.Folder.Id, Device: d.Name})
			if reply.GetStop() != nil {
				b.learn(d.Changes, grant.Folder.Id, &wire.Brake{Used: brake.Whole, LastNs: now().UnixNano()})
			} else if reply.GetUsed() > 0 {
				b.learn(d.Changes, grant.Folder.Id, &wire.Brake{Used: reply.Used, LastNs: reply.UsedNs})
			}
			return err
		})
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

// learn is Note for what may be older than a commit's answer.
func (b *Tally) learn(changes, folder uint64, used *wire.Brake) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if changes < b.changes {
		return
	}
	if b.keepTo(changes); b.used == nil {
		b.used = map[uint64]*wire.Brake{}
	}
	b.used[folder] = cmp.Or(b.used[folder], used)
}
