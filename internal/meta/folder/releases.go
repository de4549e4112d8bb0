package folder

import (
	"slices"

	"vouch/internal/wire"
)

// A request for a lock can come twice, the second time after the lock has been released. So each
// names the version that its device knew, and does nothing if the device may have released one since.

const (
	releasesFormat = 5
	// keptReleases is few, since every commit writes them. Forgetting one costs its device a round trip at most.
	keptReleases = 8
)

func (w *writer) noteRelease() {
	locks := w.folder.Locks
	locks.Releases = slices.DeleteFunc(locks.Releases, func(r *wire.LockRelease) bool { return r.Device == w.device })
	if len(locks.Releases) == keptReleases {
		locks.ReleasedBefore, locks.Releases = locks.Releases[0].Version, locks.Releases[1:]
	}
	locks.Releases = append(locks.Releases, &wire.LockRelease{Device: w.device, Version: locks.Summary.Version})
}

// mayPrecedeRelease is false for an earlier device's request, which names no version.
func (w *writer) mayPrecedeRelease(take *wire.LockRequest) bool {
	last := w.folder.Locks.GetReleasedBefore()
	for _, release := range w.folder.Locks.GetReleases() {
		if release.Device == w.device {
			last = release.Version
		}
	}
	return take.After != nil && *take.After < last
}
