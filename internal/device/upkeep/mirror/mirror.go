// Package mirror keeps files/ a tree of hard links to the last finished saves, for a person who must recover them by hand.
//
// The core never reads through it, so it needs no crash protocol: the index lists
// the spots that may be wrong, and putting one right can be repeated at will.
//
// Methods need the core locked, but for those that run "in a round". The core calls these unlocked, and one at a time.
package mirror

import (
	"encoding/binary"
	"maps"
	"path"
	"slices"
	"strings"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/index"
	"vouch/internal/device/store/quarantine"
	"vouch/internal/device/tree"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

const (
	// Dir is the top of the plain copies, within the device's state.
	Dir       = "files"
	movingDir = "moving" // Holds a directory for a moment, between its old and new names.
)

// Core is what the mirror asks of the file system, which is locked. Paths start with the folder's name.
type Core interface {
	tree.Tree
	// WantRound asks for a round soon.
	WantRound()
	// WantRetry asks for Retry, now and then, for as long as the mirror is Failing.
	WantRetry()
	// Notify tells the person of something that is over and needs no remedy.
	Notify(path, message string)
	// NoteDamaged asks for a file's bytes to be repaired.
	NoteDamaged(tree.Key, error)
	// NoteRelinked says that a plain copy had been removed behind the mount, and is back.
	NoteRelinked(path string)
	// NoteStray says that a file went to quarantine, and whether it stood in a plain copy's place.
	NoteStray(path string, inPlace bool)
}

// Config is what a Mirror needs.
type Config struct {
	Core       Core
	Disk       disk.FS
	Index      *index.Index
	Store      *content.Store
	Quarantine *quarantine.Store
	Marks      tree.Table
}

// Mirror is the state of files/.
type Mirror struct {
	core       Core
	disk       disk.FS
	index      *index.Index
	store      *content.Store
	quarantine *quarantine.Store
	table      tree.Table

	marked    map[spot]bool // True to check all that is beneath it too.
	postponed map[spot]bool // The marks of folders that are being rebuilt.
	// shownAt is where files/ still has the directories that have since moved.
	shownAt map[tree.Key]*wire.Place
	shownAs map[*tree.Folder]string // Likewise, for folders that have been renamed.
	failed  map[spot]bool           // Tried again now and then.
	glances map[tree.Key]uint64     // The bodies of files that were just opened.
	audits  map[spot]bool           // Marked because they look wrong, not because they changed.
	// What the marked spots held, and those of this round. A copy of the state may have made such a file no link.
	toClear, clearing map[entry.ContentKey]bool
	sampled           bool
	err               error

	// Only rounds use these.
	known    bool          // The last round left files/ as the index says, which a crash may not have.
	putOff   bool          // This round skipped a name beneath a directory, so an old link may be left.
	parking  bool          // Something may be under movingDir.
	inRound  map[spot]bool // Those that changed before this round, so a link that is missing there is no damage.
	unsynced []spot        // Right, but not yet durably.
}

// New returns a Mirror that has yet to Recall its marks.
func New(cfg Config) *Mirror {
	return &Mirror{
		core: cfg.Core, disk: cfg.Disk, index: cfg.Index, store: cfg.Store, quarantine: cfg.Quarantine, table: cfg.Marks,
		marked: map[spot]bool{}, postponed: map[spot]bool{}, failed: map[spot]bool{}, audits: map[spot]bool{},
		shownAs: map[*tree.Folder]string{},
		shownAt: map[tree.Key]*wire.Place{}, glances: map[tree.Key]uint64{}, toClear: map[entry.ContentKey]bool{}, parking: true,
	}
}

// spot is a place in a folder. The zero directory is the folder itself, or with a name, one that it has left.
type spot struct {
	folder    *tree.Folder
	directory uint64
	name      string
}

func spotOf(f *tree.Folder, place *wire.Place) spot {
	return spot{f, place.GetDirectory(), string(place.GetName())}
}

func (s spot) place() *wire.Place { return &wire.Place{Directory: s.directory, Name: []byte(s.name)} }

func (m *Mirror) row(s spot) []byte { return append(m.table.In(s.folder, s.directory), s.name...) }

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

// BodyOf returns the body that an entry's plain copy links to, or zero.
func BodyOf(e *entry.Entry) uint64 { return imageOf(0, e).body }

// IsFirstArrival reports a colleague's new file that has its bytes, and waits for a round to show it.
func IsFirstArrival(e *entry.Entry) bool {
	return e.Saved.GetFresh() && e.Saved.Foreign && e.Earlier == nil && e.Place != nil
}

// Changed marks the spots that a change has made wrong.
func (m *Mirror) Changed(change tree.Change) {
	e, old := change.After, change.Before
	if IsFirstArrival(e.Entry) { // Its mark is synced with it, so its link needs no sync of its own.
		m.Mark(e.Folder, e.Place, false)
	}
	before, after := imageOf(e.ID, old), imageOf(e.ID, e.Entry)
	moved, isDir := !old.Place.EqualVT(e.Place), e.Kind == wire.Kind_DIRECTORY
	if !moved && before.id == after.id && before.body == after.body && entry.SameContent(before.content, after.content) &&
		(isDir || entry.SameAttributes(before.attributes, after.attributes)) {
		return
	}
	if before.id != 0 {
		m.Mark(e.Folder, old.Place, false)
	}
	if before.kind == wire.Kind_FILE {
		m.toClear[entry.KeyOf(before.content)] = true
	}
	if after.id != 0 {
		m.Mark(e.Folder, e.Place, false)
	}
	if _, known := m.shownAt[e.Key]; isDir && moved && !known {
		m.shownAt[e.Key] = old.Place
	}
}

// Mark has the next round put a place right, and if deep, all that is beneath it. The place may be nil.
func (m *Mirror) Mark(f *tree.Folder, place *wire.Place, deep bool) {
	if place != nil {
		m.mark(spotOf(f, place), deep)
	}
}

// MarkAll has the next round compare all of a folder with files/.
func (m *Mirror) MarkAll(f *tree.Folder) { m.mark(spot{folder: f}, true) }

// Audit is MarkAll, but a link that is found missing counts as damage.
func (m *Mirror) Audit(f *tree.Folder) {
	m.MarkAll(f)
	m.audits[spot{folder: f}] = true
}

func (m *Mirror) mark(s spot, deep bool) {
	m.marked[s] = m.marked[s] || deep
	m.index.Put(m.row(s), tree.Present)
	m.core.WantRound()
}

func (m *Mirror) isChanging(s spot) bool {
	_, marked := m.marked[s]
	return marked
}

// ForgetMoves takes each of a folder's directories to be where the index has it now.
func (m *Mirror) ForgetMoves(f *tree.Folder) {
	maps.DeleteFunc(m.shownAt, func(k tree.Key, _ *wire.Place) bool { return k.Folder == f })
}

// Rebuilt takes up the marks that waited while a folder was rebuilt.
func (m *Mirror) Rebuilt(f *tree.Folder) {
	others := map[spot]bool{}
	for s, deep := range m.postponed {
		if s.folder == f {
			m.marked[s] = m.marked[s] || deep
		} else {
			others[s] = deep
		}
	}
	m.postponed = others
	m.mark(spot{folder: f}, false)
}

// Retry marks again the spots that a round failed to put right.
func (m *Mirror) Retry() {
	for s := range m.failed {
		m.mark(s, true)
	}
	clear(m.failed)
}

// Failing reports whether there are any.
func (m *Mirror) Failing() bool { return len(m.failed) > 0 }

// Err says why.
func (m *Mirror) Err() error { return m.err }

// IsRight reports whether no spot is known to be wrong.
func (m *Mirror) IsRight() bool { return len(m.marked)+len(m.failed) == 0 }

// Recall takes up the marks that the last run left in a folder.
func (m *Mirror) Recall(f *tree.Folder) {
	prefix := m.table.In(f)
	for k := range m.index.From(prefix, prefix) {
		m.marked[spot{f, binary.BigEndian.Uint64(k[len(prefix):]), string(k[len(prefix)+8:])}] = true
	}
}

// NeedsSync runs in a round, and reports whether files/ has changed since Synced.
func (m *Mirror) NeedsSync() bool { return len(m.unsynced) > 0 }

// Synced runs in a round that has synced the whole disk, and forgets the marks that are now durably right.
func (m *Mirror) Synced() {
	tree.InChunks(m.core, m.unsynced, func(s spot) {
		if !m.isChanging(s) {
			m.index.Delete(m.row(s))
		}
	})
	m.unsynced = nil
}

// takeMarks returns the spots to put right, and the old paths of directories that moved.
func (m *Mirror) takeMarks() (marked map[spot]bool, moved map[tree.Key]string) {
	marked, moved = map[spot]bool{}, map[tree.Key]string{}
	waiting := map[tree.Key]*wire.Place{}
	for k, place := range m.shownAt {
		if k.Folder.Rebuilding {
			waiting[k] = place
		} else if moved[k] = ""; place != nil {
			moved[k] = m.shownPath(spotOf(k.Folder, place))
		}
	}
	for s, deep := range m.marked {
		if s.folder.Rebuilding {
			m.postponed[s] = m.postponed[s] || deep
		} else {
			marked[s] = deep
		}
	}
	m.marked, m.shownAt = map[spot]bool{}, waiting
	maps.DeleteFunc(m.shownAs, func(f *tree.Folder, _ string) bool { return !f.Rebuilding })
	return marked, moved
}

// shownPath returns where files/ has a spot, or "" if it has no such directory.
func (m *Mirror) shownPath(s spot) string {
	var names []string
	for place := s.place(); place.Directory != 0; {
		if names = append(names, string(place.Name)); place.Directory == wire.RootDirectory {
			break
		}
		k := s.folder.Key(place.Directory)
		shown, moved := m.shownAt[k]
		if !moved {
			shown = m.core.Get(k).GetPlace()
		}
		if place = shown; place == nil || len(names) > 4*wire.MaxDepth {
			return ""
		}
	}
	slices.Reverse(names)
	return path.Join(m.topOf(s.folder), strings.Join(names, "/"))
}

// mountPath turns a name under files/ into the path that applications know.
func mountPath(name string) string { return strings.TrimPrefix(name, Dir+"/") }
