package files

import (
	"context"
	"os"
	"slices"
	"syscall"
	"time"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/rounds"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// GetAttr describes a node.
func (c *Core) GetAttr(number Node) (Attr, error) {
	c.mu.Lock()
	defer c.unlock()
	if number == Root {
		return tree.DescribeRoot(c.views), nil
	}
	n, err := c.node(number)
	if err != nil {
		return Attr{}, err
	}
	attr := c.attrOf(n)
	if e := c.entryOf(n); n.work == nil && c.awaitsLook(e) {
		c.makeDurable(rounds.OnFile, e)
	}
	return attr, nil
}

// SetAttr changes a node. It may fetch a block when it changes the size.
func (c *Core) SetAttr(ctx context.Context, p Process, number Node, change Change) (Attr, error) {
	if change.Size != nil {
		if err := c.truncate(ctx, p, number, change.Handle, *change.Size); err != nil {
			return Attr{}, err
		}
	}
	if change.Mode != nil || change.Mtime != nil {
		err := c.changeAttributes(number, change.Mtime != nil, func(attributes *wire.Attributes) error {
			if change.Mode != nil {
				attributes.Mode = c.locks.ModeBy(p, c.intent.Program, c.entryOf(c.byNumber[number]).view(), uint32(change.Mode.Perm()))
			}
			if change.Mtime != nil {
				attributes.MtimeNs = int64(change.Mtime.Sub(time.Unix(0, 0))) // Unlike UnixNano, Sub saturates.
			}
			return nil
		})
		if err != nil {
			return Attr{}, err
		}
	} else if change.Size == nil {
		c.locked(func() { c.stampNode(c.byNumber[number]) })
	}
	return c.GetAttr(number)
}

// MayBeMapped reports whether the kernel may hold pages of a node that a program has changed.
func (c *Core) MayBeMapped(number Node) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	n := c.byNumber[number]
	return n != nil && slices.ContainsFunc(n.handles, func(h *handle) bool { return h.Access() == os.O_RDWR })
}

// changeAttributes edits a draft's attributes if there is one: they belong to that save.
func (c *Core) changeAttributes(number Node, setsTime bool, change func(*wire.Attributes) error) error {
	c.mu.Lock()
	defer c.unlock()
	n, err := c.node(number)
	switch {
	case err != nil:
		return err
	case n.orphan != nil && (n.orphan.isPatched || len(n.handles) == 0 && !n.lingers()):
		return syscall.ESTALE
	case n.work == nil && n.isReadOnly():
		return syscall.EROFS
	case n.work == nil && c.lockAgainst(n) != nil:
		return c.refuse(n.folder, c.lockAgainst(n))
	}
	old := c.attributesOf(n)
	attributes := &wire.Attributes{Mode: old.GetMode(), MtimeNs: old.GetMtimeNs(), Xattrs: slices.Clone(old.GetXattrs())}
	if err := change(attributes); err != nil {
		return err
	}
	c.stampNode(n)
	switch {
	case n.work != nil:
		n.work.Attributes, n.work.hasSetAttributes = attributes, true
		if n.work.Held != "" || n.work.Synced || n.work.Ending {
			c.saveWork(n)
		}
	case n.orphan != nil:
		if n.orphan.saved != nil {
			n.orphan.saved.Attributes = attributes
		}
	default:
		for _, e := range c.entriesOf(n) {
			if e.Turn != 0 && e.folder.queue.BarredSince(e.Turn) && e.onlySetsAttributes() {
				c.publish(e, true) // This change must not share the turn of the last.
			}
			e.AttributesUnsent = e.AttributesUnsent || !e.isRoot() && !entry.SameAttributes(old, attributes)
			e.Saved.Attributes, e.Saved.CtimeNs = attributes, c.now()
			if c.rounds.NoteNaming(); setsTime {
				c.takeTime(e, nil)
			}
			c.save(e)
		}
	}
	return nil
}

func (c *Core) attributesOf(n *node) *wire.Attributes {
	if n.work != nil {
		return n.work.Attributes
	}
	return c.savedOf(n).GetAttributes()
}

func (c *Core) xattrs(number Node) ([]*wire.Xattr, error) {
	if number == Root {
		return nil, nil
	}
	c.mu.Lock()
	defer c.unlock()
	n, err := c.node(number)
	if err != nil {
		return nil, err
	}
	return c.attributesOf(n).GetXattrs(), nil
}

// Space returns the room that the device has for saves.
func (c *Core) Space() (disk.Space, error) {
	space, err := c.space.Space()
	return space, content.AsErrno(err)
}
