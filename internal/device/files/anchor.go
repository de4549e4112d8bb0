package files

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"syscall"

	"vouch/internal/device/index"
	"vouch/internal/device/patient"
)

// The anchor is a symbolic link among the bodies, which shares their fate. It goes missing
// when they all do. And its target says how far the index had got at the last round or synced save,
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

// advanceAnchor may fail: the next round tries again, and a start without one merely looks at every body.
// None is made while bodies are still to be linked back.
func (c *Core) advanceAnchor(mayCreate bool) {
	const next = anchorName + ".new"
	c.anchorMu.Lock()
	defer c.anchorMu.Unlock()
	target := anchor(fmt.Sprintf("%s.%d", cmp.Or(c.index.Testimony(), c.anchored.testimony(), noTestimony), max(c.store.Reached(), c.anchored.lastOrder())))
	if target == c.anchored || c.anchored == "" && !mayCreate {
		return
	}
	_ = c.cfg.Disk.Remove(next)
	if c.cfg.Disk.Symlink(string(target), next) == nil && c.cfg.Disk.Rename(next, anchorName) == nil {
		c.anchored = target
	}
}
