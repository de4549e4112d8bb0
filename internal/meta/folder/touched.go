package folder

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"vouch/internal/meta/folder/undo"
	"vouch/internal/meta/kv"
	"vouch/internal/wire"
)

// touched is a first look at the log for a rewind. It keeps a few numbers for each file that the rewind may change, and no revision.
type touched struct {
	view
	scope      undo.Scope
	after, end uint64 // It has looked at the positions past the one, through the other.
	// Where clocks have gone back, a revision that is dated by the scope's time can follow that time in the log.
	// It is believed if it agrees with what went before the time, and otherwise those between are.
	floorNs  int64
	believed uint64 // The position of the last such.
	seen     bool
	files    []span

	name  []byte          // The last part of the rewind's path, if it has one.
	below map[uint64]bool // Directories that are known to have been in one of that name, or not.
}

// span is where a file is in the log.
type span struct {
	file, first, last uint64
	rewound, purged   bool
}

func (v view) touchedIn(scope undo.Scope, top []byte, effort Effort) *touched {
	state := v.state()
	t := &touched{
		view: v, scope: scope, after: v.lastBy(scope.AfterNs), end: state.Head.Seq,
		name: top[bytes.LastIndexByte(top, '/')+1:], below: map[uint64]bool{wire.RootDirectory: false},
	}
	if t.after > state.Expired.Seq {
		t.floorNs = v.revisionAt(t.after).TimeNs
	}
	indexes := map[uint64]int32{}
	note := func(entry *wire.LogEntry) bool {
		r := entry.Revision
		if t.isBelieved(r) {
			t.believed = r.Seq
		} else if scope.Concerns(r) {
			t.seen = true
		}
		i, known := indexes[r.File]
		if !known && t.matters(entry) {
			i, known, t.files = int32(len(t.files)), true, append(t.files, span{file: r.File, first: r.Seq})
			indexes[r.File] = i
			effort.allow(len(t.files), 0)
		}
		if known {
			f := &t.files[i]
			f.last, f.rewound, f.purged = r.Seq, f.rewound || r.Origin != nil, r.Purge != nil
		}
		effort.tell(r.Seq-t.after, shares*(t.end-t.after))
		return true
	}
	scan := func(visit func(*wire.LogEntry) bool) {
		kv.Scan(v, v.logKey(t.after+1), v.table(logTag).End(), func(key, value []byte) bool { return visit(kv.Borrow[wire.LogEntry](key, value)) })
	}
	// Only the whole log tells which revisions to believe, if the clocks have gone back since that time.
	if len(top) > 0 && state.PeakNs <= scope.AfterNs && listedFrom(state) <= t.after+1 {
		if positions, isWhole := v.everBelow(top, t.after, min((t.end-t.after)/entriesPerStep, effort.Revisions)); isWhole {
			for _, seq := range positions {
				note(v.entry(seq))
			}
			scan(func(entry *wire.LogEntry) bool {
				effort.allow(0, entry.Revision.Seq-t.after)
				t.seen = t.seen || scope.Concerns(entry.Revision)
				return !t.seen
			})
			return t
		}
	}
	effort.allow(0, t.end-t.after)
	scan(note)
	return t
}

// everBelow returns, in order, the positions after one of every file that has been at or below a path since, or on the way to it.
// It joins names from different times, as a rewind of one device does. It gives up after so many steps.
func (v view) everBelow(path []byte, after, steps uint64) (positions []uint64, isWhole bool) {
	var directories []uint64
	met := map[uint64]bool{}
	visit := func(isThere bool) func(uint64) bool {
		return func(id uint64) bool {
			file, node := v.node(id)
			if steps = max(steps, 1) - 1; node == nil || !isThere && node.Seq <= after {
				return steps > 0
			}
			if node.IsDirectory && !met[file] {
				directories = append(directories, file)
			}
			if node.Seq > after && !met[file] {
				positions = append(positions, node.Seq)
				kv.Scan(v, v.chainKey(file).Number(after+1), v.chainKey(file).End(), func(key, _ []byte) bool {
					positions, steps = append(positions, kv.LastNumber(key)), max(steps, 1)-1
					return steps > 0
				})
			}
			if node.IsDirectory || node.Seq > after {
				met[file] = true
			}
			return steps > 0
		}
	}
	directories = []uint64{wire.RootDirectory}
	for name := range bytes.SplitSeq(path, []byte("/")) {
		above := directories
		directories = nil
		clear(met) // A directory may have been at several depths.
		for _, directory := range above {
			for _, file := range v.everNamed(&wire.Place{Directory: directory, Name: name}) {
				visit(true)(file)
			}
		}
	}
	for ; len(directories) > 0 && steps > 0; directories = directories[1:] {
		in := directories[0]
		_ = v.filesAt(v.namesKey(in), visit(true)) && v.filesAt(v.table(graveTag).Number(in), visit(false)) && v.filesAt(v.table(departureTag).Number(in), visit(false))
	}
	slices.Sort(positions)
	return slices.Compact(positions), steps > 0
}

// shares divides the work of planning, for its progress: one is the first look, two the files' chains, and one their order.
const shares = 4

func (t *touched) isBelieved(r *wire.Revision) bool {
	return r.TimeNs >= t.floorNs && r.TimeNs <= t.scope.AfterNs
}

