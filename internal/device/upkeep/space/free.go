package space

import (
	"context"
	"time"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/tree"
	"vouch/internal/disk"
)

const (
	// countPatience is how long a program waits for a count, before it gets the last one.
	countPatience = 100 * time.Millisecond
	// Counting takes a hundredth of the time at most, and none while nothing changes.
	countRest = 100
)

// count is how many of the stored bytes would not make way for a save.
type count struct {
	bytes       int64
	isKnown     bool
	isStale     bool
	isUnderWay  bool
	notBeforeNs int64
}

// Space is the disk's, with the room that files would make for a save counted as free. The core is not locked.
func (s *Keeper) Space() (disk.Space, error) {
	space, err := s.disk.Space()
	if err != nil || !s.core.Connected() { // Offline, nothing makes way.
		return space, err
	}
	matters, k := false, &s.kept
	s.core.Locked(func() {
		matters = s.StoredBytes() > int64(space.Free/16)
		if matters && !k.isUnderWay && (k.isStale || !k.isKnown) && time.Now().UnixNano() >= k.notBeforeNs {
			k.isUnderWay, k.isStale = true, false
			s.core.Spawn(s.countKept)
		}
	})
	if !matters {
		return space, nil
	}
	ctx, cancel := context.WithTimeout(s.core.Context(), countPatience)
	defer cancel()
	_ = s.core.Until(ctx, func() bool { return !k.isUnderWay })
	s.core.Locked(func() {
		if k.isKnown {
			space.Free = min(space.Total, space.Free+uint64(max(0, s.StoredBytes()-k.bytes)))
		}
	})
	return space, nil
}

func (s *Keeper) countKept() {
	var bytes int64
	began := time.Now()
	for _, f := range tree.AllFolders(s.core) {
		s.core.Each(f, func(e tree.File) {
			if stored := entry.StoredBytes(e.Entry) + s.parts[e.Key]; stored > 0 && !s.evictable(e) {
				bytes += stored
			}
		})
	}
	s.core.Locked(func() {
		s.kept = count{bytes: bytes, isKnown: true, isStale: s.kept.isStale, notBeforeNs: began.Add(countRest * time.Since(began)).UnixNano()}
		s.core.Announce()
	})
}
