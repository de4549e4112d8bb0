package files

import (
	"context"
	"os"

	"vouch/internal/device/store/content"
	"vouch/internal/wire"
)

// Write stores all of data or fails. Process zero marks a write of mapped pages.
func (c *Core) Write(ctx context.Context, p Process, number Handle, data []byte, offset int64) error {
	return c.changeThrough(ctx, p, number, edit{
		offset: offset, end: offset + int64(len(data)), data: data,
		apply: func(ctx context.Context, d *content.Draft) error { return d.WriteAt(ctx, data, offset) },
	})
}

// Allocate is fallocate: it extends the file unless keepSize, and zeroes the range if zero.
// It reserves no space.
func (c *Core) Allocate(ctx context.Context, p Process, number Handle, offset, length int64, keepSize, zero bool) error {
	if keepSize && !zero {
		return nil
	}
	change := edit{offset: offset, end: offset + length}
	if !zero {
		change.offset = wire.MaxFileSize // It changes no byte that exists.
	}
	change.apply = func(ctx context.Context, d *content.Draft) error {
		size := d.Size()
		if zero && offset < size {
			if err := d.PunchHole(ctx, offset, min(length, size-offset)); err != nil {
				return err
			}
		}
		if !keepSize && offset+length > size {
			return d.Truncate(ctx, offset+length)
		}
		return nil
	}
	return c.changeThrough(ctx, p, number, change)
}

func truncation(size int64) edit {
	return edit{
		offset: size, end: size, empties: size == 0,
		apply: func(ctx context.Context, d *content.Draft) error { return d.Truncate(ctx, size) },
	}
}

func (c *Core) truncate(ctx context.Context, p Process, number Node, through Handle, size int64) error {
	if through == 0 {
		var err error
		if through, err = c.OpenFile(p, number, os.O_WRONLY); err != nil {
			return err
		}
		defer c.Release(through)
		defer func() { _ = c.Flush(through, Closer{Process: p}) }()
	}
	return c.changeThrough(ctx, p, through, truncation(size))
}

func (c *Core) changeThrough(ctx context.Context, p Process, number Handle, change edit) error {
	h, err := c.handle(number)
	if err != nil {
		return err
	}
	if c.piledUp.Load() && c.piledUp.Swap(false) {
		_ = c.rounds.Run(false) // Status reports a failure.
	}
	c.space.BeforeWrite(ctx, int64(len(change.data)))
	return c.change(ctx, p, h.node, h, change)
}
