package files

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"vouch/internal/device/entry"
	"vouch/internal/device/plan"
	"vouch/internal/wire"
)

const (
	filesDir  = "files"
	movingDir = "moving" // Holds a directory for a moment, between its old and new names.
)

// spot is a place in a folder. The zero directory with no name is the folder itself.
type spot struct {
	folder    *folder
	directory uint64
	name      string
}

func spotOf(f *folder, place *wire.Place) spot {
	return spot{f, place.GetDirectory(), string(place.GetName())}
}

func (s spot) place() *wire.Place { return placeIn(s.directory, s.name) }
func (s spot) key() []byte        { return append(mirrorTable.in(s.folder, s.directory), s.name...) }

// mirror keeps files/ a tree of hard links to the last finished saves. The core
// never reads through it, so it needs no crash protocol: the index lists the
// spots that may be wrong, and putting one right can be repeated at will.
type mirror struct {
	marked map[spot]bool // True to check all that is beneath it too.
	// shownAt is where files/ still has the directories that have since moved.
	shownAt     map[key]*wire.Place
	failedMarks map[spot]bool  // Tried again now and then.
	glances     map[key]uint64 // The bodies of files that were just opened.
	audits      map[spot]bool  // Marked because they look wrong, not because they changed.
	// What the marked spots held, and those of this round. A copy of the state may have made such a file no link.
	toClear, clearing map[entry.ContentKey]bool
	sampled           bool
	mirrorError       error

	// These are guarded by roundMu.
	mirrorKnown bool          // The last round left files/ as the index says, which a crash may not have.
	putOff      bool          // This round skipped a name beneath a directory, so an old link may be left.
	parking     bool          // Something may be under movingDir.
	inRound     map[spot]bool // Those that changed before this round, so a link that is missing there is no damage.
	mirrored    []spot        // Right, but not yet durably.
}

func newMirror() mirror {
	return mirror{parking: true, toClear: map[entry.ContentKey]bool{}, glances: map[key]uint64{}, audits: map[spot]bool{}, marked: map[spot]bool{}, failedMarks: map[spot]bool{}, shownAt: map[key]*wire.Place{}}
}

// image is what files/ should hold at a spot. The zero value is nothing.
type image struct {
	kind       wire.Kind
	id         uint64
	body       uint64
	content    *wire.Content
	attributes *wire.Attributes
}

func imageOf(id uint64, e *entry.Entry) image {
	stored := e.Applied()
	if stored == nil || stored.Partial {
		return image{}
	}
	return image{e.Kind, id, stored.Body, stored.Content, stored.Attributes}
}

func (c *Core) markMirror(e *file, old *entry.Entry) {
	before, after := imageOf(e.id, old), imageOf(e.id, e.Entry)
	moved := !old.Place.EqualVT(e.Place)
	if !moved && before.id == after.id && before.body == after.body && entry.SameContent(before.content, after.content) &&
		(e.isDir() || entry.SameAttributes(before.attributes, after.attributes)) {
		return
	}
	if before.id != 0 {
		c.markPlace(e.folder, old.Place)
	}
	if before.kind == wire.Kind_FILE {
		c.toClear[entry.KeyOf(before.content)] = true
	}
	if after.id != 0 {
		c.markPlace(e.folder, e.Place)
	}
	if _, known := c.shownAt[e.key]; e.isDir() && moved && !known {
		c.shownAt[e.key] = old.Place
	}
}

func (c *Core) markPlace(f *folder, place *wire.Place) {
	if place != nil {
		c.mark(spotOf(f, place), false)
	}
}

// markDeep has the next round compare all of a folder with files/.
func (c *Core) markDeep(f *folder) {
	c.mark(spot{folder: f}, true)
	c.audits[spot{folder: f}] = true
}

func (c *Core) mark(s spot, deep bool) {
	c.marked[s] = c.marked[s] || deep
	c.index.Put(s.key(), present)
	c.unsettled.raise()
}

func (c *Core) retryMarks() {
	for s := range c.failedMarks {
		c.mark(s, true)
	}
	clear(c.failedMarks)
}

func (c *Core) loadMarks(f *folder) {
	prefix := mirrorTable.in(f)
	for k := range c.index.From(prefix, prefix) {
		c.marked[spot{f, binary.BigEndian.Uint64(k[len(prefix):]), string(k[len(prefix)+8:])}] = true
	}
}

func (c *Core) forgetMirrored() {
	inChunks(c, c.mirrored, func(s spot) {
		if _, again := c.marked[s]; !again {
			c.index.Delete(s.key())
		}
	})
	c.mirrored = nil
}

// shownPath returns where files/ has a spot, or "" if it has no such directory.
func (c *Core) shownPath(s spot) string {
	var names []string
	for place := s.place(); place.Directory != 0; {
		if names = append(names, string(place.Name)); place.Directory == wire.RootDirectory {
			break
		}
		k := key{s.folder, place.Directory}
		shown, moved := c.shownAt[k]
		if directory := c.get(k); !moved && directory != nil {
			shown = directory.Place
		}
		if place = shown; place == nil || len(names) > 4*wire.MaxDepth {
			return ""
		}
	}
	slices.Reverse(names)
	return path.Join(filesDir, s.folder.Name, strings.Join(names, "/"))
}

