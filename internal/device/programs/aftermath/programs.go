package aftermath

import (
	"bytes"
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"time"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/habits"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/device/vfs"
	"vouch/internal/wire"
)

// A save that awaits news is stored until that has come. The next run goes on waiting if it can, and otherwise marks the save.

// maxFollowed bounds the work of one poll.
const maxFollowed = 4096

// unknownSource is the reason to mark what was made from a file that the last run had yet to judge.
const unknownSource = "it was made from a file that was still being written when the device stopped"

// awaited has no programs if it awaits the verdict on another file.
type awaited struct {
	File, Inode uint64
	Boot        uint64
	Growth      int64 `json:",omitempty"` // By other programs' saves on top of it.
	finished.Suspicion

	watch    *Watch
	folder   *tree.Folder
	hasMoved bool
	key      []byte               // Nil once it is deleted.
	copies   []*awaited           // The saves that were made from it share its watch. The next run gives each its own.
	original *awaited             // Of a copy.
	readers  map[finished.ID]bool // Until it is late.
}

func (a *awaited) store() {
	value, _ := json.Marshal(a) // It has no way to fail.
	a.watch.Index.Put(a.key, value)
}

func (a *awaited) NoteLate() {
	for _, row := range append(slices.Clip(a.copies), a) {
		if row.WasLate, row.readers = true, nil; !row.isDeleted() {
			row.store()
		}
	}
}

func (a *awaited) mark(reason string) {
	e := a.watch.Core.Get(a.folder.Key(a.File))
	if reason != "" && e.Exists() && e.Ino() == a.Inode && !e.Saved.GetForeign() && int64(e.Saved.GetContent().GetSize()) == a.Size+a.Growth {
		a.watch.Core.Mark(e.Key, reason)
	}
}

func (a *awaited) MarkIfMoved(reason string) {
	if a.hasMoved && !a.isDeleted() {
		a.mark(reason)
	}
	for _, row := range a.copies {
		row.MarkIfMoved(reason)
	}
}

func (a *awaited) isDeleted() bool { return a.key == nil }

func (a *awaited) IsOver() bool {
	return a.isDeleted() && !slices.ContainsFunc(a.copies, func(row *awaited) bool { return !row.isDeleted() })
}

func (a *awaited) Delete() {
	for _, row := range a.copies {
		row.Delete()
	}
	a.deleteAlone()
}

func (a *awaited) deleteAlone() {
	if a.isDeleted() {
		return
	}
	w := a.watch
	w.Index.Delete(a.key)
	a.key = nil
	if w.rows[a.Inode] = slices.DeleteFunc(w.rows[a.Inode], func(other *awaited) bool { return other == a }); len(w.rows[a.Inode]) == 0 {
		delete(w.rows, a.Inode)
	}
}

func (w *Watch) await(e tree.File, s finished.Suspicion) *awaited {
	w.serial++
	for w.Index.Get(w.Awaited.In(e.Folder, w.serial)) != nil {
		w.serial++
	}
	a := &awaited{File: e.ID, Inode: e.Ino(), Boot: w.Boot, Suspicion: s, watch: w, folder: e.Folder, key: w.Awaited.In(e.Folder, w.serial)}
	if !s.WasLate {
		a.readers = map[finished.ID]bool{}
	}
	for i, p := range s.Programs {
		info, _ := w.Processes.Describe(vfs.Process(p.ID))
		s.Programs[i].Stamp = info.Stamp
	}
	a.store()
	w.rows[a.Inode] = append(w.rows[a.Inode], a)
	return a
}

// Follow watches the programs of a finished draft for as long as they can tell against it.
func (w *Watch) Follow(u *finished.Use, save finished.Save, mark func(reason string)) {
	w.poll(w.Aftermath.Follow(u, save, w.Stopwatch(), mark))
}

// Sealing says how a save was made.
type Sealing struct {
	Opener   finished.ID
	Makers   []finished.ID // All that opened, wrote or fed it.
	Writer   string
	Readers  map[finished.ID]bool // Of its draft.
	Heirs    []tree.Key           // The files that were made from that.
	Replaces bool                 // It keeps nothing of the last one.
}

func (a *awaited) suspects(id finished.ID) bool {
	return slices.ContainsFunc(a.Programs, func(p finished.Suspect) bool { return p.ID == id })
}

// Sealed runs once a draft is a file's last save. What its bytes awaited in an earlier save, or in another file, they still do.
func (w *Watch) Sealed(e tree.File, how Sealing) {
	if e.Unsent == nil {
		w.Store(e.Ino(), nil)
		return
	}
	originals := w.originalsOf(e, how)
	for _, earlier := range slices.Clone(w.rows[e.Ino()]) {
		if how.Replaces || earlier.suspects(how.Opener) {
			earlier.deleteAlone()
		} else {
			earlier.Growth, earlier.hasMoved = int64(e.Saved.Content.GetSize())-earlier.Size, true
			earlier.store()
		}
	}
	for original := range originals {
		original.shareWith(e)
	}
	w.Store(e.Ino(), func(s finished.Suspicion) finished.Row { return w.await(e, s) })
	for _, a := range w.rows[e.Ino()] {
		if a.WasLate || a.Programs == nil {
			continue
		}
		maps.Copy(a.readers, how.Readers)
		for _, k := range how.Heirs {
			cmp.Or(a.original, a).shareWith(w.Core.Get(k))
		}
	}
}

