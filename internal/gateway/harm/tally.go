// Package harm is a gateway's part of the brake: what stored blocks look like, and the sum of a device's harm over its folders.
package harm

import (
	"sync"
	"time"

	"vouch/internal/brake"
	"vouch/internal/wire"
)

// Tally carries what a device has used of its thresholds from one folder to another, which
// may be in another shard. Each shard's own count holds whatever becomes of this. The zero value is ready.
type Tally struct {
	once sync.Once
	turn chan struct{}

	mu      sync.Mutex
	used    map[uint64]*wire.Brake
	changes uint64  // Of the device's access, which changes with each decision on a stop.
	harmed  bool    // Some commit here has counted.
	recall  *recall // The latest.
}

// Doubtful reports a commit that could do much harm.
func Doubtful(commit *wire.ShardCommit) bool {
	ops := 0
	for i, op := range commit.Ops {
		if kind := brake.Look(commit.Looks[i]).Kind(); op.GetVerb() == wire.Op_DELETE || op.GetVerb() == wire.Op_WRITE || kind == brake.Noise {
			ops++
		}
	}
	return ops >= brake.TurnOps
}

// TakeTurn keeps commits that are under way together from each finding the whole threshold free.
func (b *Tally) TakeTurn(commit *wire.ShardCommit) (done func()) {
	if Doubtful(commit) {
		b.once.Do(func() { b.turn = make(chan struct{}, 1) })
		select {
		case b.turn <- struct{}{}:
			return func() { <-b.turn }
		case <-time.After(brake.TurnPatience):
		}
	}
	return func() {}
}

// Elsewhere also takes the device's word for folders that other gateways serve.
func (b *Tally) Elsewhere(folder, changes uint64, nowNs int64, told map[uint64]int64) (used int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.keepTo(changes)
	for id, other := range b.used {
		if id != folder {
			used += max(brake.Used(other, nowNs), min(told[id], brake.Whole))
		}
	}
	for id, other := range told {
		if id != folder && b.used[id] == nil {
			used += min(max(other, 0), brake.Whole)
		}
	}
	return used
}

func (b *Tally) keepTo(changes uint64) {
	if b.changes != changes {
		b.used, b.changes = nil, changes
	}
}

// Note takes what a shard has just said of a folder.
func (b *Tally) Note(folder uint64, used, nowNs int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.used == nil {
		b.used = map[uint64]*wire.Brake{}
	}
	b.used[folder], b.harmed = &wire.Brake{Used: used, LastNs: nowNs}, b.harmed || used > 0
}
