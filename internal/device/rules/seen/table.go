package seen

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// Process identifies a process, whichever of its threads calls.
type Process uint32

// ProcessInfo describes a running process.
type ProcessInfo struct {
	// Stamp tells it from any other that has its id, and is the same after a restart of the
	// client. Zero says that nothing could be learnt of it just now, and the rest is then unset.
	Stamp            uint64
	Started          uint64  // In the system's own units. Zero if that is hidden.
	Parent           Process // Zero if it has none, or leads a terminal's session, where a person gives the orders.
	IsPlugIn         bool    // Its executable lies under a directory named plug-ins or plugins.
	IsShell          bool
	HasJobControl    bool    // It is a shell that gives each pipeline a job, as on a terminal.
	IsWrapper        bool    // It only runs another command, as timeout and xargs do.
	IsVersionControl bool    // It keeps what it replaces or deletes, as git does in a checkout.
	OnlyLooks        bool    // It is a command of git or Mercurial that reports, such as status.
	ServesFetch      bool    // It is git, reading a repository for a fetch or a clone.
	BacksUp          bool    // It is an editor that may copy a file just before it saves that.
	IsViewer         bool    // It puts what it reads before a person, as a pager does.
	Summarises       bool    // Its output has none of the text that it reads, as that of wc.
	ShowsText        bool    // It is a viewer, an editor or diff.
	Copies           bool    // It writes what it reads to a file that it names, as cp and tar do.
	Compares         bool    // It also reads what it is about to replace, and keeps nothing of that.
	IsFork           bool    // It still runs the program of the process that started it.
	Image            uint64  // The same in a process and its forks. Zero if that is unknown.
	Group            Process // The leader of its process group. Zero if that is hidden.
	HasTerminal      bool
	IsMany           bool // It stands for all the programs of another computer.
	IsKernel         bool
	HasHiddenParent  bool // Parent is zero only because that cannot be seen, as from a container.
	// Rests reports whether it has no child just now, and does nothing until some input comes. It may be nil.
	Rests func() bool
	// Descriptors returns what it has open just now, by number: a path, or the name of a pipe. It may be nil.
	Descriptors func() map[int]string
	// Streams is Descriptors for its standard input and output alone. If it is nil, that stands in.
	Streams func() map[int]string
	// ComesToRead waits until a shell has stopped running, and reports whether that is for input. It may be nil.
	ComesToRead func() bool
	// Operands returns the paths on its command line. It is nil for a shell, whose forks have their parent's.
	Operands func() Operands
}

const (
	// reuseTime is less than the system takes to give a process's id to another.
	reuseTime = int64(time.Second)
	// maxOwnSaves is how many files this device's last save is remembered for.
	maxOwnSaves = 16384
	// maxAncestors ends a walk that reused ids have made a circle.
	maxAncestors = 256
)

// Table is what the running programs of one device know.
type Table struct {
	// WantLogMisses asks for a call of LogMisses soon. It may be nil.
	WantLogMisses func()

	describe func(Process) (info ProcessInfo, alive bool)
	now      func() int64
	log      func(Entry)

	programs   map[Process]*Program
	pruneAt    int
	wentBack   int64                                // See GoBack. Zero is never.
	wasBehind  bool                                 // The state had gone back in an earlier run.
	lost       map[uint64]lostSave                  // By file.
	searching  bool                                 // See searcher.
	ownSaves   *simplelru.LRU[uint64, Version]      // By file.
	ways       *simplelru.LRU[uint64, []Way]        // By the path that they lead to.
	misses     *simplelru.LRU[uint64, []*miss]      // By path.
	unlogged   map[uint64]bool                      // The paths whose misses the log lacks, and whether it has earlier ones.
	readings   *simplelru.LRU[uint64, pathReadings] // By path.
	copiers    *simplelru.LRU[uint64, []reading]    // By file.
	notes      *simplelru.LRU[uint64, struct{}]
	savers     *simplelru.LRU[Sum, saver]
	left       *simplelru.LRU[uint64, origin] // By path, and by file.
	missedLeft map[uint64]origin              // Those that have made way there, while a running program has yet to read them.
}

// NewTable returns an empty table. now gives nanoseconds that only grow, and log hears each change.
func NewTable(describe func(Process) (ProcessInfo, bool), now func() int64, log func(Entry)) *Table {
	ownSaves, _ := simplelru.NewLRU[uint64, Version](maxOwnSaves, nil) // It only fails for a bad size.
	ways, _ := simplelru.NewLRU[uint64, []Way](maxLinkedPaths, nil)
	misses, _ := simplelru.NewLRU[uint64, []*miss](maxMissedPaths, nil)
	readings, _ := simplelru.NewLRU[uint64, pathReadings](maxReadPaths, nil)
	copiers, _ := simplelru.NewLRU[uint64, []reading](maxReadPaths, nil)
	savers, _ := simplelru.NewLRU[Sum, saver](maxOwnSaves, nil)
	t := &Table{
		describe: describe, now: now, log: log, programs: map[Process]*Program{}, lost: map[uint64]lostSave{},
		ownSaves: ownSaves, ways: ways, misses: misses, readings: readings, copiers: copiers, savers: savers, missedLeft: map[uint64]origin{},
		unlogged: map[uint64]bool{},
	}
	t.notes, _ = simplelru.NewLRU[uint64, struct{}](maxNotes, nil)
	t.left, _ = simplelru.NewLRU(2*maxOwnSaves, t.keepIfMissed)
	return t
}

