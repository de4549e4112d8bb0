package files

import (
	"time"

	"vouch/internal/device/finished"
)

// A close after a sync marks a draft, so that it is a finished save even if the client stops at once.
// But it may not be its authors' last close, and so the mark may have to be taken back.

// releaseDelay is how long after the last close its release may come.
const releaseDelay = 500 * time.Millisecond

// noteMark runs before the draft's own mark is made, and the index synced.
func (c *Core) noteMark(h *handle) {
	n, w, u := h.node, h.node.work, h.use
	if w.Unmarked {
		w.Unmarked = false
		c.saveWork(n)
	}
	if u.committed = 0; w.endsWithFsync(u) {
		u.committed = w.changes + 1
	}
	u.stopTimer()
	u.outlived = time.AfterFunc(releaseDelay, func() {
		c.locked(func() {
			if !c.closed && n.work == w && u.outlived != nil && u.MayGoOn() {
				c.unmark(h)
			}
		})
	})
}

func (c *Core) unmark(h *handle) {
	if h.use.outlived == nil {
		return
	}
	h.use.stopTimer()
	h.use.committed, h.node.work.Unmarked = 0, true
	c.saveWork(h.node)
}

func (u *use) stopTimer() {
	if u != nil && u.outlived != nil {
		u.outlived.Stop()
		u.outlived = nil
	}
}

func (w *work) endsWithFsync(u *use) bool { return w.isSynced() && w.fsyncs.EndAt(u.closed) }

// noteEnding takes a close that does not mark the draft.
func (c *Core) noteEnding(h *handle, closer Closer) {
	status := closer.Status
	failed := status.State != finished.Running && (status.State != finished.Exited || status.Code != 0)
	if failed && h.use.IsAuthor(finished.ID(closer.Process)) {
		c.unmark(h)
	}
}
