package seen

import (
	"math"
)

// Gaps are the times since which a program's reads and saves may have gone unrecorded. Zero is never.
// It is taken to have known every file that has arrived since.
type Gaps struct{ Reads, Saves int64 }

const always = math.MinInt64

// Program is a process, and what it knows.
type Program struct {
	table   *Table
	process Process
	info    ProcessInfo
	checked int64 // When info was last found to be its own.
	met     int64 // When it first called, since the client started.
	parent  *Program
	kin     []*Program // Those that may have started it, if its parent has only adopted it.
	heardBy []listener // Nil until it reads.

	lastRead  *Rereading // See Program.BeginChange.
	isSketch  bool       // It was described for a lookup.
	isStandIn bool

	inlet, output stream
	writings      int // Of files.
	named         Operands
	isRedirected  bool             // Its destination is its standard output.
	isNamed       bool             // Its command line has been read.
	input         saver            // Of the file that it has last taken in, until its next save.
	chosen        uint64           // The file whose conflict copy it last took in.
	isBlind       bool             // See Program.Overlook.
	source        *Program         // The reader that its latest change works for. See Program.BeginOverwrite.
	descended     map[uint64]int64 // The time of the search that each path was last given. See Table.Descend.

	counts   counts
	openings map[Opening]bool
	unread   map[*dated]bool // See Program.Lacks.

	conversions conversions

	gaps   Gaps
	byPath map[uint64]*dated
	byFile map[uint64]*dated
}

// IsVersionControl is as in ProcessInfo, and false for nil.
func (p *Program) IsVersionControl() bool { return p != nil && p.info.IsVersionControl }

// ServesFetch is as in ProcessInfo.
func (p *Program) ServesFetch() bool { return p.info.ServesFetch }

// OnlyLooks is as in ProcessInfo. It asks again, since a shell may just have become its last command.
func (p *Program) OnlyLooks() bool {
	info, _ := p.table.describe(p.process)
	return info.OnlyLooks
}

// own returns p's record of the target. That of the path decides, unless it is of the same file as a later one.
func (p *Program) own(t Target) (Record, bool) {
	if p == nil {
		return Record{}, false
	}
	there := p.byPath[t.Path]
	if latest := p.byFile[t.File]; latest != nil && (there == nil || there.File == t.File && !there.holdsPrivate()) {
		r := latest.Record
		if there != nil && there.Source == ByReading { // A later save by another path does not undo a reading.
			r.Source = ByReading
		}
		return r, true
	}
	if there == nil {
		return Record{}, false
	}
	return there.Record, true
}

func (p *Program) mayHaveKnown(t Target, bySaving bool) bool {
	since := func(gap int64) bool { return gap != 0 && t.Arrived > gap }
	undescribed := p.info.Stamp == 0 // It may be working for anyone.
	return t.Theirs != 0 && (undescribed || since(p.gaps.Reads) || bySaving && since(p.gaps.Saves))
}

// AsKnown returns the target under the first of the paths by which p knows it, if it does not by its own.
// They are those that it had before, by any of which p may have opened it.
func (p *Program) AsKnown(t Target, former []uint64) Target {
	for _, path := range append([]uint64{t.Path}, former...) {
		there := t
		there.Path = path
		if informant, _ := p.informant(there); informant != nil {
			return there
		}
	}
	return t
}

// Known returns what p acts on. Unread takes it back to that.
func (p *Program) Known(t Target) Record {
	_, r := p.informant(t)
	return r
}

// Follows returns what a save that replaces the target goes on from, if p is stale: the last that it read
// or saved of the file that it knew there. isOther says that the path has since passed to another file.
func (p *Program) Follows(t Target) (revision ID, file uint64, isOther bool) {
	informant, r := p.informant(t)
	if t.Content == 0 && r.Deleted != 0 { // The name is free, but what p deleted is on its way back.
		t.File = r.File
	} else if !p.Stale(t, Replace) {
		return ID{}, 0, false
	}
	if latest := informant.byFile[r.RevisionOf]; r.Revision != (ID{}) && latest != nil && latest.RevisionOf == r.RevisionOf && latest.Theirs == r.Theirs {
		r = latest.Record
	}
	return r.Revision, r.RevisionOf, r.RevisionOf != t.File
}

func recordOf(t Target, source Source) Record {
	return Record{Version: t.Version, Revision: t.Revision, RevisionOf: t.File, Source: source}
}

