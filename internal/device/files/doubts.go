package files

import (
	"context"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/store/content"
	"vouch/internal/device/sync/latemarks"
	"vouch/internal/device/tree"
	"vouch/internal/doubt"
	"vouch/internal/wire"
)

// markDoubt marks a file's last save, whether or not that has left.
func (c *Core) markDoubt(e *file, reason string) {
	if mark := doubt.With(e.Doubt(), reason); mark.Reason != e.Doubt().GetReason() {
		c.sendDoubt(e, mark)
	}
}

func (c *Core) liftDoubt(e *file, reason string) {
	if rest := doubt.Without(e.Doubt(), reason); rest.Reason != e.Doubt().GetReason() {
		c.sendDoubt(e, doubt.IfUnread(rest, e.Remote.GetDoubt().GetUnread() && e.Remote.Doubt.Author == c.cfg.Device))
	}
}

// sendDoubt has a mark leave with the save, or else as a change of attributes.
func (c *Core) sendDoubt(e *file, mark *wire.Doubt) {
	if e.Saved != nil && !e.isDir() {
		e.Saved.Doubt, e.AttributesUnsent = mark, e.AttributesUnsent || e.Unsent == nil
		c.save(e)
	}
}

// doubter returns what marks a node's last save in a later transaction, or takes a reason back. That follows renames, and does nothing once this device has saved again.
func (c *Core) doubter(n *node) func(reason string, holds bool) {
	saved, known := c.savedOf(n).GetContent(), append([]uint64(nil), n.names...)
	return func(reason string, holds bool) {
		for _, id := range append(known, n.names...) {
			e := c.get(key{n.folder, id})
			if !e.exists() {
				if holds {
					c.moves().MarkCopy(key{n.folder, id}.shared(), saved, reason)
				}
				continue
			}
			if now := e.Saved.GetContent(); e.inode() == n.inode && (entry.SameContent(now, saved) || content.Unhashed(saved) && now.GetSize() == saved.GetSize()) {
				if why, isLate := finished.LateVerdict(reason); holds && isLate && c.holdLate(e, why) {
					continue
				} else if holds {
					c.markDoubt(e, reason)
				} else {
					c.liftDoubt(e, reason)
				}
			} else if save := c.workOn(e.key).SavedOver(saved, now, content.Unhashed(saved)); holds && save != nil && e.Unsent == nil && !slices.ContainsFunc(c.queued[e.key], (*op).savesContent) {
				c.owedMarks().Add(e.folder.Id, c.newID(), save, doubt.With(nil, reason))
			}
		}
	}
}

const marksTable table = '!' // See marks.Owed.

func (c *Core) owedMarks() latemarks.Owed {
	spawn := func(work func(context.Context)) { c.spawn(func() { work(c.ctx) }) }
	return latemarks.Owed{Index: c.index, Table: tree.Table(marksTable), Locked: c.locked, Spawn: spawn, Remote: c.cfg.Remote}
}

func (c *Core) keepDroppedMark(o *op) {
	if latemarks.Dropped(o.Op, o.Outcome) {
		c.owedMarks().Add(o.folder.Id, o.Outcome.Seq, o.Outcome.Revision, o.Op.Doubt)
	}
}

// acceptDoubt settles the mark on a file that a person has named, or that their status lists in a directory that they have.
func (c *Core) acceptDoubt(e *file, isNamed bool) {
	if e.Draft == nil && e.Doubt() != nil && (isNamed || c.status.IsDoubted(e.view())) {
		c.sendDoubt(e, new(wire.Doubt))
	}
}
