package files

import (
	"errors"
	"fmt"
	"syscall"

	"vouch/internal/device/index"
	"vouch/internal/device/patient"
)

// The anchor is a symbolic link among the bodies, which shares their fate. It goes missing
// when they all do. And its target says how far the index had got at the last tidying,
// which exposes an index that was restored from a backup together with its witness.
const (
	anchorName                  = "store/anchor"
	noTestimony index.Testimony = "-"
)

func (c *Core) readAnchor() error {
	err := patient.Try(c.cfg.Disk, func() error {
		target, err := c.cfg.Disk.Readlink(anchorName)
		if c.anchored = index.Testimony(target); isAbsence(err) || errors.Is(err, syscall.EINVAL) {
			return nil
		}
		return err
	})
	if err != nil && !errors.Is(err, patient.ErrBad) {
		return fmt.Errorf("open the stored files: %w", err)
	}
	return nil
}

// setAnchor may fail: the next tidying tries again, and a start without one merely looks at every body.
func (c *Core) setAnchor(told index.Testimony) {
	const next = anchorName + ".new"
	if told == "" || told == c.anchored {
		return
	}
	_ = c.cfg.Disk.Remove(next)
	if c.cfg.Disk.Symlink(string(told), next) == nil && c.cfg.Disk.Rename(next, anchorName) == nil {
		c.anchored = told
	}
}
