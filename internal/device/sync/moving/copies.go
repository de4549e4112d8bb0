package moving

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/tree"
	"vouch/internal/doubt"
	"vouch/internal/wire"
)

// A copy is tied to its original as it is made: by a rename that was refused, or by a reading of the same bytes.

// refusal is a rename whose copy has yet to be begun.
type refusal struct {
	Folder, Original, Run uint64
	AtNs                  int64
}

func (m Moves) refusalAt(f *tree.Folder, place *wire.Place) []byte {
	return append(m.Refused.In(f, place.Directory), place.Name...)
}

func (m Moves) isRecent(ns int64) bool { return m.Tick()-ns < memory }

// Refuse runs as a rename fails for going to another folder. frees says that it would have let an ignored file leave.
func (m Moves) Refuse(original tree.File, to *tree.Folder, place *wire.Place, run uint64, frees bool) {
	if frees {
		m.Index.Delete(m.refusalAt(to, place))
		return
	}
	m.Index.Put(m.refusalAt(to, place), encode(refusal{original.Folder.Id, original.ID, run, m.Tick()}))
	if there := m.Core.At(to, place); there.Exists() && there.IsDir() && original.IsDir() { // They may be merged.
		m.tie(original, there, record{Link: link{ByRename: true}, Copier: run, BeganNs: m.Tick()})
	}
}

// comingTo returns the entry that a refused rename, of it or of a directory above it, is taking to a place.
func (m Moves) comingTo(f *tree.Folder, place *wire.Place) (original tree.File, run uint64, isRecent bool) {
	refused, found := decode[refusal](m.Index.Get(m.refusalAt(f, place)))
	if found {
		original = m.get(tree.FolderWithID(m.Core, refused.Folder).Key(refused.Original))
	}
	for _, directory := range m.originalsOf(f.Key(place.Directory)) {
		if above, _, _ := m.recorded(directory); above.Link.ByRename && !original.Exists() {
			original, refused.Run = m.Core.Child(directory, string(place.Name)), above.Copier
		}
	}
	return original, refused.Run, !found || m.isRecent(refused.AtNs)
}

// Create runs as a program makes a name, and returns the entry that it is moving there, if any.
func (m Moves) Create(e tree.File) tree.File {
	if m.isIdle() {
		return tree.File{}
	}
	original, run, isRecent := m.comingTo(e.Folder, e.Place)
	if tree.SetRow(m.Index, m.refusalAt(e.Folder, e.Place), nil); !original.Exists() {
		return tree.File{}
	}
	if original.Kind == e.Kind && isRecent {
		m.tie(original, e, record{Link: link{ByRename: true}, Copied: m.versionOf(original), Copier: run, BeganNs: m.Tick(), IsUnsent: true})
		m.Core.State(original.Folder).lastCopy = lastCopy{run, m.Tick()}
	}
	return original
}

// Open runs as a program opens a file that it can read.
func (m Moves) Open(e tree.File, run uint64) {
	if m.isIdle() || !e.Exists() {
		return
	}
	r := read{m.versionOf(e), e.ID, xxh3.Hash(e.Place.Name), run, m.Tick()}
	m.readsIn(e.Folder).note(r)
	m.Ring.add(e.Folder.Id, r)
}

func (m Moves) readsIn(f *tree.Folder) *reads {
	all := &m.Core.State(f).reads
	for _, r := range m.Ring.take(f.Id) {
		if r.file == noFile {
			all.take(r.version, r.name, r.run)
		} else {
			all.note(r)
		}
	}
	return all
}

func (m Moves) takeReads(f *tree.Folder, saved version, name, run uint64) []read {
	taken := m.readsIn(f).take(saved, name, run)
	if len(taken) > 0 {
		m.Ring.add(f.Id, read{saved, noFile, name, run, m.Tick()})
	}
	return taken
}

func (m Moves) versionOf(e tree.File) version {
	v, held := version{Theirs: entry.VersionOf(e.Saved).Theirs}, e.Saved.GetContent()
	if size, hasDraft := m.Core.DraftSize(e.Key); hasDraft {
		v.Size = size
		return v
	} else if e.Saved == nil { // Its deletion is queued.
		held = e.Remote.GetContent()
	}
	v.Sum, v.Size = sumOf(held), held.GetSize()
	return v
}