// Program returns the program that a process is, or is a plug-in of.
func (t *Table) Program(process Process) *Program {
	if len(t.programs) >= t.pruneAt {
		t.Prune()
	}
	p := t.find(process, maxAncestors)
	for p.info.IsPlugIn && p.parent != nil {
		p = p.parent
	}
	return p
}

// find learns a process's parent when it first meets it, since an orphan still works for the program that started it.
func (t *Table) find(process Process, ancestors int) *Program {
	p, now := t.programs[process], t.now()
	if p != nil && p.info.Stamp != 0 && now-p.checked < reuseTime && (t.searching || !p.isSketch) {
		return p
	}
	info, alive := t.describe(process)
	if p == nil || !p.is(info, alive) {
		p = &Program{table: t, process: process, met: now}
	}
	if p.checked, p.isSketch = now, t.searching; p.info.Stamp == 0 {
		if p.info = info; !alive {
			p.info.Stamp = gone
		} else if info.Parent != 0 && ancestors > 0 {
			p.parent = t.find(info.Parent, ancestors-1)
			p.kin = t.kinOf(p)
		}
	} else if info.Stamp != 0 {
		p.info = info // It may have become another program.
	}
	t.programs[process] = p
	return p
}

// gone is the stamp of a process that ended before it was described.
const gone = ^uint64(0)

func (p *Program) is(info ProcessInfo, alive bool) bool {
	return alive && (p.info.Stamp == info.Stamp || p.info.Stamp == 0 || info.Stamp == 0)
}

// Prune forgets the processes that have ended.
func (t *Table) Prune() {
	maps.DeleteFunc(t.programs, func(process Process, p *Program) bool { return !p.is(t.describe(process)) })
	maps.DeleteFunc(t.missedLeft, func(by uint64, was origin) bool { return !t.isMissedByAny(by, was) })
	t.pruneAt = 256 + 2*len(t.programs)
}

// LoseRecords takes each running process to have known every file. What started the client,
// such as a shell or a session's manager, is no editor: its other children are not held to that.
func (t *Table) LoseRecords(running []Process, client Process) {
	launchers := map[*Program]bool{}
	if client != 0 {
		for p := t.find(client, maxAncestors); p != nil; p = p.parent {
			launchers[p] = true
		}
	}
	for _, process := range running {
		if p := t.Program(process); launchers[p] {
			p.gaps.Saves = always
		} else {
			p.gaps.Reads = always
		}
	}
}

// Sent records this device's last save of a file. Its revision does not say what it was built on, and the index may be lost.
func (t *Table) Sent(file uint64, saved Version) {
	t.ownSaves.Add(file, saved)
	t.log(saveEntry(file, saved))
}

// Arriving returns the version of content that sync brings to a file: a colleague's, unless it is what was last sent.
func (t *Table) Arriving(file uint64, content Sum) Version {
	if saved, _ := t.ownSaves.Peek(file); saved.Content == content {
		return saved
	}
	return Version{content, content}
}

// Disown has content count as a colleague's when it comes back to a file, as it does after a stale save.
func (t *Table) Disown(file uint64, content Sum) {
	if saved, _ := t.ownSaves.Peek(file); saved.Content == content {
		t.Sent(file, Version{})
	}
}

// noteShown forgets a save once a program is shown something else. An old index may be
// showing what came before it, and the save is then as new to that program as a colleague's.
func (t *Table) noteShown(target Target) {
	t.endStandingIn(target.File)
	if saved, _ := t.ownSaves.Peek(target.File); saved.Content != 0 && saved.Content != target.Content {
		t.Sent(target.File, Version{})
	}
}

// Entry is one fact of a Table. With a process, it is about a record if Path is set, and else about that process's gaps.
// With none, it is about a way from File to Path if that is set, and else about a save. Gaps.Reads dates a record or a way, and Gaps.Saves the first record at its path, or a way of this device's own.
type Entry struct {
	Process Process
	Stamp   uint64
	Gaps    Gaps
	Record
	Kind Kind
}

// Kind says what an Entry is about, if not what its other fields say. The values are stored.
type Kind uint8

