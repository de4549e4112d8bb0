// Package activity counts the files that each device has touched lately in each
// folder of a shard. It reads no clock, and nothing of it goes to disk.
package activity

import (
	"cmp"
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
	files          map[uint32]change
	run            int
	runFrom, runTo int64
}

// change is how a file was counted.
type change struct {
	savedNs int64
	seq     uint64
	deleted bool
}

func markOf(r *wire.Revision) uint32 { return uint32(r.File ^ r.File>>32) }

func (t *Tally) turnTo(timeNs int64) {
	window := timeNs / int64(Window)
	switch {
	case t.current != nil && (window == t.window || window == t.window-1):
		return
	case window == t.window+1:
		t.previous = t.current
	default:
		t.previous = nil
	}
	t.window, t.current = window, map[writer]*counts{}
}

// Count takes in a commit. A checkout's revisions lose nothing, so they do not count, and a rewind's take back what they undo.
func (t *Tally) Count(commit *wire.FolderCommit) {
	if len(commit.Revisions) == 0 || commit.VersionControl {
		return
	} else if slices.ContainsFunc(commit.Revisions, func(r *wire.Revision) bool { return r.Origin != nil }) {
		t.undo(commit)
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
	file, saved := markOf(r), r.SaveTimeNs()
	if _, again := c.files[file]; again {
		return false
	}
	if c.files == nil {
		c.files = map[uint32]change{}
	}
	if len(c.files) < health.MassFiles {
		c.files[file] = change{saved, r.Seq, r.Deleted}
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

func (t *Tally) undo(rewind *wire.FolderCommit) {
	for _, window := range []map[writer]*counts{t.current, t.previous} {
		for w, c := range window {
			if w.folder == rewind.Folder {
				c.undo(rewind.Revisions)
			}
		}
	}
}

// undo takes out the files that go back to before they were counted, so that no later alarm reaches back to them.
func (c *counts) undo(rewound []*wire.Revision) {
	if c.Destroyed() != uint64(len(c.files)) { // It does not know them all.
		return
	}
	for _, r := range rewound {
		was, counted := c.files[markOf(r)]
		if !counted || r.Origin == nil || max(r.Origin.Content, r.Origin.Place, r.Origin.Mode) >= was.seq {
			continue
		}
		if delete(c.files, markOf(r)); was.deleted {
			c.Deleted--
		} else {
			c.Changed--
		}
	}
	c.FirstChangeNs = 0
	for _, left := range c.files {
		c.FirstChangeNs = min(cmp.Or(c.FirstChangeNs, left.savedNs), left.savedNs)
	}
	if c.runFrom = max(c.runFrom, c.FirstChangeNs); len(c.files) < runFiles {
		c.BeganNs, c.runTo = 0, 0
	} else if c.BeganNs != 0 {
		c.BeganNs = max(c.BeganNs, c.FirstChangeNs)
	}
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

// ForgetIn is Forget for one device in one folder.
func (t *Tally) ForgetIn(folder uint64, device string, timeNs int64) {
	for _, window := range []map[writer]*counts{t.current, t.previous} {
		if w := (writer{device, folder}); window[w] != nil && window[w].FirstTimeNs <= timeNs {
			delete(window, w)
		}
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