// Saved runs before a save is queued, so that a copy leaves with what it carries.
func (m Moves) Saved(e tree.File, run uint64) {
	if !m.isIdle() && e.Exists() && m.versionOf(e).Size == 0 {
		m.tieToReads(e, run)
	}
	if e.Kind == wire.Kind_SYMLINK && m.isUnchanged(e) {
		m.Open(e, 0)
	}
	m.noteContent(e, true)
}

// noteContent looks for a file's original if it has just been saved, which may have changed nothing, or has yet to leave.
func (m Moves) noteContent(e tree.File, isSaved bool) {
	if m.isIdle() || !e.Exists() || e.IsDir() {
		return
	}
	if isSaved || e.Unsent != nil || e.Draft != nil || e.AttributesUnsent || m.ops(e.Key).LastSave != 0 {
		m.tieToReads(e, 0)
	}
	m.update(e.Key, func(k tree.Key, r *record) bool {
		original := m.Core.Get(k)
		r.IsRemoved = false
		isCopy := m.review(original, e, r)
		if isCopy && isSaved && original.GetAgreed() != nil && !original.Exists() && original.Alive() { // It was deleted first.
			r.IsUnsent = true
			m.sendIfDuplicate(e, r)
		}
		return isCopy
	})
}

// tieToReads takes the run that saved the file, or zero.
func (m Moves) tieToReads(e tree.File, run uint64) {
	saved := m.versionOf(e)
	if saved.Sum != 0 && saved.Size > 0 {
		m.Core.State(e.Folder).saves.note(read{version: version{Sum: saved.Sum}, file: e.ID, atNs: m.Tick()})
	}
	for _, f := range m.Core.Folders() {
		if f == e.Folder {
			continue
		}
		for _, read := range m.takeReads(f, saved, xxh3.Hash(e.Place.Name), run) {
			if saved.Sum == 0 && read.name != xxh3.Hash(e.Place.Name) && m.IsOpenToOthers(e.Key, read.run) {
				continue // Only its size speaks for it, and that of a growing file passes through all.
			}
			original := m.Core.Get(f.Key(read.file))
			r := record{Copied: read.version, Copier: read.run, BeganNs: read.atNs, IsUnsure: true, IsUnsent: true}
			if (original.Exists() || original.GetAgreed() != nil) && m.isRecent(read.atNs) && m.isBetter(original, e, r) {
				r.IsUncopied = !original.Exists() && r.Copied.isComparable(saved) && hasMissed(r.Copied, m.versionOf(original))
				m.tie(original, e, r)
			} else if k := f.Key(read.file); m.isRecent(read.atNs) && m.endsDetour(e, k, read, saved) {
				r = m.pointAt(e, r)
				r.IsUnsure, r.IsCarried = false, true
				m.sendIfDuplicate(e, &r)
				m.put(m.Idle, k, r)
			}
		}
	}
}

// savedElsewhere returns a file that has lately been saved in another folder, still has some bytes, and is not private.
func (m Moves) savedElsewhere(from *tree.Folder, v version) tree.File {
	for _, f := range m.Core.Folders() {
		for _, save := range m.Core.State(f).saves.latest(v.Sum) {
			if e := m.Core.Get(f.Key(save.file)); f != from && e.Exists() && !e.IsPrivate() && m.versionOf(e).Sum == v.Sum {
				return e
			}
		}
	}
	return tree.File{}
}

// isBetter reports whether a reading says more of an original's copy than its record does.
func (m Moves) isBetter(original, copied tree.File, r record) bool {
	old, table, found := m.recorded(original.Key)
	switch fate := m.fateOf(old); {
	case !found, old.IsEnded:
		return true
	case old.IsUncopied, !old.IsUnsure && table == m.Waiting:
		return false
	case !old.Copied.mayEqual(r.Copied):
		return r.BeganNs > old.BeganNs
	case m.keyOf(old) == copied.Key: // It may have been copied there again, which the servers have yet to hear.
		return !old.IsUnsent && !old.Link.ByRename && r.BeganNs > old.Link.ArrivedNs && r.Copied.isComparable(m.versionOf(copied))
	case old.IsUnsure:
		return r.Copied.isComparable(m.versionOf(copied)) || r.BeganNs > old.BeganNs
	default:
		return fate == Lost || fate == Unwanted || !m.isLive(original.Folder, old) || !m.get(m.keyOf(old)).Exists()
	}
}

func (m Moves) tie(original, copied tree.File, r record) record {
	r = m.pointAt(copied, r)
	m.put(m.Idle, original.Key, r)
	return r
}

