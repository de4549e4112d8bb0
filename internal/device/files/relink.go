package files

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"syscall"

	"vouch/internal/device/content"
	"vouch/internal/device/patient"
)

// anchorName is an empty file among the bodies, which goes missing when they all do.
const anchorName = "store/anchor"

// relinkStore gives the bodies their names back from files/ if the store was emptied.
// Left to reads and the mirror, each would be fetched again, and its link taken for a stray.
// It runs during recovery, with the core locked.
func (c *Core) relinkStore() error {
	if anchor, err := patient.Lstat(c.cfg.Disk, anchorName); anchor != nil || err != nil {
		return err
	}
	stored, err := c.store.Inodes()
	for _, f := range c.all {
		for _, id := range c.lastParts(entryTable.in(f)) {
			e := c.peek(key{f, id})
			want := imageOf(id, e)
			if _, present := stored[content.ID(want.body)]; err == nil && want.body != 0 && !present && e.Place != nil && !f.Rebuilding {
				err = c.relinkBody(spotOf(f, e.Place), want)
			}
		}
	}
	if err == nil {
		err = c.cfg.Disk.SyncDir(path.Dir(anchorName))
	}
	if errors.Is(err, syscall.ENOSPC) || isAbsence(err) {
		return nil // A full disk, on which there may be no store yet, must not keep the client from starting.
	} else if err != nil {
		return err
	}
	if file, err := c.cfg.Disk.OpenFile(anchorName, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_ = file.Close() // Without it the next start merely looks again.
	}
	return nil
}

// relinkBody hashes nothing unless the link may be out of date, since every read is verified.
func (c *Core) relinkBody(s spot, want image) error {
	name := c.shownPath(s)
	info, err := patient.Lstat(c.cfg.Disk, name)
	if info == nil || !info.Mode().IsRegular() || uint64(info.Size()) != want.content.GetSize() {
		return err
	}
	if _, links := statOf(info); c.marked[s] || links > 1 {
		if same, err := c.holds(name, want.content); !same {
			return err
		}
	}
	if err := c.cfg.Disk.Link(name, content.Path(content.ID(want.body))); !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}
