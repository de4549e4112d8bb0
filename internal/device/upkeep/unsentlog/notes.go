package unsentlog

import (
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/tree"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// A state that goes back takes its own record of unsent work with it. So that work is also noted outside it.

func isUnqueued(e tree.File) bool {
	return e.Unsent != nil || e.AttributesUnsent || e.Vacated() || e.Draft.GetHeld() != ""
}

func (k *Keeper) mayDiffer(e tree.File) bool {
	return !e.IsRoot() && !e.Ignored && (isUnqueued(e) || k.Core.IsQueued(e.Key)) && (e.Place != nil || e.Alive())
}

// noteOf describes an entry as the servers have yet to hear of it.
func (k *Keeper) noteOf(e tree.File) *Note {
	note := &Note{Op: Op{Folder: e.Folder.Id, Kind: e.Kind}, FolderName: e.Folder.Name, File: e.ID}
	if !k.mayDiffer(e) {
		return note
	}
	held := e.Draft.GetHeld() != ""
	place, saved := e.Place, e.Saved.GetContent()
	// A file also differs from the servers' by what colleagues did, which it waits for behind any change of its own.
	isNewer := (e.Unsent != nil || k.Core.HasOp(e.Key, tree.Op.SavesContent)) && !entry.SameContent(saved, e.Remote.GetContent())
	switch {
	case place == nil:
		note.Verb, place = wire.Op_DELETE, e.Remote.Place
	case !e.Alive():
		note.Verb = wire.Op_CREATE
	case held || isNewer:
		note.Verb, note.OnlyHeld = wire.Op_WRITE, !isNewer
	case !place.EqualVT(e.Remote.Place) && (e.Vacated() || k.Core.HasOp(e.Key, tree.Op.LeavesName)):
		note.Verb, note.From = wire.Op_MOVE, []byte(k.Core.PathWithin(e.Folder, e.Remote.Place))
	case !entry.SameAttributes(e.Saved.GetAttributes(), e.Remote.Attributes):
		note.Verb = wire.Op_SET_ATTRIBUTES
	default:
		return note
	}
	if note.ID = make([]byte, wire.IDSize); !isUnqueued(e) {
		copy(note.ID, k.Core.LastOp(e.Key).Op.Id)
	}
	key := entry.KeyOf(saved)
	note.Path, note.Size, note.Hashes, note.Target = []byte(k.Core.PathWithin(e.Folder, place)), key.Size, key.Hashes[:], saved.GetLinkTarget()
	note.Of, note.In = e.ID, place.Directory
	note.SumUp(place, held)
	return note
}

// Changed runs as an entry is recorded.
func (k *Keeper) Changed(change tree.Change) {
	e := change.After
	if k.notes == nil || !k.mayDiffer(e) && !k.notes.Has(e.Folder.Id, e.ID) {
		return
	}
	note := k.noteOf(e)
	if note.Serial = max(k.lastNote+1, uint64(k.Clock().UnixNano())); k.notes.Add(note) {
		k.lastNote, k.fresh = note.Serial, append(k.fresh, note)
	}
}

// EndTransaction has its notes written together, once the index has it.
func (k *Keeper) EndTransaction() {
	fresh, last := k.fresh, k.lastNote
	if k.fresh = nil; fresh == nil {
		return
	}
	k.Index.Put(k.Noted.Key(), tree.EncodeCount(last))
	k.Core.Afterwards(func() {
		if k.Index.Flush() {
			k.notes.Write(last)
			return
		}
		for _, note := range fresh {
			if note.Kind != wire.Kind_FILE || note.Verb != wire.Op_CREATE && note.Verb != wire.Op_WRITE || note.Sum == 0 { // The store's journal has a save.
				k.notes.WriteUnrecorded(note)
			}
		}
	})
}

// Recall opens the notes in a home, which may be nil, before recovery changes any entry. What the index never heard of is lost:
// a rebuild finds out what became of it, and otherwise the whole state has gone back, and its bytes with it.
// It reports whether that happened since the machine started, and so under running programs, and the ids of the ops that were lost.
func (k *Keeper) Recall(home disk.FS, key Key, boot uint64) (wentBack bool, lostOps map[tree.Key][]byte) {
	if home == nil {
		return false, nil
	}
	lostOps = map[tree.Key][]byte{}
	unsent, run, notes := OpenUnsent(home, key, boot)
	known, lost := tree.DecodeCount(k.Index.Get(k.Noted.Key())), map[string][]Op{}
	k.notes, k.lastNote = unsent, max(known, run.Serial)
	for _, note := range notes {
		var e tree.File
		if f := tree.FolderWithID(k.Core, note.Folder); f != nil {
			e = k.Core.Get(f.Key(note.File))
		}
		if e.Entry != nil && k.noteOf(e).Sum == note.Sum {
			note.Serial, note.Unrecorded = min(note.Serial, k.lastNote), false
			note.setNames(k.noteOf(e).names()) // A new enrolment changes the key.
			k.notes.Add(note)
		} else if note.Serial > known && (!note.OnlyHeld || !k.Core.InDoubt()) { // A rebuild finds drafts by their journal.
			note.Unsure = !run.Stopped && run.Boot != boot
			if lost[note.FolderName] = append(lost[note.FolderName], note.Op); e.Entry != nil {
				lostOps[e.Key] = note.ID
			}
		}
	}
	for name, ops := range lost {
		var err error
		if k.Core.InDoubt() {
			err = Append(k.Disk, ops)
		} else {
			err = NoteUndone(k.Disk, name, ops)
		}
		if err != nil {
			k.Logger.Warn("cannot list the unsent changes that were lost with the state", "folder", name, "changes", len(ops), "error", err)
		}
	}
	if k.notes.Write(k.lastNote); k.lastNote > known { // Or the next start would seem to have gone back too.
		k.Index.Put(k.Noted.Key(), tree.EncodeCount(k.lastNote))
	}
	return run.Serial > known && run.Boot == boot, lostOps
}

// Close runs once the core has stopped.
func (k *Keeper) Close() {
	if k.notes != nil {
		k.notes.Close()
	}
}