func (m Moves) pointAt(copied tree.File, r record) record {
	ops := m.ops(copied.Key)
	r.IsRemoved, r.Former, r.LastSum = false, 0, 0
	if r.Link.Folder, r.Link.Copy, r.After = copied.Folder.Id, copied.ID, ops.Last; m.versionOf(copied).mayEqual(r.Copied) && copied.Unsent == nil && copied.Draft == nil {
		r.After = max(ops.LastSave, 1) - 1
	}
	if r.Link.ArrivedNs == 0 && m.fateOf(r) == Arrived {
		r.Link.ArrivedNs = m.Tick()
	}
	return r
}

// tellingSize is the least that few files share by chance. A held file has no hashes to compare.
const tellingSize = 4096

// review compares a copy with its original once their hashes are known, and reports whether it is one.
func (m Moves) review(original, copied tree.File, r *record) bool {
	if original.Entry == nil || r.IsEnded || r.IsCarried && !r.IsUnsure {
		return true
	}
	saved, wasUnsure := m.versionOf(copied), r.IsUnsure
	if now := m.versionOf(original); r.Copied.Sum == 0 && now.Size == r.Copied.Size && now.Theirs == r.Copied.Theirs {
		r.Copied = now
	}
	isNamesake := bytes.Equal(original.Whereabouts().GetName(), copied.Place.Name)
	isSecret, isCoincidence := copied.IsPrivate() && !m.Core.IsRuledOut(copied.Key), copied.Draft.GetHeld() != "" && saved.Size < tellingSize
	if r.IsUnsure && (!saved.mayEqual(r.Copied) || !isNamesake && (isSecret || isCoincidence)) {
		return false
	}
	if r.IsUnsure = r.IsUnsure && !saved.isComparable(r.Copied); r.IsUnsure {
		return true
	}
	if !r.Link.ByRename && isNamesake && wasUnsure && r.Copied.Size > 0 {
		m.tieDirectories(original, copied, *r)
	}
	if r.Link.ByRename || !original.Exists() {
		m.carry(original, copied, r)
	}
	return true
}

// tieDirectories goes up from a file that was copied under its own name, for as long as the names agree.
func (m Moves) tieDirectories(original, copied tree.File, file record) {
	f := original.Folder
	for original.GetPlace() != nil && copied.GetPlace() != nil && bytes.Equal(original.Place.Name, copied.Place.Name) {
		original, copied = tree.Parent(m.Core, original), tree.Parent(m.Core, copied)
		old, _, found := m.recorded(original.Key)
		if found && !old.IsEnded && m.get(m.keyOf(old)).Exists() && (old.Link.ByRename || m.keyOf(old) == copied.Key && m.isLive(f, old)) {
			break
		}
		m.tie(original, copied, record{Copier: file.Copier, BeganNs: file.BeganNs})
	}
	m.Core.State(f).lastCopy = lastCopy{file.Copier, m.Tick()}
}

// isLive reports whether a deletion may yet make a move of a copy.
func (m Moves) isLive(f *tree.Folder, r record) bool {
	return !r.IsEnded && (r.Link.ByRename || m.isFresh(f, r) || m.fateOf(r).Waits())
}

func (m Moves) isFresh(f *tree.Folder, r record) bool {
	last := m.Core.State(f).lastCopy
	return m.isRecent(max(r.BeganNs, r.Link.ArrivedNs)) || last.run == r.Copier && m.isRecent(last.atNs)
}

// carry gives a copy what a rename would have left with the file.
func (m Moves) carry(original, copied tree.File, r *record) {
	if copied.Kind != wire.Kind_FILE || copied.Saved == nil || copied.Draft != nil || !m.versionOf(copied).mayEqual(r.Copied) {
		return
	}
	if !r.IsCarried && r.Copied.Theirs != 0 && !copied.Saved.Foreign {
		m.Core.Inherit(copied, original, r.Copied.Theirs)
	}
	r.IsCarried = true
	if reason := doubt.Words(original.Doubt()); reason != "" && m.versionOf(copied).mayEqual(m.versionOf(original)) {
		m.Core.Mark(copied.Key, reason)
	}
}

