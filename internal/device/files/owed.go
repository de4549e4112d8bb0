package files

import (
	"encoding/binary"
	"iter"

	"vouch/internal/device/rules/report"
	"vouch/internal/device/sync/ignorefiles"
	"vouch/internal/rpc"
)

// A file on demand that is moved or linked to an ignored place has its bytes only on the servers, which are
// about to stop keeping them. So it is fetched, whatever the budget, and the file that it came from is not deleted before that.

func isOwed(e *file) bool { return e.exists() && e.Agreed == nil && e.Ignored && e.Saved.GetPartial() }

// reviewOwed runs whenever an entry that stays here has changed.
func (c *Core) reviewOwed(e *file) {
	if e.Saved.GetBody() == 0 {
		return
	}
	row, owed := owedTable.in(e.folder, e.Saved.Body, e.id), isOwed(e)
	if owed != (c.index.Get(row) != nil) {
		c.setFlag(row, owed)
	}
	if !owed {
		return
	}
	if e.Saved.Coming { // No revision is on its way to this entry.
		e.Saved.Coming = false
		c.save(e)
	}
	if c.stalled[e.key] == nil {
		c.want(e.key, e.Saved.Content)
	}
}

// owed yields the entries that are still to be fetched: all of a folder's, or those of one body.
func (c *Core) owed(f *folder, body ...uint64) iter.Seq[*file] {
	return func(yield func(*file) bool) {
		prefix := owedTable.in(f, body...)
		for row := range c.index.From(prefix, prefix) {
			if e := c.get(key{f, lastPart(row)}); isOwed(e) && e.Saved.Body == binary.BigEndian.Uint64(row[len(row)-16:]) && !yield(e) {
				return
			}
		}
	}
}

// resumeOwed runs at the start. Earlier releases kept no list, so it looks at every file that might belong on it.
func (c *Core) resumeOwed(f *folder) {
	var listed []*file
	for e := range c.owed(f) {
		listed = append(listed, e)
	}
	c.deleteAll(owedTable.in(f))
	for _, e := range listed {
		c.reviewOwed(e)
	}
	if c.space.HasEvicted(f.shared()) {
		c.review(func() { c.eachBusyEntry(f, c.reviewOwed) })
	}
}

// keptForBytes reports whether the deletion of a file, or of a directory above it, waits for such a download, or for its copy in another folder.
func (c *Core) keptForBytes(e *file) (kept, keepsTurn bool) {
	owed := c.owedFrom(e)
	if owed != nil && owed.folder != e.folder {
		keepsTurn = c.moves().Await(e.view(), owed.shared())
	} else if owed != nil {
		c.wakeOnChange(e, owed.key)
		keepsTurn = isOwed(owed) && c.filling(owed.key)
	}
	return owed != nil, keepsTurn
}

func (c *Core) awaitsCopy(e *file) bool {
	if len(c.all) < 2 {
		return false
	}
	owed := c.owedFrom(e)
	return owed != nil && owed.folder != e.folder
}

func (c *Core) owedFrom(e *file) *file {
	if e.Place == nil && e.Saved.GetPartial() {
		for owed := range c.owed(e.folder, e.Saved.Body) {
			return owed
		}
	}
	for _, id := range e.folder.vacated[e.id] {
		child := c.get(key{e.folder, id})
		if child.Place != nil && c.leavesSync(child, child.Place) {
			c.publish(child, true)
		}
		if child.Place == nil {
			if owed := c.owedFrom(child); owed != nil {
				return owed
			}
		}
	}
	if copied, waits := c.moves().Awaited(e.view()); waits && c.get(ownKey(copied)) != nil {
		return c.get(ownKey(copied))
	}
	return nil
}

// fetchesOwed reports whether such a download or a move is under way, and so may have a deletion to follow.
func (c *Core) fetchesOwed() bool {
	for _, f := range c.all {
		if c.moves().AreUnderWay(f.shared()) {
			return true
		}
		for e := range c.owed(f) {
			if c.filling(e.key) {
				return true
			}
		}
	}
	return false
}

// isGone reports a download that nothing can finish: only history had the bytes, and it has let go of them.
func (c *Core) isGone(k key) bool {
	return rpc.CodeOf(c.stalled[k]) == rpc.NotFound && isOwed(c.get(k))
}

func (c *Core) reportOwed(s *report.Status, f *folder) {
	count := 0
	for e := range c.owed(f) {
		if count++; count > ignorefiles.MaxListed {
			break
		}
		if !c.isGone(e.key) {
			s.Add(c.path(e), "it is ignored, but is not yet all on this device. Until it is, others keep the file that it came from")
		}
	}
}
