package intent

import (
	"iter"
	"math"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/held"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/rules/settle"
	"vouch/internal/device/rules/sharing"
	"vouch/internal/device/tree"
	"vouch/internal/doubt"
	"vouch/internal/wire"
)

// Move is a rename that is under way. Its steps are BeginMove, Place, then Renamed unless the file goes to an heir, and End.
type Move struct {
	Mover    *seen.Program
	Evidence settle.Evidence

	j        *Judge
	process  Process
	from     seen.Target
	fromName string
	to       *wire.Place
	carried  func()
	backsUp  bool

	born             birth
	isSave, wasStale bool
	judged           Placing
}

// BeginMove runs before a program moves an entry. undo has the deletion of a file in it undone, if that is what the move comes to.
func (j *Judge) BeginMove(p Process, e tree.File, to *wire.Place, undo func(tree.Key)) *Move {
	m := &Move{Mover: j.Program(p), j: j, process: p, fromName: string(e.Place.Name), to: to, backsUp: settle.IsBackup(e.Place, to)}
	j.meetToRemove(m.Mover, e)
	j.noteSwap(e, to)
	m.from, m.carried = j.TargetOf(e), j.carryKnowledge(p, e, to, undo)
	m.Evidence = settle.Evidence{Step: settle.OfMove(e.Place, to), Knew: m.Mover.Knows(m.from)}
	return m
}

// IsStaleBackup reports a stale program that puts a file aside, as editors do to save. That is a deletion, and is undone.
func (m *Move) IsStaleBackup(e tree.File) bool {
	return e.Kind == wire.Kind_FILE && e.Agreed != nil && m.j.IsStale(m.process, e) &&
		(m.backsUp || m.j.rules.LeavesSync(e, m.to)) && m.j.Delete(m.process, e)
}

// IsStale reports whether a process would destroy a colleague's content that it has not read, by replacing a file.
func (j *Judge) IsStale(p Process, e tree.File) bool {
	return j.Program(p).Stale(j.TargetOf(e), seen.Replace)
}

// EndsSave runs once the new place is free. It reports whether this is the last step of a save, rather than a person moving a file.
func (m *Move) EndsSave(e tree.File) bool {
	m.born, m.isSave = m.j.temporary(m.Mover, e)
	return m.isSave
}

// Place judges putting the file in the stead of what heir holds, if there is one.
func (m *Move) Place(e, heir tree.File) Placing {
	j := m.j
	m.judged = j.judgePlacing(m.process, e, heir, m.to)
	p, name := m.judged.Program, nameAt(m.to)
	if p.NoteOutput(name); (carries(e, held.WithoutInput) || carries(e, finished.Verdict{Reason: finished.SkipsInput})) && p.Lacks(seen.Name{}) {
		j.reviewLack(e, heir.Entry != nil && p.Edits(j.TargetOf(heir)), !p.Lacks(name))
	}
	if m.wasStale = m.Mover.Stale(m.from, seen.Replace); heir.Entry != nil {
		j.births.Remove(e.Ino())
	} else if j.noteMoved(e); m.born.unique {
		j.births.Add(e.Ino(), birth{tick: m.born.tick, author: m.born.author, inPlace: sharing.IsDrawnFor(m.fromName, string(m.to.Name))})
	}
	return m.judged
}

// reviewLack runs as a file gets its name, which shows whether it is an edit, or a batch's output.
func (j *Judge) reviewLack(e tree.File, isEdit, isOfBatch bool) {
	switch {
	case isEdit:
		j.core.Annotate(e.Key, func(saved *entry.Stored) {
			saved.Doubt = doubt.Without(doubt.Without(saved.Doubt, finished.LacksInput), finished.SkipsInput)
		})
	case isOfBatch && carries(e, held.WithoutInput):
		j.core.Annotate(e.Key, func(saved *entry.Stored) {
			saved.Doubt = doubt.With(doubt.Without(saved.Doubt, finished.LacksInput), finished.SkipsInput)
		})
	}
}

// HeldTheirs reports whether the file held a colleague's content before the move.
func (m *Move) HeldTheirs() bool { return m.from.Theirs != 0 }

