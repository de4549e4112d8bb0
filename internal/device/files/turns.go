package files

import (
	"cmp"
	"slices"

	"vouch/internal/device/rules/order"
	"vouch/internal/device/rules/settle"
)

// These keep a change's place in its folder's queue while it waits to become an op. Package order has the rule.

func (c *Core) nextTurn() uint64 {
	c.lastPosition = order.After(c.lastPosition)
	return c.lastPosition
}

func (c *Core) setTurn(e *file, turn uint64) {
	if turn != e.Turn {
		e.folder.queue.Waiting.Hold(turn)
		c.releaseTurn(e.folder, e.Turn)
		e.Turn = turn
		c.saveQuietly(e)
	}
}

func (c *Core) releaseTurn(f *folder, turn uint64) {
	if f.queue.Waiting.Release(turn); turn != 0 && len(f.queue.Ops) > 0 && !f.queue.Waiting.Blocks(turn) {
		c.outbox.Sendable.Raise()
	}
}

// isFollowed reports whether a later change stands behind the one that an entry has waiting.
func (e *file) isFollowed() bool {
	return e.folder.opsUpTo(e.Turn) < len(e.folder.queue.Ops) || e.folder.queue.Waiting.Follows(e.Turn)
}

// isReliedOn reports a waiting move that a marker may stand for, so that the file's next move may not replace it.
func (c *Core) isReliedOn(e *file) bool {
	return e.Vacated() && e.Turn != 0 && e.isFollowed() && settle.IsPlainMove(e.Agreed.Place, e.Place) && !c.leavesSync(e, e.Place) && !c.isCompanion(e)
}

// supersede runs as another step replaces a change that has not left. Each step of a save gets
// the whole time to be followed by the next, and goes after all that was saved before it.
func (c *Core) supersede(e *file) {
	delete(c.due, e.key)
	c.setTurn(e, 0)
}

// asSaved lists a tree that begins to sync in the order in which it is to leave: its directories, and then its files as they were saved.
func (c *Core) asSaved(top *file) []*file {
	directories, files := []*file{top}, []*file(nil)
	for i := 0; i < len(directories); i++ {
		for _, child := range c.children(directories[i].key) {
			if child.isDir() {
				directories = append(directories, child)
			} else {
				files = append(files, child)
			}
		}
	}
	slices.SortFunc(files, func(a, b *file) int { return cmp.Compare(a.Ctime(), b.Ctime()) })
	return append(directories, files...)
}
