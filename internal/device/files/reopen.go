package files

import (
	"time"

	"vouch/internal/device/rules/order"
)

// AllowReopening follows an open that has had ESTALE twice for one node. It came by a link in /proc, as
// /dev/stdin is, and no lookup will give it another. A disk opens such a file for as long as anything has it open.
func (c *Core) AllowReopening(number Node) {
	c.locked(func() {
		if n, err := c.node(number); err == nil && n.orphan != nil && len(n.handles) > 0 && !n.lingers() {
			n.lingerUntil, c.lingering = time.Now().Add(lingerTime), append(c.lingering, n)
			c.attend.raise()
		}
	})
}

// awaitOpenable does an open's waiting before its last lookup, so that the node which that gives
// cannot go back to an earlier revision. A file that outruns each try is left to the open. It may unlock the core.
func (c *Core) awaitOpenable(directory Node, name string) {
	const tries = 3
	for range tries {
		e, _ := c.child(directory, name)
		if !isComing(e) || !order.MayGoBack(e.Entry) {
			return
		}
		n := c.nodeOf(e)
		if n.lookups++; c.openBytes(n) == nil && c.fetchFirstBlock(n) == nil {
			_ = c.openShown(n) // The open reports any error.
		}
		n.lookups--
		c.letGo(n)
	}
}