// Renamed runs once the file has been given a free name, and the parent that Place found.
func (m *Move) Renamed(e tree.File) {
	j, program := m.j, m.judged.Program
	switch {
	case e.Saved == nil:
	case program != nil:
		j.carryOrigin(program, e)
		j.recordSave(program, j.rivalOf(e, e.Place), e)
	case e.Kind == wire.Kind_FILE && entry.VersionOf(e.Saved).Theirs == 0: // If it replaces its equal, it begins a new history, but holds what that did.
		if theirs, arrived := j.seen.LeftEqual(j.TargetOf(e)); theirs != 0 {
			j.markAsBuiltOn(e, theirs, arrived)
		}
	}
}

// End takes the entry that has the new place.
func (m *Move) End(e tree.File) {
	if m.carried(); e.Kind == wire.Kind_FILE {
		to := m.j.TargetOf(e)
		if m.Mover.Move(m.from, to, m.judged.settled && !m.wasStale); m.backsUp {
			m.Mover.TakeFrom(m.from, to)
		} else if m.wasStale && m.Evidence.Step == settle.Move {
			m.Mover.KeepCopy(m.from, to)
		}
	}
	if !m.isSave && m.Evidence.Step != settle.Backup {
		m.j.noteNamed(m.Mover, e)
	}
	if m.isSave && (m.born.unique || settle.IsTemporary(m.fromName)) {
		m.born.author.Forget(m.from)
	}
}

// Park is the first step of an exchange: park moves e aside. Its result runs after the last.
func (j *Judge) Park(p Process, e, other tree.File, aside *wire.Place, undo func(tree.Key), park func()) (ended func()) {
	j.noteMoved(e) // A swap is no save, unless it puts a temporary file in place.
	j.noteMoved(other)
	j.noteSwap(e, aside)
	mover := j.Program(p)
	j.meet(mover, e)
	from, carried := j.TargetOf(e), j.carryKnowledge(p, e, aside, undo)
	park()
	parked := j.TargetOf(e)
	if carried(); e.Kind != wire.Kind_FILE {
		return func() {}
	}
	mover.Move(from, parked, false)
	return func() { mover.Forget(parked) }
}

// carryKnowledge runs before a program moves a directory, and returns what to run after. The program is then stale on just
// the files that it was stale on before. One that leaves sync is deleted for everyone else, and is judged as that.
func (j *Judge) carryKnowledge(p Process, directory tree.File, place *wire.Place, undo func(tree.Key)) (moved func()) {
	mover := j.Program(p)
	if !directory.IsDir() || !mover.KnowsAnything() {
		return func() {}
	}
	deletes, limit := directory.Agreed != nil && j.rules.LeavesSync(directory, place), seen.MaxRecords
	if deletes { // Otherwise the rest are known by their ids alone, so that a move takes bounded time.
		limit = math.MaxInt
	}
	var carries []func()
	for e, place := range j.namesBeneath(directory.Key, limit) {
		target := func() seen.Target {
			t := j.TargetOf(e)
			t.Path = j.pathOf(e.Folder, place)
			return t
		}
		j.meet(mover, e)
		from := target()
		stale := mover.Stale(from, seen.Replace)
		if !mover.Knows(from) {
			continue
		}
		if stale && deletes && place == e.Place && j.Delete(p, e) {
			if undo(e.Key); !j.IsFinishing(directory.Key) { // It comes back with the file, but its program may be about to make it anew.
				j.keepName(directory, mover)
			}
			continue
		}
		carries = append(carries, func() {
			if to := target(); from.Theirs != 0 && mover.Stale(to, seen.Replace) != stale {
				mover.Move(from, to, false)
			} else {
				mover.Accompany(to)
			}
		})
	}
	return func() {
		for _, carry := range carries {
			carry()
		}
	}
}

// namesBeneath lists the files among a tree's first names, with their places. A name that has just been left counts, since a save may fill it again.
func (j *Judge) namesBeneath(top tree.Key, limit int) iter.Seq2[tree.File, *wire.Place] {
	return func(yield func(tree.File, *wire.Place) bool) {
		for level := []tree.Key{top}; len(level) > 0; level = level[1:] {
			var ids []uint64
			for id := range j.core.Children(level[0]) {
				if limit--; limit < 0 {
					break
				}
				ids = append(ids, id)
			}
			for _, id := range ids {
				if e := j.core.Get(top.Folder.Key(id)); e.IsDir() {
					level = append(level, e.Key)
				} else if !yield(e, e.Place) {
					return
				}
			}
			for id := range j.core.Leavers(level[0]) {
				if e := j.core.Get(top.Folder.Key(id)); !yield(e, e.Agreed.Place) {
					return
				}
			}
		}
	}
}
