package files

import (
	"fmt"
	"slices"
	"strings"

	"vouch/internal/device/entry"
	"vouch/internal/device/report"
	"vouch/internal/device/sharing"
)

// Ignored lists what stays on this device at or under a path. A directory stands for all that is in it.
func (c *Core) Ignored(path string) (listed []report.Ignored, err error) {
	var top key
	c.locked(func() {
		var e *file
		if e, err = c.findKnown(path); err == nil {
			top = e.key
		}
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	rows := map[uint64]int{} // Where each ignored directory is counted.
	c.eachBeneath(top, func(e *file) {
		if !e.Ignored || e.Agreed != nil || e.isRoot() {
			return
		}
		row, inside := rows[e.Place.Directory]
		if !inside {
			row, listed = len(listed), append(listed, report.Ignored{Path: c.path(e), Directory: e.isDir(), Why: c.whyIgnored(e)})
		}
		if e.isDir() {
			rows[e.id] = row
		} else {
			listed[row].Files++
			listed[row].Size += int64(e.Saved.GetContent().GetSize())
		}
	})
	slices.SortFunc(listed, func(a, b report.Ignored) int { return strings.Compare(a.Path, b.Path) })
	return listed, nil
}

func (c *Core) whyIgnored(e *file) string {
	switch {
	case c.isCompanion(e):
		return "journal"
	case c.match(e, e.Place) == sharing.Current:
		return "rule"
	case c.looksSecret(e):
		return "secret"
	case e.Sharing == entry.Sharing_POSTPONED:
		return "waiting"
	}
	return "unshared"
}
