package files

import (
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/vfs"
	"vouch/internal/wire"
)

// These are vfs.Promises, for package intake.

// Foresee leaves out a directory that sync has work in, or may be about to move.
func (c *Core) Foresee(directory Node) (foreseen vfs.Foreseen, ok bool) {
	const room, names, levels, arrivals = 256 << 20, 1 << 17, wire.MaxDepth / 2, 64
	c.mu.Lock()
	defer c.unlock()
	e, _ := c.directory(directory)
	if e == nil || len(c.incoming) > arrivals || c.halted || c.inDoubt() || c.queueExceeds(c.cfg.QueueMemory/2) || c.space.DiskRoom() < room {
		return foreseen, false
	}
	for k := range c.incoming {
		if behind := c.get(k); behind != nil && k.folder == e.folder && (behind.isDir() || behind.Remote.GetPlace().GetDirectory() == e.id) {
			return foreseen, false
		}
	}
	f := e.folder
	if !f.Writer || c.namesUnknown(f) || !c.listing.IsListed(e.shared()) || f.names+names > MaxNames || c.depth(e) > levels || c.isUnsynced(listingOf(f, e.id)) ||
		len(f.vacated[e.id])+len(f.kept)+len(c.fallbacksIn(e))+f.locks.LenIn(e.id) > 0 || !f.detours.IsEmpty() {
		return foreseen, false
	}
	cookies, ok := c.names().Cookies(e.shared(), names)
	return vfs.Foreseen{Attr: c.attrOf(c.byNumber[directory]), Path: c.path(e), Cookies: cookies}, ok
}

// IsClear is as in package intent.
func (c *Core) IsClear(p Process) (is bool) {
	c.locked(func() { is = c.intent.IsClear(p) })
	return is
}

// nodeAs is nodeOf for an entry that has just arrived. Numbers that are zero stand for any.
func (c *Core) nodeAs(e *file, as vfs.Numbers) *node {
	if as.Node == 0 {
		return c.nodeOf(e)
	}
	e.Inode = as.Inode
	n := c.nodeOf(e)
	delete(c.byNumber, n.id)
	n.id, c.byNumber[as.Node] = as.Node, n
	return n
}

const unjudged = "the device stopped before it had learnt how the program writing it ended"

// CutOff ends a file's handle, and has its save wait as one does that was waiting at a crash.
func (c *Core) CutOff(number Node) {
	if h, err := c.handle(Handle(number)); err == nil {
		c.endAwaited(Handle(number), h, finished.Verdict{Outcome: finished.Doubtful, Reason: unjudged})
	}
	c.locked(func() {
		if n := c.byNumber[number]; n != nil && c.entryOf(n).view().GetTurn() != 0 {
			delete(c.due, c.entryOf(n).key)
			c.intent.ResumeWait(c.entryOf(n).view())
			c.save(c.entryOf(n))
		}
	})
}

// InDoubt reports an index that is being rebuilt.
func (c *Core) InDoubt() (is bool) {
	c.locked(func() { is = c.inDoubt() })
	return is
}