// matters reports a revision whose file may be undone, and be at or below the path now or then. Every directory may, since those decide.
func (t *touched) matters(entry *wire.LogEntry) bool {
	r := entry.Revision
	if len(t.name) == 0 || isDirectory(r) {
		return t.scope.Concerns(r)
	}
	// A write moves no living file.
	return t.mayBeBelow(r.Place) || !r.WroteContent() && entry.Replaces != 0 && t.mayBeBelow(t.replacedBy(entry).Place)
}

func (t *touched) mayBeBelow(p *wire.Place) bool {
	below, known := t.below[p.Directory]
	if known || bytes.Equal(p.Name, t.name) {
		return below || bytes.Equal(p.Name, t.name)
	}
	// Places from different times can make a cycle.
	for met, next := map[uint64]bool{}, []uint64{p.Directory}; len(next) > 0 && !below; next = next[1:] {
		at := next[0]
		if below, known = t.below[at]; known || met[at] {
			continue
		}
		met[at] = true
		_, node := t.node(at)
		for seq := node.Seq; seq != 0; {
			entry := t.entry(seq)
			below, next = below || bytes.Equal(entry.Revision.Place.Name, t.name), append(next, entry.Revision.Place.Directory)
			if seq <= t.after {
				break
			}
			seq = entry.Replaces
		}
	}
	t.below[p.Directory] = below
	return below
}

// undoAll returns a change for each file, or nil for one that needs none.
func (t *touched) undoAll(effort Effort) ([]*change, error) {
	const batch = 256
	changes, total := make([]*change, len(t.files)), uint64(len(t.files))
	var workers errgroup.Group
	var taken atomic.Uint64
	for range max(1, min(effort.Workers, len(t.files)/batch)) {
		workers.Go(func() (err error) {
			defer kv.Catch(&err)
			for from := taken.Add(batch) - batch; from < total; from = taken.Add(batch) - batch {
				for i := from; i < min(from+batch, total); i++ {
					changes[i] = t.undo(t.files[i])
				}
				effort.tell(total+2*from, shares*total)
			}
			return nil
		})
	}
	return changes, workers.Wait()
}

func (t *touched) undo(f span) *change {
	if f.purged {
		return nil
	}
	each, origins := t.chain(f), undo.Origins(nil)
	if f.rewound || len(t.name) > 0 { // With a path, a span may begin after its chain.
		origins = undo.Origins{}
		each(func(entry *wire.LogEntry) { origins.Note(entry.Revision) })
	}
	var chain *undo.Chain
	misdated, bulk := false, 0
	take := func(r *wire.Revision) *wire.Revision {
		bulk = max(bulk, r.SizeVT())
		return outline(r)
	}
	each(func(entry *wire.LogEntry) {
		r := entry.Revision
		concerns := t.scope.Concerns(r) && !t.isBelieved(r)
		misdated = misdated || concerns && (r.TimeNs < t.floorNs || r.Seq < t.believed)
		if chain == nil && concerns && r.Seq > t.believed {
			chain = undo.After(take(t.replacedBy(entry)), t.scope, origins)
		}
		if chain != nil {
			chain.Add(take(r))
		}
	})
	var c *change
	switch {
	case chain != nil:
		c = changeTo(chain.Last(), chain.Result(), bulk)
	case misdated:
		c = unchanged(t.revisionAt(f.last))
	default:
		return nil
	}
	if misdated {
		c.leave(cmp.Or(c.left(), "the servers' clocks have gone back, so it may have been changed before that time or after"))
	}
	if c.has(isDeleted) && !c.has(isWanted|aDirectory) && c.left() == "" {
		return nil
	}
	return c
}

// chain returns a way to visit a file's entries, oldest first. Most files have one or two, and need no scan.
func (t *touched) chain(f span) func(visit func(*wire.LogEntry)) {
	first, from := t.entry(f.first), f.first
	last := first
	if f.last != f.first {
		last = t.entry(f.last)
	}
	if len(t.name) > 0 && first.Replaces > t.after { // Those did not seem to matter.
		from = t.after + 1
	}
	return func(visit func(*wire.LogEntry)) {
		if last.Replaces == from && from == f.first {
			visit(first)
		} else if last.Replaces >= from {
			kv.Scan(t, t.chainKey(f.file).Number(from), t.chainKey(f.file).End(), func(key, _ []byte) bool {
				visit(t.entry(kv.LastNumber(key)))
				return true
			})
		}
		visit(last)
	}
}

// outline puts hashes in place of a revision's blocks and extended attributes, since a chain holds many revisions and only compares those.
func outline(r *wire.Revision) *wire.Revision {
	if xattrs := r.GetAttributes().GetXattrs(); len(xattrs) > 0 {
		encoded, _ := (&wire.Attributes{Xattrs: xattrs}).MarshalVT()
		hash := wire.Sum(encoded)
		r.Attributes.Xattrs = []*wire.Xattr{{Value: hash[:]}}
	}
	if len(r.GetContent().GetHashes()) > wire.HashSize {
		hash := wire.Sum(r.Content.Hashes)
		r.Content.Hashes = hash[:]
	}
	return r
}
