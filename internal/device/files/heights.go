package files

import (
	"syscall"

	"vouch/internal/device/files/names"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// forHeights is the core as a heights.Core.
type forHeights struct{ view }

func (v forHeights) PublishNow(k tree.Key) { v.c.publish(v.file(k), true) }

func (v forHeights) SetHeight(k tree.Key, levels int) {
	v.file(k).Height = uint32(levels)
	v.c.saveQuietly(v.file(k))
}

func (c *Core) raiseHeights(e *file) { names.RaiseHeight(forHeights{view{c}}, e.view()) }

// movable checks that e and all beneath it would fit under a new parent.
func (c *Core) movable(e, parent *file) error {
	switch depth := c.depth(parent); {
	case e.isDir() && c.within(parent, e):
		return syscall.EINVAL
	case depth >= c.depth(e) && !names.FitsDepth(forHeights{view{c}}, e.view(), wire.MaxDepth-depth):
		return syscall.ENAMETOOLONG
	}
	return c.checkUnlocked(e)
}
