package files

import (
	"slices"
	"strings"

	"vouch/internal/device/entry"
	"vouch/internal/device/report"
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

const lostPush = "git cannot fetch from this repository here, because a push from this device raced another and is now a conflict copy. " +
	"Rename that copy to a branch name of its own, or delete it, and then merge with git pull --no-rebase"

// hidesLostPush reports whether git is about to fetch a ref that has beaten this device's push.
// It would take the branch for one that was rewritten, and a rebase would drop the pushed commits in silence.
func (c *Core) hidesLostPush(p Process, n *node) bool {
	if !c.seen.Program(p).ServesFetch() {
		return false
	}
	ref := c.entryOf(n)
	if ref == nil || !strings.Contains(c.path(ref), "/refs/heads/") {
		return false
	}
	for _, copied := range c.conflictCopies(ref.folder) {
		if copied.ConflictOf == ref.id && (copied.Remote == nil || copied.Remote.Device == c.cfg.Device) {
			if !slices.Contains(c.notices, report.Problem{Path: c.path(copied), Message: lostPush}) {
				c.notify(c.path(copied), lostPush)
			}
			return true
		}
	}
	return false
}
