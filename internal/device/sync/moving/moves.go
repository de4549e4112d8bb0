package moving

import (
	"bytes"
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/rules/timings"
	"vouch/internal/device/store/index"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Ops describes an entry's queued ops.
type Ops struct {
	First, Last uint64 // Positions, or zero if it has none.
	LastSave    uint64
	IsParked    bool // The last is a deletion, and is.
}

func (m Moves) ops(k tree.Key) (ops Ops) {
	for _, o := range m.Core.OpsOf(k) {
		ops.First, ops.Last, ops.IsParked = cmp.Or(ops.First, o.Position), o.Position, o.State == outbox.Parked
		if o.Op.Verb == wire.Op_CREATE || o.Op.Verb == wire.Op_WRITE {
			ops.LastSave = o.Position
		}
	}
	return ops
}

// Core is what Moves asks of the file system, which is locked.
type Core interface {
	tree.Host
	State(*tree.Folder) *Folder
	DraftSize(tree.Key) (size uint64, hasDraft bool)
	IsRuledOut(tree.Key) bool
	// IsBeingJudged reports a draft that is closed, and not held.
	IsBeingJudged(tree.Key) bool
	// IsStopped reports that the servers refuse a folder's changes for now.
	IsStopped(*tree.Folder) bool
	// IsInDoubt reports a folder of which the servers may have lost something, as yet unknown. Review follows its end.
	IsInDoubt(*tree.Folder) bool
	WasDeletedHere(tree.Key) bool
	Mark(k tree.Key, reason string)
	// Inherit has a copy count as built on a colleague's content, and its maker know it as well as it knew the original.
	Inherit(copied, original tree.File, theirs seen.Sum)
	// Unqueue takes back a file's saves, and reports whether none had left.
	Unqueue(tree.Key) bool
	// SendAgain makes an unsent save of the bytes that a file has on the servers.
	SendAgain(tree.Key)
	// Release sends a parked deletion.
	Release(tree.Key, Fate)
	// DeleteThere has the servers delete an entry's revision, as a colleague might. It then goes here too.
	DeleteThere(tree.File)
	// TakeBack has a folder's parked deletions wait outside its queue again.
	TakeBack(*tree.Folder)
	// Abandon forgets a deletion that has no op, so that the entry comes back.
	Abandon(tree.Key)
	// WantReview asks for Review soon.
	WantReview()
}

// Folder is what one remembers. The zero value is empty.
type Folder struct {
	reads, saves reads
	lastCopy     lastCopy
	waiters      map[uint64][]tree.Key // The deletions that wait for each copy here.
	parked       []tree.Key            // Those of them that may hold up their own folders.
	kept         []tree.Key            // Originals that a restore had brought back, and whose copies have arrived here after all.
	wasInDoubt   bool                  // When one of those was parked.
	isBlocked    bool                  // One of its own is parked, and would stay so.
}

// lastCopy says which run last copied from a folder, and when. All that it has copied lasts for as long.
type lastCopy struct {
	run  uint64
	atNs int64
}

// Moves follows each move from its copy to its deletion. Its methods need the core locked.
//
// A deletion waits outside its folder's queue, and once its name is needed it is queued and parked. Either way later changes
// wait too, but only while the copy is leaving. Otherwise they go on, and the original steps aside if its name is needed.
type Moves struct {
	Core  Core
	Index *index.Index
	Ring  *Ring
	Tables
	Device string
	Tick   func() int64 // As in Stored.ArrivedNs.
	// IsOpenToOthers reports a draft that is still being written, and to which some run has added nothing.
	IsOpenToOthers func(k tree.Key, run uint64) bool
}

func (m Moves) isIdle() bool { return len(m.Core.Folders()) < 2 }

// find returns the record by which an entry's deletion waits. One that was replaced and not removed may have a copy too.
func (m Moves) find(e tree.File) record {
	if e.Entry == nil || m.isIdle() && !m.Parks(e.Key) {
		return record{}
	}
	r, table, found := m.recorded(e.Key)
	if found && table == m.Idle {
		if !m.isLive(e.Folder, r) || !m.stillHasCopy(r) || e.IsDir() && !r.Link.ByRename || !e.IsDir() && !r.Copied.mayEqual(m.versionOf(e)) {
			return record{}
		}
		r.RefillUntilNs = m.Tick() + int64(timings.Rendering)
		m.put(m.Waiting, e.Key, r)
	}
	return r
}

func (m Moves) fateOf(r record) Fate {
	k := m.keyOf(r)
	switch {
	case r.IsUncopied:
		return Lost
	case r.Link.Copy == 0:
		return Unwanted
	case r.Link.ArrivedNs != 0:
		return Arrived
	case k.Folder == nil, r.Link.IsResumed && !k.Folder.Member:
		return Lost
	case r.Link.IsResumed && m.Core.IsInDoubt(k.Folder):
		return Leaving
	}
	e := m.Core.Get(k)
	facts := Copy{Queued: m.ops(k).LastSave > r.After, Removed: r.IsRemoved && !e.Exists() && e.GetAgreed() == nil}
	if e.Exists() {
		facts.Unsent, facts.RuledOut = e.Unsent != nil || e.Draft != nil || e.Saved == nil, m.Core.IsRuledOut(k)
		isComing := facts.Queued || r.IsUnsent && facts.Unsent // What the servers have is only its equal.
		facts.Landed = e.IsRoot() || e.Alive() && (e.IsDir() || !isComing && r.isOfCopy(sumOf(e.Remote.Content)))
		facts.Queued = facts.Queued || e.Unsent != nil && e.Turn != 0 || !facts.RuledOut && m.Core.IsBeingJudged(k)
	} else if e.GetAgreed() != nil { // A save may be about to fill its name.
		facts.Unsent = true // Its deletion may wait in turn, so it holds up no folder.
	}
	return Judge(facts)
}

func (m Moves) needsPerson(r record) bool {
	return m.fateOf(r) == Stuck || m.Core.IsStopped(m.keyOf(r).Folder)
}

// Awaited returns the copy for which an entry's deletion waits.
func (m Moves) Awaited(e tree.File) (copied tree.Key, waits bool) {
	r := m.find(e)
	return m.keyOf(r), m.fateOf(r).Waits()
}

// Await has a deleted entry revisited at the next change to a copy: its own, or that of a file in it.
// It reports whether the deletion keeps its turn meanwhile.
func (m Moves) Await(e tree.File, copied tree.Key) (keepsTurn bool) {
	return m.await(e, record{Link: link{Folder: copied.Folder.Id, Copy: copied.ID}}, cmp.Or(e.Turn, math.MaxUint64))
}

func (m Moves) await(e tree.File, r record, position uint64) (holdsUpFolder bool) {
	copied := m.keyOf(r)
	f := m.Core.State(copied.Folder)
	if f.waiters == nil {
		f.waiters = map[uint64][]tree.Key{}
	}
	if waiters := f.waiters[copied.ID]; len(waiters) == 0 || waiters[len(waiters)-1] != e.Key {
		f.waiters[copied.ID] = append(waiters, e.Key)
	}
	// Two folders must not wait for each other, nor one for itself.
	if m.needsPerson(r) || copied.Folder == e.Folder || m.ops(copied).Last > position && m.AreUnderWay(copied.Folder) {
		return false
	}
	f.parked, f.wasInDoubt = append(f.parked, e.Key), f.wasInDoubt || m.Core.IsInDoubt(copied.Folder)
	return true
}

// KeepsHistoryApart runs as something takes the name that an entry has left. If it reports false, that continues the entry.
func (m Moves) KeepsHistoryApart(e tree.File) bool {
	r, found := m.in(m.Waiting, e.Key)
	keeps := !e.IsDir() && (m.fateOf(r) == Lost || m.fateOf(r).Waits() && m.Tick() > r.RefillUntilNs)
	if keeps && e.Agreed != nil {
		coming, _, _ := m.comingTo(e.Folder, e.Agreed.Place)
		keeps = coming.Key != m.keyOf(r) // Otherwise it is being moved back.
	}
	if found && !keeps {
		m.forget(e.Key)
	}
	return keeps
}

// Parks reports whether an entry's deletion stays in its queue until Core.Release or Core.TakeBack.
func (m Moves) Parks(k tree.Key) bool {
	_, found := m.in(m.Waiting, k)
	return found && m.Core.Get(k).Entry != nil
}

// Resume runs as a deletion that the servers have lost is queued again. It reports whether that is parked, since they may have lost the copy too.
func (m Moves) Resume(original tree.Key) bool {
	m.upgrade()
	r, _ := m.in(m.Idle, original)
	if copied := m.keyOf(r); !r.IsEnded || copied.Folder != nil && m.Core.WasDeletedHere(copied) {
		return false
	}
	r.Link.ArrivedNs, r.Link.IsResumed, r.IsEnded, r.After = 0, true, false, 0
	m.put(m.Waiting, original, r)
	return true
}

// Changed follows each change to an entry, which may be either end of a move.
func (m Moves) Changed(e tree.File) {
	if m.isIdle() && (!m.Core.IsQueued(e.Key) || m.Core.LastOp(e.Key).State != outbox.Parked) { // Its copy's folder may have gone.
		return
	}
	ops := m.ops(e.Key)
	m.upgrade()
	m.noteContent(e, false) // Its draft may have been held, or its hashes found.
	m.follow(e)
	m.Wake(e.Key)
	switch {
	case ops.IsParked:
		m.unpark(e, ops.Last)
	case ops.First == 0 && e.Exists() && m.Parks(e.Key): // Its deletion was discarded.
		m.forget(e.Key)
	case ops.First == 0 && isOvertaken(e) && m.Parks(e.Key):
		if e.Alive() && isAside(e.Remote.Place) {
			m.Core.Notify(m.Core.Path(e), "a colleague changed it while it was being moved to another folder, so it stays. Another file has its former name")
		}
		m.forget(e.Key)
		m.Core.Abandon(e.Key)
	}
}

// isOvertaken reports a deletion that the servers would drop. It must not keep a colleague's work from showing.
func isOvertaken(e tree.File) bool {
	if e.Place != nil || e.Agreed == nil || e.Remote == nil || e.IsDir() {
		return false
	}
	return e.Remote.Deleted || !bytes.Equal(e.Remote.Id, e.Agreed.Parent) &&
		(!e.Remote.Place.EqualVT(e.Agreed.Place) || e.Remote.WroteContent() && !entry.SameContent(e.Remote.Content, e.Saved.GetContent()))
}

// KeepDirectory runs when a colleague's file needs one whose deletion waits for a copy.
func (m Moves) KeepDirectory(k tree.Key) {
	if m.ops(k).First == 0 {
		m.forget(k)
		m.Core.Abandon(k)
	}
}

// Wake revisits the deletions that wait for a copy.
func (m Moves) Wake(copied tree.Key) {
	f := m.Core.State(copied.Folder)
	for _, k := range f.waiters[copied.ID] {
		m.Core.Revisit(k)
	}
	if delete(f.waiters, copied.ID); len(f.waiters) == 0 {
		f.waiters, f.parked = nil, nil
	}
}

func (m Moves) unpark(e tree.File, position uint64) {
	r := m.find(e)
	fate := m.fateOf(r)
	if !fate.Waits() || !e.Alive() {
		if m.forget(e.Key); fate == Arrived && !e.IsDir() || r.IsUncopied {
			r.Link.ArrivedNs, r.IsEnded = m.Tick(), true
			m.put(m.Idle, e.Key, r)
		} else if to := m.keyOf(r).Folder; r.Link.IsResumed && to != nil && !to.Member && e.Alive() { // It may be granted again.
			r.KeptAs, r.IsEnded = m.standing(e), true
			m.put(m.Idle, e.Key, r)
		}
		m.Core.Release(e.Key, fate)
		return
	}
	if !m.await(e, r, position) {
		m.Core.State(e.Folder).isBlocked = true
		m.Core.WantReview()
	}
}

// Review runs between programs' calls: soon after Core.WantReview, and after a folder is stopped.
func (m Moves) Review() {
	for _, folder := range m.Core.Folders() {
		f := m.Core.State(folder)
		if m.Core.IsStopped(folder) || f.wasInDoubt && !m.Core.IsInDoubt(folder) {
			for _, k := range f.parked {
				m.Core.Revisit(k)
			}
			f.parked, f.wasInDoubt = nil, false
		}
		if f.isBlocked {
			f.isBlocked = false
			m.Core.TakeBack(folder)
		}
	}
}

// standing sums a living file's revision, and the places of the directories above it, both here and on the servers.
func (m Moves) standing(e tree.File) wire.ID {
	all := bytes.Clone(e.Remote.Id)
	for range wire.MaxDepth {
		if e = m.Core.Get(e.Folder.Key(e.Remote.Place.GetDirectory())); e.Entry == nil || !e.Alive() {
			break
		}
		for _, place := range []*wire.Place{e.Remote.Place, cmp.Or(e.Place, e.Remote.Place)} {
			all = fmt.Appendf(all, "/%d/%s", place.GetDirectory(), place.GetName())
		}
	}
	sum := wire.Sum(all)
	return wire.ID(sum[:wire.IDSize])
}

// EndKept runs in the transaction in which copies have arrived in a folder, so that no crash parts the two.
// It deletes those of their originals that nobody has touched since they came back, and the directories that went with them.
func (m Moves) EndKept(folder *tree.Folder) {
	f := m.Core.State(folder)
	originals := f.kept
	if f.kept = nil; originals == nil {
		return
	}
	above := map[tree.Key]int{} // By the length of its path.
	for _, k := range originals {
		r, _ := m.in(m.Idle, k)
		e := m.Core.Get(k)
		if !e.Exists() || !e.Alive() || m.standing(e) != r.KeptAs || !e.InAgreement() || e.Draft != nil || e.Unsent != nil || m.Core.IsQueued(k) ||
			!m.stillHasCopy(r) || m.Core.IsStopped(k.Folder) {
			continue
		}
		r.KeptAs = wire.ID{}
		m.put(m.Idle, k, r)
		m.Core.DeleteThere(e)
		for e = tree.Parent(m.Core, e); e.Exists() && e.Alive() && m.Core.WasDeletedHere(e.Key); e = tree.Parent(m.Core, e) {
			above[e.Key] = len(m.Core.Path(e))
		}
	}
	for _, k := range slices.SortedFunc(maps.Keys(above), func(a, b tree.Key) int { return cmp.Compare(above[b], above[a]) }) {
		m.Core.DeleteThere(m.Core.Get(k)) // The servers keep one that is not empty.
	}
}

// waiting yields the deletions that wait for a copy.
func (m Moves) waiting(f *tree.Folder) iter.Seq2[tree.File, record] {
	return func(yield func(tree.File, record) bool) {
		prefix := m.Waiting.In(f)
		for row, value := range m.Index.From(prefix, prefix) {
			e := m.Core.Get(f.Key(tree.LastPart(row)))
			if r, _ := decode[record](value); e.Entry != nil && m.fateOf(r).Waits() && m.Core.Get(m.keyOf(r)).Entry != nil && !yield(e, r) {
				return
			}
		}
	}
}

// AreUnderWay reports a deletion in a folder that will leave by itself.
func (m Moves) AreUnderWay(f *tree.Folder) bool {
	for _, r := range m.waiting(f) {
		if !m.needsPerson(r) {
			return true
		}
	}
	return false
}

// Report names up to most of those that will not.
func (m Moves) Report(s *report.Status, f *tree.Folder, most int) {
	for e, r := range m.waiting(f) {
		if m.needsPerson(r) {
			s.AddUnsynced(m.Core.Path(e), "others keep it until its copy, %s, has been sent", m.Core.Path(m.Core.Get(m.keyOf(r))))
		}
		if most--; most == 0 {
			return
		}
	}
}