const (
	// ofOrigin has the path or file that a version has left in Path, and its arrival in Gaps.Reads.
	ofOrigin Kind = iota + 1
	// ofCopy has what the last program to copy from a path knew of it, if there is one, and in Gaps.Reads when.
	ofCopy
	// ofRollback has in Gaps.Reads when the state last went back.
	ofRollback
	// ofOpening is a process's Opening: its folder in Path, its directory in File, its job in RevisionOf, and ByChild if that was its job's.
	ofOpening
	// ofMiss has a miss's times in Gaps and RevisionOf, its pause in File, and ByReading if it was repeated. With no process, it ends all of Path's.
	ofMiss
	// ofNote has a fact in Path, and in File whether it holds.
	ofNote
)

func (p *Program) gapsEntry() Entry {
	return Entry{Process: p.process, Stamp: p.info.Stamp, Gaps: p.gaps}
}

func (p *Program) recordEntry(d *dated) Entry {
	return Entry{Process: p.process, Stamp: p.info.Stamp, Gaps: Gaps{Reads: d.since, Saves: d.first}, Record: d.Record}
}

func wayEntry(to uint64, way Way) Entry {
	e := Entry{Gaps: Gaps{Reads: way.Until}, Record: Record{Path: to, File: way.Path}}
	if way.IsOwn {
		e.Gaps.Saves = way.Until
	}
	return e
}

func saveEntry(file uint64, saved Version) Entry {
	return Entry{Record: Record{File: file, Version: saved}}
}

// Load takes in the entries of an earlier run, in order, and leaves out those of processes that have ended.
func (t *Table) Load(entries []Entry) {
	for _, e := range entries {
		if e.Process == 0 {
			t.loadOwn(e)
			continue
		}
		switch p := t.find(e.Process, maxAncestors); {
		case !p.is(ProcessInfo{Stamp: e.Stamp}, p.info.Stamp != gone):
		case e.Kind == ofOpening:
			p.addOpening(Opening{e.Path, e.File, e.Source == ByChild, e.RevisionOf})
		case e.Kind == ofMiss:
			p.loadMiss(e)
		case e.Path != 0:
			since := min(e.Gaps.Reads, t.now()) // The clock may have been set back.
			p.list(&dated{e.Record, since, min(cmp.Or(e.Gaps.Saves, since), since)})
		default:
			p.gaps = e.Gaps
		}
	}
}

// loadOwn takes an entry that is no program's.
func (t *Table) loadOwn(e Entry) {
	switch {
	case e.Kind == ofOrigin:
		t.setLeft(e.Path, origin{e.Theirs, e.Content, e.Gaps.Reads})
	case e.Kind == ofRollback:
		t.wentBack, t.wasBehind = min(e.Gaps.Reads, t.now()), true
	case e.Kind == ofMiss:
		t.misses.Remove(e.Path)
	case e.Kind == ofNote:
		t.loadNote(e)
	case e.Kind == ofCopy:
		t.loadCopy(e)
	case e.Path != 0:
		t.setWay(e.Path, Way{e.File, e.Gaps.Reads, e.Gaps.Saves != 0})
	default:
		t.ownSaves.Add(e.File, e.Version)
	}
}

// Entries returns what Load needs to make an equal table.
func (t *Table) Entries() (entries []Entry) {
	for _, process := range slices.Sorted(maps.Keys(t.programs)) {
		p := t.programs[process]
		if p.gaps != (Gaps{}) {
			entries = append(entries, p.gapsEntry())
		}
		for o := range p.Openings {
			entries = append(entries, p.openingEntry(o))
		}
		paths := slices.Sorted(maps.Keys(p.byPath))
		for _, isLatest := range []bool{false, true} { // The latest record of a file must be loaded last.
			for _, path := range paths {
				if r := p.byPath[path]; (p.byFile[r.File] == r) == isLatest {
					entries = append(entries, p.recordEntry(r))
				}
			}
		}
		for _, r := range p.pathless() {
			entries = append(entries, p.recordEntry(r))
		}
	}
	for _, path := range t.misses.Keys() {
		if entries = append(entries, t.missEntries(path)...); t.isUnlogged(path) {
			t.unlogged[path] = true
		}
	}
	if t.wentBack != 0 {
		entries = append(entries, Entry{Kind: ofRollback, Gaps: Gaps{Reads: t.wentBack}})
	}
	for _, to := range t.ways.Keys() {
		ways, _ := t.ways.Peek(to)
		for _, way := range ways {
			entries = append(entries, wayEntry(to, way))
		}
	}
	for by, was := range t.missedLeft {
		entries = append(entries, originEntry(by, was))
	}
	for _, by := range t.left.Keys() {
		entries = append(entries, originEntry(by, t.leftBy(by)))
	}
	for _, path := range t.readings.Keys() {
		if all, _ := t.readings.Peek(path); all.now.copied.reader != nil {
			entries = append(entries, copyEntry(path, all.now.copied))
		}
	}
	for _, fact := range t.notes.Keys() {
		entries = append(entries, noteEntry(fact, true))
	}
	for _, file := range t.ownSaves.Keys() {
		saved, _ := t.ownSaves.Peek(file)
		entries = append(entries, saveEntry(file, saved))
	}
	return entries
}