// shareWith gives a file's last save a row, unless it has one of this save's.
func (a *awaited) shareWith(e tree.File) {
	if !e.Exists() || slices.ContainsFunc(a.watch.rows[e.Ino()], func(row *awaited) bool { return row == a || row.original == a }) {
		return
	}
	s := a.Suspicion
	s.Programs = slices.Clone(s.Programs)
	row := a.watch.await(e, s)
	row.Growth, row.hasMoved, row.original = int64(e.Saved.GetContent().GetSize())-s.Size, true, a
	a.copies = append(slices.DeleteFunc(a.copies, (*awaited).isDeleted), row)
	row.store()
}

// Follows reports an inode whose last save awaits news.
func (w *Watch) Follows(inode uint64) bool { return w.rows[inode] != nil }

// NoteReader runs when a program opens an inode only to read it.
func (w *Watch) NoteReader(inode uint64, id finished.ID) {
	for _, a := range w.rows[inode] {
		if !a.WasLate {
			a.readers[id] = true
		}
	}
}

// originalsOf returns the followed saves of other programs that a save's makers have read, or whose bytes it has.
func (w *Watch) originalsOf(e tree.File, how Sealing) map[*awaited]bool {
	originals := map[*awaited]bool{}
	var equal *awaited
	for _, rows := range w.rows {
		for _, a := range rows {
			switch {
			case a.Programs == nil || a.suspects(how.Opener):
			case len(a.readers) > 0 && slices.ContainsFunc(how.Makers, func(id finished.ID) bool { return a.readers[id] }):
				originals[cmp.Or(a.original, a)] = true
			case equal == nil && a.Inode != e.Ino() && a.hasBytes(e.Saved.Content, how.Writer):
				equal = cmp.Or(a.original, a)
			}
		}
	}
	if equal != nil && len(originals) == 0 {
		originals[equal] = true
	}
	return originals
}

// hasBytes goes by size alone for a copier's save, until both are hashed.
func (a *awaited) hasBytes(saved *wire.Content, writer string) bool {
	if size := a.Size + a.Growth; size != int64(saved.GetSize()) || size < held.ByChance {
		return false
	}
	own := a.watch.Core.Peek(a.folder.Key(a.File)).GetSaved().GetContent()
	return own != nil && (entry.SameContent(saved, own) || (content.Unhashed(saved) || content.Unhashed(own)) && (habits.Copies|habits.PassesBytes).Of(writer))
}

// AwaitSource follows Sealed for a save that was made from another's draft. The verdict on that deletes the row.
func (w *Watch) AwaitSource(e tree.File) finished.Row {
	return w.await(e, finished.Suspicion{Size: int64(e.Saved.GetContent().GetSize())})
}

// followMove has the rows go with their inode.
func (w *Watch) followMove(e tree.File) {
	for _, a := range w.rows[e.Ino()] {
		if a.File != e.ID && e.Exists() {
			a.File, a.hasMoved = e.ID, true
			a.store()
		}
	}
}

func (w *Watch) recallAwaited(f *tree.Folder) {
	for _, serial := range tree.LastParts(w.Index, w.Awaited.In(f)) {
		a := &awaited{readers: map[finished.ID]bool{}, watch: w, folder: f, key: w.Awaited.In(f, serial)}
		_ = json.Unmarshal(w.Index.Get(a.key), a) // It passed the index's checksum.
		if !slices.ContainsFunc(w.rows[a.Inode], func(own *awaited) bool { return bytes.Equal(own.key, a.key) }) {
			w.serial, w.rows[a.Inode] = max(w.serial, serial), append(w.rows[a.Inode], a)
			w.resume(a)
		}
	}
}

func (w *Watch) resume(a *awaited) {
	hasEnded := func(p finished.Suspect) bool {
		info, alive := w.Processes.Describe(vfs.Process(p.ID))
		return a.Boot != w.Boot || !alive || info.Stamp != p.Stamp
	}
	switch {
	case len(a.Programs) == 0:
		a.mark(unknownSource)
	case slices.ContainsFunc(a.Programs, hasEnded):
		a.mark(a.Unseen(a.Boot != w.Boot))
	default:
		watch := func(id finished.ID) finished.Watch { return w.Processes.Watch(vfs.Process(id)) }
		w.poll(w.Resume(a.Inode, a.Suspicion, watch, w.Stopwatch(), a.mark, a))
		return
	}
	a.Delete()
}

func (w *Watch) poll(begins bool) {
	if begins {
		w.Spawn(w.pollPrograms)
	} else if w.pause > w.Pause(w.Stopwatch()) {
		select {
		case w.followed <- struct{}{}:
		default:
		}
	}
}

func (w *Watch) pollPrograms() {
	for goesOn := true; goesOn; {
		var pause time.Duration
		w.Core.Locked(func() {
			pause = w.Pause(w.Stopwatch())
			w.pause = pause
		})
		select {
		case <-w.ctx.Done():
			return
		case <-w.followed:
		case <-time.After(pause):
		}
		w.Core.Locked(func() { goesOn = w.Poll(w.Stopwatch()) })
	}
}
