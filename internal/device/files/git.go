package files

import (
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/device/programs/intent"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/seen"
	"vouch/internal/wire"
)

// Inodes and change times differ by device, so git status always finds cause to rewrite an index that another device has written.
// That rewrite could beat the author's next one, whose next commit would then undo her last. So it is no save: it has no name,
// and only git's reporting commands find it, in the stead of the index that it was made from.

const maxRefreshed = 16

// refreshed is such a rewrite.
type refreshed struct {
	node *node
	of   seen.Sum
}

func (c *Core) newRefreshed() *simplelru.LRU[key, refreshed] {
	all, _ := simplelru.NewLRU(maxRefreshed, func(_ key, r refreshed) { // It only fails for a bad size.
		r.node.lookups--
		r.node.lingerUntil = time.Time{}
		c.letGo(r.node)
	})
	return all
}

// keepsRefresh runs before a program renames a file over another. It reports whether that was such a rewrite, and is done.
func (c *Core) keepsRefresh(p Process, lock, index *file) bool {
	if index != nil && intent.OnlyRefreshes(view{c}, lock.view(), index.view()) {
		c.unlink(lock)
		c.invalidate(index, index.Place)
		return true
	} else if index == nil || string(lock.Place.Name) != "index.lock" || string(index.Place.Name) != "index" || lock.Kind != wire.Kind_FILE {
		return false
	}
	shared := c.intent.TargetOf(index.view())
	if shared.Theirs == 0 || !c.intent.Program(p).OnlyLooks() {
		return false
	}
	c.refreshed.Remove(index.key)
	n := c.nodeOf(lock)
	if c.intent.BornAt(lock.view()) > shared.Arrived && n.work == nil && c.openBytes(n) == nil {
		n.lookups++
		n.lingerUntil = time.Now() // No time ends it.
		c.refreshed.Add(index.key, refreshed{n, shared.Content})
	}
	c.unlink(lock)
	c.invalidate(index, index.Place)
	return true
}

// refreshOf returns the rewrite that holds for an index just now, or nil.
func (c *Core) refreshOf(index *file) *node {
	if index == nil {
		return nil
	}
	r, kept := c.refreshed.Get(index.key)
	if kept && (index.Draft != nil || entry.VersionOf(index.Saved).Content != r.of) {
		c.refreshed.Remove(index.key)
		return nil
	}
	return r.node
}

func (c *Core) isRefresh(n *node) bool {
	return n.orphan != nil && slices.ContainsFunc(c.refreshed.Values(), func(r refreshed) bool { return r.node == n })
}

// deniesRefresh reports whether Mercurial is about to lock a working copy only to make such a rewrite of its dirstate.
// Unlike git, it gives the same answers without the lock, as it does where it may not write.
func (c *Core) deniesRefresh(p Process, directory *file, name string) bool {
	if name != "wlock" {
		return false
	}
	dirstate := c.at(directory.folder, placeIn(directory.id, "dirstate"))
	return dirstate != nil && entry.VersionOf(dirstate.Saved).Theirs != 0 && c.intent.Program(p).OnlyLooks()
}

// hidesLostPush reports whether git is about to fetch a ref that has beaten this device's push.
func (c *Core) hidesLostPush(p Process, n *node) bool {
	if !c.intent.Program(p).ServesFetch() || c.entryOf(n) == nil {
		return false
	}
	problem, isLost := c.status.LostPush(c.entryOf(n).view())
	if isLost && !slices.Contains(c.notices, problem) {
		c.notify(problem.Path, problem.Message)
	}
	return isLost
}
