package rounds

import (
	"time"

	"vouch/internal/wire"
)

// A program that reads one arrival after another would wait for a sync of each. So its syncs take the next ones along.
const (
	readingOn = 100 * time.Millisecond
	// maxAlong keeps to a number for which the store does not sync the whole disk.
	maxAlong, maxPassed = 31, 256
)

// Along returns the versions to sync with one that a reader is about to wait for.
func (r *Rounds) Along(t *Tracked) (along []*Tracked) {
	readsOn := time.Since(r.readAt) < readingOn
	r.readAt = time.Now()
	for passed := 0; readsOn && t.next != nil && len(along) < maxAlong && passed < maxPassed; passed++ {
		if t = t.next; !t.Synced && !t.applied && !t.retired && t.Version.Manifest().Content.GetSize() <= wire.MaxSmallBytes {
			along = append(along, t)
		}
	}
	return along
}