// chore is one spot to put right.
type chore struct {
	spot
	path, folded string
	want         image
	deep         bool
	audit        bool   // No change here called for it.
	from         string // Where the directory that belongs here is now, if it moved.
}

func (c *Core) choreAt(s spot, deep bool) chore {
	job := chore{spot: s, path: c.shownPath(s), deep: deep, audit: c.audits[s]}
	job.folded = plan.Fold(job.path)
	delete(c.audits, s)
	if s.directory == 0 {
		job.want = image{kind: wire.Kind_DIRECTORY, id: wire.RootDirectory}
	} else if e := c.at(s.folder, s.place()); e != nil {
		job.want = imageOf(e.id, e.Entry)
	}
	return job
}

// updateMirror puts the marked spots right. It reports whether none is left wrong.
func (c *Core) updateMirror() bool {
	var marked map[spot]bool
	var moved map[key]string
	var failedBefore bool
	c.locked(func() {
		marked, moved = c.takeMarks()
		failedBefore = len(c.failedMarks) > 0
		c.clearing, c.toClear = c.toClear, map[entry.ContentKey]bool{}
	})
	if len(marked) == 0 {
		c.mirrorKnown = c.mirrorKnown || len(c.mirrored) == 0
		return c.clearParked() == nil && !failedBefore
	}
	var chores []chore
	c.inRound = map[spot]bool{}
	defer func() { c.inRound = nil }()
	inChunks(c, slices.Collect(maps.Keys(marked)), func(s spot) {
		if job := c.choreAt(s, marked[s]); job.path != "" {
			chores, c.inRound[s] = append(chores, job), !job.audit
			if job.want.id != 0 {
				return
			}
			// On a disk that ignores case, clearing a name also clears its neighbour.
			if other := c.neighbour(s.folder, s.place()); other != nil {
				c.mark(spotOf(s.folder, other.Place), true)
			}
		}
	})
	// A change to files/ must not outlive the mark that would undo it. On a disk
	// too full for that, the worst result is a wrong link until the next scrub.
	_ = c.index.Sync()
	parked, allParked := c.park(moved)
	// A directory sorts before what is in it, and a name that goes before another spelling of it.
	slices.SortFunc(chores, func(a, b chore) int {
		return cmp.Or(cmp.Compare(a.folded, b.folded), cmp.Compare(a.want.id, b.want.id))
	})

	c.putOff = false
	var failure error
	for _, job := range chores {
		k := key{job.folder, job.want.id}
		job.from, job.deep = parked[k], job.deep || !allParked
		delete(parked, k)
		if err := c.reflect(job); err != nil {
			failure = err
			c.locked(func() { c.failedMarks[job.spot] = true })
			c.attend.raise()
			delete(marked, job.spot)
		}
	}
	failure = errors.Join(failure, c.clearParked())
	c.mirrorKnown = failure == nil
	c.mirrored = slices.AppendSeq(c.mirrored, maps.Keys(marked))
	c.locked(func() {
		if failure != nil || len(c.failedMarks) == 0 {
			c.mirrorError = failure
		}
		if c.putOff {
			maps.Copy(c.toClear, c.clearing)
		}
		c.clearing = nil
	})
	return failure == nil && !failedBefore && !c.putOff
}

// clearParked removes the directories that a crash or a failed rename left on their way.
func (c *Core) clearParked() (err error) {
	if c.parking {
		err = c.clearPath(movingDir, image{})
		c.parking = err != nil
	}
	return err
}

// takeMarks returns the spots to put right, and the old paths of directories that moved.
func (c *Core) takeMarks() (marked map[spot]bool, moved map[key]string) {
	marked, moved = map[spot]bool{}, map[key]string{}
	for k, place := range c.shownAt {
		if !k.folder.Rebuilding {
			if moved[k] = ""; place != nil {
				moved[k] = c.shownPath(spotOf(k.folder, place))
			}
		}
	}
	for k := range moved {
		delete(c.shownAt, k)
	}
	for s, deep := range c.marked {
		if s.folder.Rebuilding {
			s.folder.postponed[s] = s.folder.postponed[s] || deep
		} else {
			marked[s] = deep
		}
	}
	c.marked = map[spot]bool{}
	return marked, moved
}

// park takes moved directories out of files/, deepest first, so that they can
// then be put back in any order. Any that stay behind are linked anew instead.
func (c *Core) park(moved map[key]string) (parked map[key]string, all bool) {
	parked, all = map[key]string{}, true
	for _, k := range slices.SortedFunc(maps.Keys(moved), func(a, b key) int { return cmp.Compare(moved[b], moved[a]) }) {
		if moved[k] == "" {
			continue
		}
		c.parking = true
		_ = c.cfg.Disk.Mkdir(movingDir, 0o700) // If it is not there after this, the rename fails.
		if to := fmt.Sprintf("%s/%x-%x", movingDir, k.folder.slot, k.id); c.mirrorKnown && c.cfg.Disk.Rename(moved[k], to) == nil {
			parked[k] = to
		} else {
			all = false
		}
	}
	return parked, all
}
