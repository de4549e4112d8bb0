package files

import (
	"context"
	"io"
	"time"

	"vouch/internal/device/content"
	"vouch/internal/device/ignore"
	"vouch/internal/wire"
)

// A folder's settings are files of patterns at its root, which sync like any other.

const settingsPatience = 5 * time.Second

// savedAt returns the entry of such a file, or nil if there is nothing to read.
func (c *Core) savedAt(f *folder, place *wire.Place) *file {
	if e := c.at(f, place); e != nil && e.Kind == wire.Kind_FILE && e.Saved != nil {
		return e
	}
	return nil
}

// readSettings returns its last save. The core is not locked.
func (c *Core) readSettings(f *folder, place *wire.Place) (text []byte, read *wire.Content, err error) {
	var version *content.Version
	c.locked(func() {
		if e := c.savedAt(f, place); e != nil {
			read = e.Saved.Content
			version, err = c.openSaved(e)
		}
	})
	if version == nil {
		return nil, nil, err
	}
	defer version.Close()
	ctx, cancel := context.WithTimeout(c.ctx, settingsPatience)
	defer cancel()
	text, err = io.ReadAll(io.NewSectionReader(version.ReaderAt(ctx), 0, ignore.MaxBytes+1))
	return text, read, err
}
