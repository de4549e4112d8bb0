package files

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"syscall"

	"vouch/internal/device/index"
	"vouch/internal/device/patient"
)

// The anchor is a symbolic link among the bodies, which shares their fate. It goes missing
// when they all do. And its target says how far the index had got at the last tidying,
// which exposes an index that was restored from a backup together with its witness. After
// a dot it says the same of the journal of drafts. Under 60 bytes, it needs no block on ext4.
const (
	anchorName                  = "store/anchor"
	noTestimony index.Testimony = "-"
)

// anchor is the link's target, or empty if there is none.
type anchor string

func (a anchor) testimony() index.Testimony {
	told, _, _ := strings.Cut(string(a), ".")
	return index.Testimony(told)
}

// lastOrder is zero if an earlier version made the link.
func (a anchor) lastOrder() uint64 {
	_, digits, _ := strings.Cut(string(a), ".")
	order, _ := strconv.ParseUint(digits, 10, 64)
	return order
}

func (c *Core) readAnchor() error {
	err := patient.Try(c.cfg.Disk, func() error {
		target, err := c.cfg.Disk.Readlink(anchorName)
		if c.anchored = anchor(target); isAbsence(err) || errors.Is(err, syscall.EINVAL) {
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
	target := anchor(fmt.Sprintf("%s.%d", told, c.store.LastOrder()))
	if told == "" || target == c.anchored {
		return
	}
	_ = c.cfg.Disk.Remove(next)
	if c.cfg.Disk.Symlink(string(target), next) == nil && c.cfg.Disk.Rename(next, anchorName) == nil {
		c.anchored = target
	}
}
