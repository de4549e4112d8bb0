package files

import (
	"context"
	"errors"
	"fmt"
	"syscall"

	"vouch/internal/device/entry"
	"vouch/internal/wire"
)

// reserveBytes of the disk are left for people's own saves and for the index.
const reserveBytes = 4 << 20

// space decides which files have their bytes on this disk.
type space struct {
	budget        int64
	storedBytes   int64
	recordedBytes int64
}

func newSpace(budget int64) space { return space{budget: budget} }

func storedBytes(e *entry.Entry) int64 {
	if e.Saved.GetPartial() {
		return 0
	}
	return int64(e.Saved.GetContent().GetSize())
}

func (c *Core) recordSpace() {
	if c.storedBytes != c.recordedBytes {
		c.recordedBytes = c.storedBytes
		c.index.Put(storedTable.key(), encodeCount(uint64(c.storedBytes)))
	}
}

// keepOf returns the choice made for an entry, or for the nearest directory above it.
func (c *Core) keepOf(e *file) entry.Keep {
	for depth := 0; e != nil && depth <= wire.MaxDepth; depth++ {
		if e.Keep != entry.Keep_INHERIT || e.isRoot() {
			return e.Keep
		}
		e = c.get(key{e.folder, whereabouts(e).GetDirectory()})
	}
	return entry.Keep_INHERIT
}

// onDemand reports whether a remote revision should be shown at once, without its bytes.
func (c *Core) onDemand(e *file) bool {
	keep, size := c.keepOf(e), int64(e.Remote.Content.GetSize())
	return size > 0 && keep != entry.Keep_PINNED &&
		(keep == entry.Keep_ON_DEMAND || c.budget > 0 && c.storedBytes-storedBytes(e.Entry)+size > c.budget)
}

// noteUse hears that an application opened a file.
func (c *Core) noteUse(*file) {}

// checkRoom refuses a large download that would fill the disk. The core is not locked.
func (c *Core) checkRoom(t *transfer) error {
	if t.want.GetSize() <= wire.MaxInlineBytes || t.revision == nil && !t.base.Manifest().Partial {
		return nil
	}
	needed := min(t.want.Size, uint64(len(changedBlocks(t.have, t.want)))*wire.BlockSize)
	if space, err := c.cfg.Disk.Space(); err == nil && space.Free < needed+reserveBytes {
		return fmt.Errorf("%d bytes are needed and %d are free: %w", needed, space.Free, syscall.ENOSPC)
	}
	return nil
}

// Pin downloads a file or a tree and keeps it.
func (c *Core) Pin(context.Context, string, Progress) error { return errors.ErrUnsupported }

// Unpin lets the budget evict a file or a tree.
func (c *Core) Unpin(string) error { return errors.ErrUnsupported }

// Evict frees a file or a tree, apart from what is unsaved or pinned, and keeps it on demand.
func (c *Core) Evict(string) (freed int64, err error) { return 0, errors.ErrUnsupported }

// SetBudget sets the most bytes of content to keep. Zero means as many as fit.
func (c *Core) SetBudget(bytes int64) { c.locked(func() { c.budget = bytes }) }
