package folder

import (
	"cmp"
	"slices"

	"vouch/internal/meta/formats"
	"vouch/internal/wire"
)

// A request for a lock can come again after it was answered, when the lock that it got or met has been released.
// So each names the version that its device knew, and does nothing if its file's lock may have been released since.

const (
	// keptReleases is few, since every commit writes them. Forgetting one costs a device a round trip at most.
	keptReleases = 8
)

// release ends a lock at somebody's word.
func (w *writer) release(lock *wire.Lock) {
	if w.endLock(lock); w.format < formats.LockReleases {
		return
	}
	locks, file := w.folder.Locks, cmp.Or(w.occupant(lock.Place), lock.File)
	if w.format >= formats.NameLocks {
		file = cmp.Or(w.occupant(lock.Place), wire.NameID(lock.Place))
	}
	locks.Releases = slices.DeleteFunc(locks.Releases, func(r *wire.LockRelease) bool { return r.File == file })
	if len(locks.Releases) == keptReleases {
		locks.ReleasedBefore, locks.Releases = locks.Releases[0].Version, locks.Releases[1:]
	}
	locks.Releases = append(locks.Releases, &wire.LockRelease{File: file, Version: locks.Summary.Version + 1}) // That of the news of it.
}

// mayPrecedeRelease is false for an earlier device's request, which names no version.
func (w *writer) mayPrecedeRelease(file uint64, after *uint64) bool {
	last := w.folder.Locks.GetReleasedBefore()
	for _, release := range w.folder.Locks.GetReleases() {
		if release.File == file {
			last = release.Version
		}
	}
	return after != nil && *after < last
}