// Read records that p has read the target, and so has a program that takes in its output. That leaves room for
// what the other reads itself. It never outdates the document that one holds: an editor runs git diff too.
func (p *Program) Read(t Target) {
	p.table.noteShown(t)
	p.excuse(p.byFile[^t.File])
	p.Learn(t.Path)
	if p.lastRead = nil; !p.noteReading(t) {
		return
	}
	p.put(t, recordOf(t, ByReading))
	p.noteViewing(t)
	p.noteTaking(t)
	for _, l := range p.listeners() {
		p.recallWritten(l, t)
		switch old, knows := l.own(t); {
		case p.info.Summarises && old.Source == ByReading && !l.counts.only[t.Path]:
		case l.substitutes && (knows || len(l.byPath) < MaxRecords/2): // It may hand that to its next command.
			l.put(t, recordOf(t, ByReading))
		case !knows && len(l.byPath) < MaxRecords/2:
			if l.put(t, recordOf(t, ByChild)); l.isGuess {
				l.Glance(t)
			}
		case knows && old.Source == ByChild && !l.isGuess:
			l.put(t, recordOf(t, old.Source))
		}
		l.noteRelay(t)
	}
}

// CorrectReading says what a Read turns out to have shown, unless p has learnt more since.
func (p *Program) CorrectReading(noted, shown Target) {
	r := recordOf(noted, ByReading)
	r.Path, r.File, shown.Path = noted.Path, noted.File, noted.Path
	if known, _ := p.own(noted); known == r {
		p.put(shown, recordOf(shown, ByReading))
	}
}

// FailToRead takes back a Read, also from those that take in p's output. They may still patch the target.
func (p *Program) FailToRead(t Target, name Name) {
	failed := Record{Glanced: t.Theirs, Source: ByReading}
	if !p.isShell() { // It keeps no document. That is asked now, since nothing tells a shell once it has ended.
		failed.RevisionOf = unreadable
	}
	p.put(t, failed)
	p.nameFailure(p.byFile[t.File], name)
	for _, l := range p.listeners() {
		if old, knows := l.own(t); knows && old.Content == t.Content && (l.substitutes || old.Source == ByChild) {
			l.put(t, Record{Glanced: t.Theirs, Source: old.Source})
		}
	}
}

// MayHaveRead records a path by which p may have reached what it has read, unless it knows that path already.
func (p *Program) MayHaveRead(path uint64, t Target) {
	if t.Path = path; p.byPath[path] == nil {
		p.put(t, recordOf(t, ByReading))
	}
}

// MayHaveSaved is the same for a save, whose file was moved while p wrote it.
func (p *Program) MayHaveSaved(path uint64, t Target) {
	t.Path = path
	if informant, _ := p.informant(Target{Path: path}); (informant == nil || informant == p.source) && !p.isShell() {
		p.put(t, recordOf(t, p.Known(t).Source))
	}
}

// Glance records that p has read the start of a target on which it is stale.
func (p *Program) Glance(t Target) {
	r := p.Known(t)
	r.Glanced = t.Theirs
	p.put(t, r)
}

// Outdate records that p has read a later revision than the target holds, which is as good as having read that.
func (p *Program) Outdate(t Target) { p.put(t, recordOf(t, ByReading)) }

// Unread takes back a reading that turned out to be something else.
func (p *Program) Unread(t Target, known Record) { p.put(t, known) }

// Save records that p has made one target of another, which has no content if the name was free.
// The save is its informant's, who may read again and hand it more. A new file is its own too,
// and so is a stale save, whose text it may still hold when its informant has moved on.
// A shell keeps no document, so it has not known a file that it only wrote.
func (p *Program) Save(replaced, saved Target) {
	p.table.savers.Add(saved.Content, saver{p, p.table.now()})
	p.input = saver{}
	p.keepUnread(replaced)
	informant, old := p.informant(replaced)
	r, isOwn := recordOf(saved, old.Source), replaced.Content == 0 || p.Stale(replaced, Replace)
	if informant != nil {
		informant.put(saved, r)
	}
	switch r.Source = BySaving; {
	case informant == p || p.isShell():
	case informant == nil || isOwn:
		p.put(saved, r)
	default:
		p.noteSaveFor(saved, r)
	}
}

// Delete records that p takes the target away, and reports whether that must be undone. It is
// undone once: a person who deletes the same content again, with no save there in between, means it.
func (p *Program) Delete(t Target) (undo bool) {
	p.table.Leave(t)
	informant, r := p.informant(t)
	if informant == nil {
		return false
	}
	if undo = p.Stale(t, Replace) && r.Deleted != t.Theirs; undo {
		r.Deleted = t.Theirs
	} else {
		r.endCopy() // If that became a conflict copy, it goes with the file.
	}
	informant.put(t, r)
	return undo
}

