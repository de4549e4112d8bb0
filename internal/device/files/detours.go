package files

import (
	"slices"
	"time"

	"vouch/internal/device/programs/detour"
	"vouch/internal/device/rules/database"
)

// keepPaths runs before sync moves a directory. Package detour has the rule.
func (c *Core) keepPaths(moved *file) {
	for _, h := range c.handles {
		open := c.entryOf(h.node)
		if open == nil || !c.within(open, moved) || !c.inUse(open) {
			continue
		}
		for _, companion := range c.beside(open.folder, open.Place, database.Companions) {
			c.invalidateName(open.folder, companion.Place)
		}
		var path []*node
		for above := c.parent(open); above != nil; above = c.parent(above) {
			path = append(path, c.nodeOf(above))
		}
		for _, n := range path {
			if n.folder.detours.Add(detour.Holder{Process: h.Opener, Database: h.node.id}, c.stepTo(n)) {
				n.lookups, n.lingerUntil = n.lookups+1, time.Now() // It outlasts the kernel's memory, and its own deletion.
			}
		}
	}
}

func (n *node) isOpenTo(p Process) bool {
	return slices.ContainsFunc(n.handles, func(h *handle) bool { return h.Opener == p })
}

// stepTo returns the last step of a node's present path, which is zero if it has none.
func (c *Core) stepTo(n *node) (step detour.Step) {
	if e := c.entryOf(n); e != nil {
		step = detour.Step{From: view{c}.NodeOf(n.folder.shared().Key(e.Place.GetDirectory())), Name: string(e.Place.GetName()), To: n.id}
	}
	return step
}
