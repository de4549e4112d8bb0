package files

import "time"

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