// Take records that p has begun to destroy the target, by writing over it or putting it aside.
// From then on even one that never read it knows the file and the path, whichever a colleague changes next, unless it is a shell.
func (p *Program) Take(t Target) {
	if informant, r := p.informant(t); informant == nil && !p.isShell() {
		p.put(t, Record{Version: t.Version})
	} else if informant != nil && informant.byPath[t.Path] == nil {
		informant.put(t, r)
	}
}

// Refill runs as p writes over a target on which it is current. If p has just moved or deleted that file, its history has stayed
// with the name after all. The save may end under a conflict name, and p's next one at this path is still to continue it.
func (p *Program) Refill(t Target) {
	if informant, _ := p.informant(t); informant != nil {
		if d := informant.byPath[t.Path]; d != nil && d.Revision == (ID{}) && d.RevisionOf == t.File && d.Content == t.Content {
			informant.put(t, recordOf(t, d.Source))
		}
	}
}

// PutBack runs when p puts bytes at the target that it has neither read nor written, as when it gives up a save and
// brings its backup back. It reports whether p is behind there. If so, that is no save of its own, and p stays behind.
func (p *Program) PutBack(t Target) bool {
	informant, r := p.informant(t)
	if !p.Stale(t, Replace) && (t.Content != 0 || r.Deleted == 0) {
		return false
	}
	r.Deleted = 0
	informant.put(t, r)
	return true
}

// HasOnlySaved reports whether p knows the target from its own save alone.
func (p *Program) HasOnlySaved(t Target) bool {
	r, knows := p.own(t)
	return knows && r.Source == BySaving && r.Revision != (ID{}) && r.Content == t.Content
}

// Holds reports whether p, or a program that it works for, has read or saved just what the target holds.
func (p *Program) Holds(t Target) bool {
	r := p.Known(t)
	return r.Content == t.Content && (r.Source == ByReading || r.Revision != (ID{}))
}

// FilesHolding lists those in which p has last read or saved some content.
func (p *Program) FilesHolding(content Sum) (files []uint64) {
	if p != nil {
		for file, r := range p.byFile {
			if r.Content == content {
				files = append(files, file)
			}
		}
	}
	return files
}

// Move records that p has given a file another path. Unless that was recorded as a save, it knows as much there as it did before.
func (p *Program) Move(from, to Target, saved bool) {
	p.table.Leave(from)
	p.table.noteMovedAway(from)
	informant, r := p.informant(from)
	if informant == nil { // What it knew of the path does not make it stale on a file that it brought there itself.
		if informant, r = p.informant(to); informant != nil && !saved && p.Stale(to, Replace) {
			informant.put(to, Record{Version: Version{Theirs: to.Theirs}, Source: r.Source})
		}
		return
	}
	if !p.Stale(from, Replace) { // If its last save became a conflict copy, that goes with the file.
		content := to.Content
		if r.Content != from.Content { // Moving it is not reading it.
			content = r.Content
		}
		r = Record{Version: Version{content, to.Theirs}, Source: r.Source}
		if from.File == to.File {
			informant.endCopy(from.Path)
		}
	}
	if r.Deleted = 0; !saved {
		informant.put(to, r)
	}
}

// Accompany has p know a file by the path that its move of a directory has given it, in case another takes that. It leaves room for what p reads.
func (p *Program) Accompany(to Target) {
	informant, r := p.informant(to)
	if informant == nil || len(informant.byPath) >= MaxRecords/2 {
		return
	}
	if informant.byPath[to.Path] == nil && informant.byFile[to.File] != nil {
		informant.put(to, r)
	}
}

// KeepCopy records that p has moved a file to keep it. If that was its own last save, which has become a conflict
// copy, it counts on that to stay, so its next save starts another.
func (p *Program) KeepCopy(from, to Target) {
	if informant, _ := p.informant(to); informant != nil {
		informant.endCopy(from.Path)
		informant.endCopy(to.Path)
	}
}

func (p *Program) endCopy(path uint64) {
	if left := p.byPath[path]; left != nil {
		left.endCopy()
		p.table.log(p.recordEntry(left))
		if latest := p.byFile[left.File]; latest != nil && latest != left { // A file's latest record is the one logged last.
			p.table.log(p.recordEntry(latest))
		}
	}
}

// KnewBefore reports whether what p knows of the target's path dates from before a time.
func (p *Program) KnewBefore(t Target, tick int64) bool {
	informant, _ := p.informant(t)
	return informant == nil || informant.byPath[t.Path] == nil || informant.byPath[t.Path].since < tick
}

// Started is as in ProcessInfo.
func (p *Program) Started() uint64 { return p.info.Started }
