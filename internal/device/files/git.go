package files

import (
	"vouch/internal/device/entry"
	"vouch/internal/wire"
)

// refreshesSharedIndex reports whether a new file is the lock by which git status would rewrite an index that another device
// has written. Inodes and change times differ by device, so it always finds cause. That rewrite could beat the author's
// next one, whose next commit would then undo her last. Git takes this lock only if it can, and answers the same without.
func (c *Core) refreshesSharedIndex(p Process, f *folder, place *wire.Place) bool {
	if string(place.Name) != "index.lock" {
		return false
	}
	index := c.at(f, placeIn(place.Directory, "index"))
	return index != nil && entry.VersionOf(index.Saved).Theirs != 0 && c.seen.Program(p).OnlyLooks()
}