// MarkCopy marks a save that has been moved away, if its copy still holds it.
func (m Moves) MarkCopy(original tree.Key, saved *wire.Content, reason string) {
	r, _, _ := m.recorded(original)
	if e := m.get(m.keyOf(r)); e.Exists() && e.Draft == nil && m.versionOf(e).mayEqual(version{Sum: sumOf(saved), Size: saved.GetSize()}) {
		m.Core.Mark(e.Key, reason)
	}
}

// Leave runs as a program takes an entry's name away. A copy that gets no other was not wanted.
func (m Moves) Leave(k tree.Key) {
	m.update(k, func(_ tree.Key, r *record) bool {
		r.IsRemoved = true
		return true
	})
}

// Pass runs as what an entry holds goes to another of its folder.
func (m Moves) Pass(from tree.Key, to uint64) {
	m.update(from, func(_ tree.Key, r *record) bool {
		r.Former, r.Link.Copy = from.ID, to
		return true
	})
	m.Wake(from)
}

// passOn runs as an entry that has been copied is deleted. If it is itself a copy that has not arrived, its originals wait for the next.
func (m Moves) passOn(e tree.File, next record) {
	m.update(e.Key, func(_ tree.Key, r *record) bool {
		if r.Link.ArrivedNs == 0 && m.stillHasCopy(next) {
			r.Link.Folder, r.Link.Copy, r.Link.ArrivedNs, r.After, r.Former = next.Link.Folder, next.Link.Copy, next.Link.ArrivedNs, next.After, 0
			r.IsCarried = true
		}
		return true
	})
}

// IsCopy reports a file that may become the only copy of one in another folder.
// A new one must have come of a rename, since two people who copy one file to one name expect no conflict.
func (m Moves) IsCopy(k tree.Key, verb wire.Op_Verb) bool {
	return !m.isIdle() && slices.ContainsFunc(m.originalsOf(k), func(original tree.Key) bool {
		r, _, _ := m.recorded(original)
		return !r.IsEnded && (verb == wire.Op_WRITE || r.Link.ByRename)
	})
}

// Acknowledged runs as the servers take an op. EndKept follows.
func (m Moves) Acknowledged(o tree.Op) {
	if o.Op.Verb != wire.Op_CREATE && o.Op.Verb != wire.Op_WRITE {
		return
	}
	m.update(o.Key(), func(original tree.Key, r *record) bool {
		if f := m.Core.State(o.Folder); r.KeptAs != (wire.ID{}) {
			f.kept = append(f.kept, original)
		}
		isPlaceholder := o.Op.Content.GetSize() == 0 && r.Copied.Size > 0 && r.Link.ArrivedNs == 0 && !r.Link.IsResumed
		if (o.Position > r.After || r.IsEnded) && !isPlaceholder {
			r.Link.ArrivedNs, r.IsUnsent, r.LastSum = cmp.Or(r.Link.ArrivedNs, m.Tick()), false, sumOf(o.Op.Content)
		}
		return true
	})
}

// Purge runs as an administrator's order takes a file. If that was a copy, its original does not come back.
func (m Moves) Purge(k tree.Key) {
	m.update(k, func(_ tree.Key, r *record) bool { return r.Link.ArrivedNs == 0 && !r.Link.IsResumed })
	m.Wake(k)
}

// follow keeps the records of a copy in step with it.
func (m Moves) follow(e tree.File) {
	m.update(e.Key, func(original tree.Key, r *record) bool {
		if r.IsEnded { // Once a colleague has replaced or deleted the copy, no restore can lose it.
			return e.Remote.GetDevice() == "" || e.Remote.Device == m.Device || m.Core.IsInDoubt(e.Folder) || e.Folder.RolledBack ||
				!e.Remote.Deleted && sumOf(e.Remote.Content) == r.Copied.Sum
		}
		if first := m.ops(e.Key).First; first == 0 || first > r.After { // Positions begin anew after a restart.
			r.After = 0
		}
		back := *r
		if back.Link.Copy, back.Former = r.Former, 0; r.Former != 0 && m.fateOf(*r) == Unwanted && m.fateOf(back).Waits() {
			*r = back // It was only put aside for a save.
		}
		if r.IsRemoved && m.fateOf(*r) == Unwanted {
			if other := m.savedElsewhere(original.Folder, r.Copied); other.Exists() {
				*r = m.pointAt(other, *r)
			}
		}
		if r.Link.ArrivedNs == 0 && m.fateOf(*r) == Arrived {
			r.Link.ArrivedNs = m.Tick()
		}
		return true
	})
}
