package files

import (
	"os"
	"path"
	"slices"

	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// After the loss of an index, files/ can testify to what the device showed only if it was
// keeping up. The index cannot say whether it was, so two empty files do. Each is removed
// when it stops being true, which works on a full disk too.
type witness struct {
	current  marker // What is linked under files/ is what was last shown.
	complete marker // And nothing was shown without its bytes, which leaves no link.
	// recent is what the journal of drafts has under each name, and the index does not. It covers the second that files/ may lack.
	recent map[recentName][]*wire.Content
}

type recentName struct {
	folder uint64
	name   string // Without its directory, which may have moved.
}

func (w *witness) noteRecent(found content.Recovered) {
	if found.Version == nil {
		return
	}
	if w.recent == nil {
		w.recent = map[recentName][]*wire.Content{}
	}
	k := recentName{found.Name.Folder, path.Base(found.Name.Path)}
	w.recent[k] = append(w.recent[k], found.Version.Manifest().Content)
}

// contradicts reports whether a name lately held something other than what the index has, which may be nil.
func (w *witness) contradicts(f *folder, place *wire.Place, e *file) bool {
	return slices.ContainsFunc(w.recent[recentName{f.Id, string(place.Name)}], func(held *wire.Content) bool {
		return e == nil || !entry.SameContent(held, e.Saved.GetContent())
	})
}

type marker struct {
	disk   disk.FS
	name   string
	exists bool // Or may.
}

// loadMarker also reports whether it is certainly there.
func (c *Core) loadMarker(name string) (marker, bool) {
	_, err := c.cfg.Disk.Lstat(name)
	return marker{c.cfg.Disk, name, !isAbsence(err)}, err == nil
}

func (c *Core) loadWitness() {
	var current, complete bool
	c.witness.current, current = c.loadMarker("files.current")
	c.witness.complete, complete = c.loadMarker("files.complete")
	if !c.inDoubt() {
		for _, f := range c.all {
			if !current { // The disk was failing, so the index may lack the marks of what was done there.
				c.mark(spot{folder: f}, true)
			}
		}
		return
	}
	// files/ stands still during a rebuild, so what it is worth now is for this index alone to remember.
	if current {
		c.index.Put(witnessKey(c.witness.current), present)
	}
	if current && complete {
		c.index.Put(witnessKey(c.witness.complete), present)
	}
	c.witness.current.set(false)
}

func witnessKey(m marker) []byte { return append(witnessTable.key(), m.name...) }

// testifies reports whether a marker was there when the index was lost.
func (c *Core) testifies(m marker) bool { return c.index.Get(witnessKey(m)) != nil }

func (c *Core) witnessAgrees(f *folder, place *wire.Place) bool {
	e, name := c.at(f, place), c.shownPath(spotOf(f, place))
	if e != nil && (e.Draft != nil || e.Saved.Fresh && !c.tracked[e.Saved.Version].recovered) {
		return true // It is too new for files/.
	}
	if name == "" { // So is its directory, which is all known if it was made here.
		return c.get(key{f, place.Directory}).Remote == nil
	}
	info, err := c.cfg.Disk.Lstat(name)
	switch {
	case !c.testifies(c.witness.current) || c.witness.contradicts(f, place, e):
		return false
	case e == nil:
		return isAbsence(err) && c.witnessesAll(f)
	case err != nil:
		return false // If it was on demand, so may a later revision have been.
	case e.Kind == wire.Kind_SYMLINK:
		target, err := c.cfg.Disk.Readlink(name)
		return err == nil && target == string(e.Saved.Content.GetLinkTarget())
	case e.isDir():
		return info.IsDir()
	}
	// An edit in place that keeps the size shows when its pages are read.
	return uint64(info.Size()) == e.Saved.Content.GetSize() && c.isLinkTo(info, e.Saved.Body)
}

// witnessesAll reports whether files/ has every name. Files kept on demand leave no trace there.
func (c *Core) witnessesAll(f *folder) bool {
	_, err := c.cfg.Disk.Lstat(path.Join(filesDir, f.Name))
	return err == nil && c.testifies(c.witness.complete)
}

// vouchForMirror ends each round. keptUp says that it left files/ as the index was at its start.
func (c *Core) vouchForMirror(keptUp bool) {
	onDemand := func(f *folder) bool { return c.index.Get(evictedTable.in(f)) != nil }
	current := keptUp && c.forgotten.isEmpty() && !c.inDoubt() && len(c.failedMarks) == 0
	c.witness.current.set(current)
	c.witness.complete.set(current && len(c.damaged) == 0 && !c.starved() && !slices.ContainsFunc(c.all, onDemand))
}

// set tries again at its next call if the disk refuses.
func (m *marker) set(on bool) {
	switch {
	case on == m.exists:
	case on:
		if file, err := m.disk.OpenFile(m.name, os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
			m.exists, _ = true, file.Close()
		}
	default:
		err := m.disk.Remove(m.name)
		m.exists = err != nil && !isAbsence(err)
	}
}
