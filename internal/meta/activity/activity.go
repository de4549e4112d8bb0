// Package activity counts the files that each device has touched lately in each
// folder of a shard. It reads no clock, and nothing of it goes to disk.
package activity

import (
	"maps"
	"slices"
	"strings"
	"time"

	"vouch/internal/health"
	"vouch/internal/wire"
)

// Window is the step in which counts are forgotten. They cover one to two.
const Window = 10 * time.Minute

// A quick run is what no person does by hand, so the edits before it are not blamed.
const (
	runFiles = 10
	runPause = int64(5 * time.Second)
)

// Tally is ready to use, and not safe for concurrent use.
type Tally struct {
	window            int64
	current, previous map[writer]*counts
}

type writer struct {
	device string
	folder uint64
}

type counts struct {
	wire.Activity
	// files makes a file that is saved again and again count once. Past an alarm's worth, it stops growing.
	files          map[uint32]struct{}
	run            int
	runFrom, runTo int64
}

func (t *Tally) turnTo(timeNs int64) {
	window := timeNs / int64(Window)
	switch {
	case t.current != nil && (window == t.window || window == t.window-1):
		return
	case window == t.window+1:
		t.previous = t.current
		for _, c := range t.previous {
			c.files = nil
		}
	default:
		t.previous = nil
	}
	t.window, t.current = window, map[writer]*counts{}
}

// Count takes in a commit. A rewind's revisions undo harm and a checkout's lose nothing, so neither counts.
func (t *Tally) Count(commit *wire.FolderCommit) {
	if len(commit.Revisions) == 0 || commit.VersionControl || slices.ContainsFunc(commit.Revisions, func(r *wire.Revision) bool { return r.Origin != nil }) {
		return
	}
	first := commit.Revisions[0]
	t.turnTo(first.TimeNs)
	c := t.current[writer{first.Device, commit.Folder}]
	if c == nil {
		c = &counts{}
		c.Device, c.Folder, c.FirstTimeNs = strings.Clone(first.Device), commit.Folder, first.TimeNs // The name points into the command.
		t.current[writer{c.Device, c.Folder}] = c
	}
	c.LastTimeNs = first.TimeNs
	for _, r := range commit.Revisions {
		switch {
		case len(r.Parent) == 0 && !r.Deleted:
			c.Created++
		case !c.destroy(r):
		case r.Deleted:
			c.Deleted++
		default:
			c.Changed++
		}
	}
}

// destroy reports whether the revision is of a file that has not been counted.
func (c *counts) destroy(r *wire.Revision) bool {
	file, saved := uint32(r.File^r.File>>32), r.SaveTimeNs()
	if _, again := c.files[file]; again {
		return false
	}
	if c.files == nil {
		c.files = map[uint32]struct{}{}
	}
	if len(c.files) < health.MassFiles {
		c.files[file] = struct{}{}
	}
	if saved-c.runTo > runPause {
		c.run, c.runFrom = 0, saved
	}
	c.run, c.runFrom, c.runTo = c.run+1, min(c.runFrom, saved), saved
	if c.FirstChangeNs == 0 || saved < c.FirstChangeNs {
		c.FirstChangeNs = saved
	}
	if c.run >= runFiles && (c.BeganNs == 0 || c.runFrom < c.BeganNs) {
		c.BeganNs = c.runFrom
	}
	return true
}

// Absorb takes in, and uses up, the counts of earlier commits.
func (t *Tally) Absorb(earlier *Tally, now time.Time) {
	t.turnTo(now.UnixNano())
	if earlier.turnTo(t.window * int64(Window)); t.previous == nil {
		t.previous = map[writer]*counts{}
	}
	for _, pair := range [][2]map[writer]*counts{{t.current, earlier.current}, {t.previous, earlier.previous}} {
		for w, c := range pair[1] {
			if later := pair[0][w]; later != nil {
				later.Add(&c.Activity)
			} else {
				pair[0][w] = c
			}
		}
	}
}

// Forget drops each device's counts that began by its time.
func (t *Tally) Forget(clearedNs map[string]int64) {
	if len(clearedNs) == 0 {
		return
	}
	for _, window := range []map[writer]*counts{t.current, t.previous} {
		maps.DeleteFunc(window, func(w writer, c *counts) bool { return c.FirstTimeNs <= clearedNs[w.device] })
	}
}

// Busiest returns copies of the highest counts, of one device or else of all.
func (t *Tally) Busiest(now time.Time, device string, limit int) (busiest []*wire.Activity) {
	t.turnTo(now.UnixNano())
	var bar *wire.Activity // The last that is in, once there are enough.
	trim := func() {
		if slices.SortFunc(busiest, wire.Busier); len(busiest) >= limit {
			busiest, bar = busiest[:limit], busiest[limit-1]
		}
	}
	offer := func(c, earlier *counts) {
		var sum wire.Activity
		sum.Device, sum.Folder = c.Device, c.Folder
		if sum.Add(&c.Activity); earlier != nil {
			sum.Add(&earlier.Activity)
		}
		if device != "" && device != c.Device || bar != nil && wire.Busier(&sum, bar) > 0 {
			return
		}
		if busiest = append(busiest, sum.CloneVT()); len(busiest) >= 2*limit {
			trim()
		}
	}
	for w, c := range t.current {
		offer(c, t.previous[w])
	}
	for w, c := range t.previous {
		if t.current[w] == nil {
			offer(c, nil)
		}
	}
	trim()
	return busiest
}
