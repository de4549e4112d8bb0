package rounds

import (
	"time"

	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/gather"
	"vouch/internal/wire"
)

// Call is a kind of program's call that may meet an arrival.
type Call int

// The kinds.
const (
	OnFile Call = iota
	// OnNames keeps its directory locked, and so keeps the kernel from hearing of the next arrival.
	OnNames
	calls
)

// A disk that is slow or failing keeps no program from its answer.
var patience = [calls]time.Duration{OnFile: time.Second, OnNames: 50 * time.Millisecond}

// IsOverdue reports whether such a call has stopped waiting for a sync that is still under way.
func (r *Rounds) IsOverdue(call Call) bool { return r.overdue[call] > 0 }

// SyncMet syncs the index and some entries' bytes ahead of their round, and reports whether that was done in time. It unlocks the core meanwhile.
func (r *Rounds) SyncMet(call Call, met []tree.File) (isDurable bool) {
	fresh, versions := r.openToSync(met)
	var err error
	recorded, done := make(chan struct{}), make(chan struct{})
	r.core.Spawn(func() {
		defer close(done)
		<-recorded // The index must have the caller's transaction first.
		err = gather.Together(func() error { return r.cfg.Store.Sync(versions...) }, r.cfg.Index.Sync)
		for _, version := range versions {
			version.Close()
		}
	})
	var isLate bool
	r.core.Unlocked(func() {
		close(recorded)
		select {
		case <-done:
			isDurable = err == nil // Otherwise the next round meets the same failure.
		case <-time.After(patience[call]):
			isLate = true
		}
	})
	if isLate {
		r.overdue[call]++
		r.core.Spawn(func() {
			<-done
			r.core.Locked(func() { r.overdue[call]-- })
		})
	}
	for _, t := range fresh {
		t.Synced = t.Synced || isDurable
	}
	return isDurable
}

func (r *Rounds) openToSync(met []tree.File) (fresh []*Tracked, versions []*content.Version) {
	for _, e := range met {
		if e.Kind != wire.Kind_FILE {
			continue
		}
		if version, err := r.core.Open(e.Key); err == nil {
			versions = append(versions, version)
		}
		if t := r.Get(e.Saved.Version); t != nil {
			fresh = append(fresh, t)
		}
	}
	if len(fresh) == 1 && len(versions) == 1 {
		for _, t := range r.along(fresh[0]) {
			fresh, versions = append(fresh, t), append(versions, t.Version.Retain())
		}
	}
	return fresh, versions
}

// A program that reads one arrival after another would wait for a sync of each. So its syncs take the next ones along.
const (
	readingOn = 100 * time.Millisecond
	// maxAlong keeps to a number for which the store does not sync the whole disk.
	maxAlong, maxPassed = 31, 256
)

// along returns the versions to sync with one that a reader is about to wait for.
func (r *Rounds) along(t *Tracked) (along []*Tracked) {
	readsOn := time.Since(r.readAt) < readingOn
	r.readAt = time.Now()
	for passed := 0; readsOn && t.next != nil && len(along) < maxAlong && passed < maxPassed; passed++ {
		if t = t.next; !t.Synced && !t.isAlong && !t.applied && !t.retired && t.Version.Manifest().Content.GetSize() <= wire.MaxSmallBytes {
			t.isAlong, along = true, append(along, t)
		}
	}
	return along
}
