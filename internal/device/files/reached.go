package files

import (
	"strings"

	"vouch/internal/device/index"
	"vouch/internal/disk"
)

// A disk that is too full to sync the index cannot move its witness either, so an index from a backup would pass for
// the one that has shown newer revisions. A rename takes no room: the marker of a well disk becomes the witness.

const reachedPrefix = "index.reached."

func findReached(fsys disk.FS) (told []index.Testimony) {
	items, _ := fsys.List(".")
	for _, item := range items {
		if rest, found := strings.CutPrefix(item.Name, reachedPrefix); found {
			told = append(told, index.Testimony(rest))
		}
	}
	return told
}

// testifyByName follows each sync of the index. It makes the position durable first, so that a power cut is no rollback.
func (c *Core) testifyByName(synced, shownUnsynced bool) {
	switch {
	case synced:
		for _, told := range c.reachedByName {
			_ = c.cfg.Disk.Remove(reachedPrefix + string(told)) // The witness is ahead of one that is left.
		}
		c.reachedByName = nil
	case shownUnsynced && c.wellWritten.Holds():
		if told := c.index.Flushed(); told != "" && c.store.SyncAll() == nil && c.cfg.Disk.Rename(wellWrittenName, reachedPrefix+string(told)) == nil {
			c.reachedByName = append(c.reachedByName, told)
		}
	}
}
