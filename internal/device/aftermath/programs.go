package aftermath

import (
	"bytes"
	"encoding/json"
	"slices"
	"time"

	"vouch/internal/device/finished"
	"vouch/internal/device/tree"
	"vouch/internal/device/vfs"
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
	finished.Suspicion

	watch    *Watch
	folder   *tree.Folder
	hasMoved bool
	key      []byte
}

func (a *awaited) store() {
	value, _ := json.Marshal(a) // It has no way to fail.
	a.watch.Index.Put(a.key, value)
}

func (a *awaited) NoteLate() {
	a.WasLate = true
	a.store()
}

func (a *awaited) mark(reason string) {
	e := a.watch.Core.Get(a.folder.Key(a.File))
	if reason != "" && e.Exists() && e.Ino() == a.Inode && !e.Saved.GetForeign() && int64(e.Saved.GetContent().GetSize()) == a.Size {
		a.watch.Core.Mark(e.Key, reason)
	}
}

func (a *awaited) MarkIfMoved(reason string) {
	if a.hasMoved {
		a.mark(reason)
	}
}

func (a *awaited) Delete() {
	w := a.watch
	w.Index.Delete(a.key)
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

// Sealed runs once a draft is a file's last save.
func (w *Watch) Sealed(e tree.File) {
	if e.Unsent == nil {
		w.Store(e.Ino(), nil)
		return
	}
	for _, earlier := range slices.Clone(w.rows[e.Ino()]) {
		earlier.Delete()
	}
	w.Store(e.Ino(), func(s finished.Suspicion) finished.Row { return w.await(e, s) })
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
		a := &awaited{watch: w, folder: f, key: w.Awaited.In(f, serial)}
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
