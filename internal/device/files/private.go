package files

import (
	"cmp"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/sharing"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// "Ignored" belongs to the content, not to the name that it has now. These follow it, and
// its opposite, to the other names that it can come by: links, conflict copies and synced files' names.

// isPrivate is true of what stays here until a person says otherwise.
func (e *file) isPrivate() bool { return e != nil && e.Ignored && e.onceIgnored() }

// draftMayLeave reports whether what is being written to a node is bound for the servers.
func (c *Core) draftMayLeave(n *node) bool { return c.intent.IsBoundForServers(n) }

// divert gives such a save a name of its own. The synced file comes back from the servers.
func (c *Core) divert(e *file) {
	if e.Unsent.Parent = nil; e.Agreed == nil || e.Place == nil {
		e.Ignored = e.Agreed == nil
		c.save(e)
		return
	}
	c.intent.Divert(e.view(), func() tree.File {
		path := c.path(e)
		twin := c.split(e)
		twin.Ignored = true
		e.Unsent, e.AttributesUnsent = nil, false
		c.withdraw(e)
		c.displace(twin)
		c.notify(path, "a program saved an ignored file under this name, which a shared file has taken. The save stays on this device, as "+string(twin.Place.Name))
		return twin.view()
	})
}

// continueFrom has a new entry sync, or stay, as the one did whose inode it takes up.
func (c *Core) continueFrom(e *file, lost *orphan) {
	if lost.parent != nil {
		e.Sharing, e.Continues = entry.Sharing_CONTINUED, lost.entry
	} else if old := c.get(key{e.folder, lost.entry}); old.exists() {
		e.Ignored = old.isPrivate()
	} else {
		e.Ignored = c.rules.KeepsNewFiles(e.view(), lost.place) || !c.get(key{e.folder, lost.place.Directory}).exists()
	}
}

// keepParted runs before sync takes a name from an inode that has others. Those who have it open for writing may mean that one.
func (c *Core) keepParted(e *file) {
	n := c.byEntry[e.key]
	if n == nil || len(n.names) < 2 || e.Agreed == nil {
		return
	}
	lost := &orphan{place: e.Place, parent: e.Agreed.Parent, entry: e.id}
	for _, h := range n.handles {
		if h.Writable() && h.parted == nil {
			h.parted = lost
		}
	}
}

// adoptParted has the draft that such a handle writes to become a conflict copy of that name too.
func (c *Core) adoptParted(n *node, h *handle) {
	lost, other := h.parted, c.entryOf(n)
	if lost == nil || other == nil {
		return
	}
	for _, h := range n.handles {
		if h.parted == lost {
			h.parted = nil
		}
	}
	e := c.addInStead(n, lost)
	other.Link = cmp.Or(other.Link, c.newID())
	e.Link, n.names, n.work.Parent = other.Link, slices.Insert(n.names, 0, e.id), lost.parent
	c.saveWork(n)
	c.invalidate(e, e.Place)
}

func (c *Core) isLinkToPrivate(e *file) bool {
	if e.Link == 0 {
		return false
	}
	n := c.nodeOf(e)
	defer c.letGo(n)
	return c.intent.SharesPrivateInode(n, e.shared())
}

// staysPrivateAt reports whether an ignored file that is renamed to a place is no save of a synced one there, but a link or a backup.
func (c *Core) staysPrivateAt(e *file, place *wire.Place) bool {
	if !e.isPrivate() {
		return false
	}
	original := sharing.Original(string(place.Name))
	return c.isLinkToPrivate(e) || original != "" && c.rules.KeepsNewFiles(e.view(), placeIn(place.Directory, original))
}

// endHistoryAt keeps private content that comes to a place from continuing the synced file that has just left it.
func (c *Core) endHistoryAt(f *folder, place *wire.Place) {
	if leaver := c.leaver(f, place); leaver != nil {
		c.notify(c.pathAt(f, place), replacedByPrivate)
		c.publish(leaver, true)
	}
}

const replacedByPrivate = "an ignored file has taken the place of a shared one, so others no longer have a file of this name. The new one stays on this device"

// partFromUnread runs before a draft counts as finished. A command that has not read the file which it replaces has made a new one.
func (c *Core) partFromUnread(n *node) {
	for _, e := range c.entriesOf(n) {
		if c.intent.EndUnread(e.shared()) && e.Agreed != nil && (!e.Vacated() || c.rules.KeepsNewFiles(e.view(), e.Place)) { // The rule may have gone since.
			c.notify(c.path(e), replacedByPrivate)
			twin := c.split(e)
			twin.Ignored = true
			c.save(twin)
			c.publish(e, true)
		}
	}
}

// noteUnlink runs before a program removes a name.
func (c *Core) noteUnlink(p Process, e *file) {
	if e.Link != 0 && e.isPrivate() {
		n := c.nodeOf(e)
		defer c.letGo(n)
		c.intent.UnlinkPrivate(p, e.view(), n)
	}
}

// noteLeaver runs as a program takes an entry's name away.
func (c *Core) noteLeaver(p Process, e *file) {
	c.intent.Leave(p, e.view())
	c.moves().Leave(e.shared())
	e.StillNeeded, e.UnsyncedIn = false, nil
}

func (c *Core) isReplacedByPrivate(p Process, leaver *file) bool {
	is := c.intent.IsReplacedByPrivate(p, leaver.view())
	if is {
		c.notify(c.pathAt(leaver.folder, leaver.Agreed.Place), replacedByPrivate)
	}
	return is
}

// watchNames runs as an entry comes to be ignored.
func (c *Core) watchNames(e *file) {
	if n := c.byEntry[e.key]; c.intent.IsPartlyShared(e.shared()) {
		for _, link := range c.entriesOf(n) {
			if directory := c.byEntry[key{e.folder, link.Place.GetDirectory()}]; directory != nil {
				c.cfg.Kernel.InvalidateName(directory.id, string(link.Place.GetName()))
			}
		}
	}
}
