// Package ignorefiles keeps a device's ignore files, and says which of its files stay on it.
//
// It is a part of the core, as package tree describes. Packages ignore and sharing have the rules that it applies.
// Methods need the core locked unless they say otherwise.
package ignorefiles

import (
	"iter"
	"maps"
	"slices"

	"vouch/internal/clock"
	"vouch/internal/device/rules/ignore"
	"vouch/internal/device/rules/sharing"
	"vouch/internal/device/rules/timings"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/index"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Core is what a Book needs of the device.
type Core interface {
	tree.Host
	// AwaitsRevision reports whether a place may be about to get a file, or a revision of one, from the servers.
	AwaitsRevision(*tree.Folder, *wire.Place) bool
	// AwaitedOp returns the position of this device's op after which alone that can be shown, or zero.
	AwaitedOp(*tree.Folder, *wire.Place) uint64
	// IsHeldUp reports whether the op at a position waits for a change that is not queued yet.
	IsHeldUp(f *tree.Folder, position uint64) bool
	// DraftOf returns a file's draft or nil, and how often that has changed.
	DraftOf(tree.Key) (_ *content.Draft, changes uint64)
	// IsCompanion reports a file that a database keeps beside it.
	IsCompanion(tree.Key) bool
	// HasUniqueName reports a file that was made as mkstemp does, and still has that name.
	HasUniqueName(tree.File) bool
	// ComesOfPrivate reports whether a new file's program may have made it from an ignored one.
	ComesOfPrivate(e tree.File, hasNamesake bool) bool

	// Unqueue takes back a new entry's ops. If the last one matches, it stays here.
	Unqueue(k tree.Key, matches func(tree.Op) bool)
	// QueueNow ends the wait of an entry's change.
	QueueNow(tree.Key)
	// Compact frees the turns of dropped ops.
	Compact()
	// LeaveOnlyDeletion drops the other ops of a new entry. That one still goes, since an earlier try may have sent them.
	LeaveOnlyDeletion(tree.Key)
	// Quarantine keeps the save of an op that is about to be dropped.
	Quarantine(o tree.Op, path, reason string)
	// GiveUpTurn keeps a new file from holding up its folder.
	GiveUpTurn(tree.Key)
}

// Tables are a Book's in the index.
type Tables struct{ Rules, Nested, Former, Unshared, Late tree.Table }

// Book is the rules of all of a device's folders.
type Book struct {
	core   Core
	index  *index.Index
	tables Tables
	now    clock.Clock // It never jumps.

	folders map[*tree.Folder]*folder
	// undecided holds the new files that wait for rules to be read, which it names, or to stand.
	undecided map[tree.Key]*rulesFile
	unsifted  map[*tree.Folder]bool
	openings  map[*rulesFile]map[opening]opened // Of such files, by the rules that were unread.
	also      func(path string, isDir bool) bool
}

// AlsoIgnore adds a rule of the device's own to those of every folder.
func (b *Book) AlsoIgnore(matches func(path string, isDir bool) bool) { b.also = matches }

// folder is a folder's own rules, and those of its subdirectories.
type folder struct {
	top    *rulesFile
	nested map[uint64]*rulesFile
}

// New returns a Book with no folders.
func New(core Core, ix *index.Index, tables Tables, stopwatch clock.Clock) *Book {
	return &Book{
		core: core, index: ix, tables: tables, now: stopwatch, folders: map[*tree.Folder]*folder{},
		undecided: map[tree.Key]*rulesFile{}, unsifted: map[*tree.Folder]bool{}, openings: map[*rulesFile]map[opening]opened{},
	}
}

// IsFileAt reports the place of an ignore file.
func IsFileAt(place *wire.Place) bool { return string(place.GetName()) == ignore.FileName }

// in returns a directory's rules, or nil if it has none.
func (b *Book) in(directory tree.Key) *rulesFile {
	if directory.ID == wire.RootDirectory {
		return b.folders[directory.Folder].top
	}
	return b.folders[directory.Folder].nested[directory.ID]
}

func (b *Book) all(f *tree.Folder) []*rulesFile {
	return slices.AppendSeq([]*rulesFile{b.folders[f].top}, maps.Values(b.folders[f].nested))
}

// above yields the rules that reach a place, each with the place's path from its directory.
func (b *Book) above(f *tree.Folder, place *wire.Place) iter.Seq2[*rulesFile, string] {
	return func(yield func(*rulesFile, string) bool) {
		own, path := b.folders[f], b.core.PathWithin(f, place)
		if !yield(own.top, path) || len(own.nested) == 0 {
			return
		}
		for start := len(path) + 1; place != nil && start > 0; {
			start -= len(place.Name) + 1
			if r := own.nested[place.Directory]; r != nil && !yield(r, path[start:]) {
				return
			}
			if directory := b.core.Get(f.Key(place.Directory)); directory.Entry != nil {
				place = directory.Whereabouts()
			}
		}
	}
}

// Recall runs at the start, and for a new folder.
func (b *Book) Recall(f *tree.Folder) {
	own := &folder{top: b.recall(f.Root()), nested: map[uint64]*rulesFile{}}
	for _, id := range tree.LastParts(b.index, b.tables.Nested.In(f)) {
		own.nested[id] = b.recall(f.Key(id))
	}
	b.folders[f] = own
}

// Add has a directory's rules read, if they are not yet. Earlier releases did not list them.
func (b *Book) Add(directory tree.Key) { b.add(directory) }

// add returns a directory's rules, which may be blank so far, or nil if it is gone.
func (b *Book) add(directory tree.Key) *rulesFile {
	if b.in(directory) == nil && b.core.Get(directory).Exists() {
		r := b.recall(directory)
		b.folders[directory.Folder].nested[directory.ID] = r
		b.set(r, r.rules)
	}
	return b.in(directory)
}

// forget runs as a directory goes.
func (b *Book) forget(directory tree.Key) {
	if nested := b.folders[directory.Folder].nested; nested[directory.ID] != nil {
		b.erase(nested[directory.ID])
		delete(nested, directory.ID)
	}
}

func (b *Book) isForgotten(r *rulesFile) bool { return b.in(r.directory) != r }

// Resume finishes what a crash may have cut short.
func (b *Book) Resume(f *tree.Folder) {
	b.siftSoon(f)
	for _, r := range b.all(f) {
		if len(r.rules.Former) > 0 {
			b.change(r, r.rules)
		}
		if !b.hasRead(r) && !b.saved(r).IsComing() {
			b.core.Spawn(func() { b.load(r) })
		}
	}
}

// change has status list what the new rules no longer ignore, and lets them replace the former ones if they stand.
func (b *Book) change(r *rulesFile, rules sharing.Rules) {
	if b.set(r, rules); r.isTop() {
		b.core.Review(func() { b.core.EachBusy(r.directory.Folder, b.revisitIgnored) })
	} else {
		b.ReviewBeneath(r.directory)
	}
	b.core.Spawn(func() {
		if clock.Sleep(b.core.Context(), timings.NewRules) {
			b.core.Locked(func() {
				b.set(r, r.rules.At(b.now()))
				b.Retry()
			})
		}
	})
}

// Changed reloads the rules before the call that changed them returns, so that they apply to the very next file.
func (b *Book) Changed(change tree.Change) {
	e, from := change.After, change.Before.Place
	if b.watchCopies(e, from); from == nil && e.IsPrivate() && e.Saved.GetWasShared() {
		b.KeepBack(e)
	}
	for _, place := range []*wire.Place{from, e.Place} {
		if !IsFileAt(place) {
			continue
		}
		if r := b.add(e.Folder.Key(place.Directory)); r != nil && !e.IsComing() && (!b.hasReadSave(r) || r.problem != nil) {
			run := b.core.Afterwards
			if e.Saved.GetPartial() || r.problem != nil {
				run = b.core.Spawn // Reading it may need the network, which the caller may be serving.
			}
			run(func() { b.load(r) })
		}
	}
	if !e.IsDir() || from == nil || e.Place == nil || from.EqualVT(e.Place) || e.Ignored {
		return
	}
	if own := b.folders[e.Folder]; own.top.rules.Current.NamePaths() || len(own.nested) > 0 || b.Match(e, from) != b.Match(e, e.Place) {
		b.ReviewBeneath(e.Key)
	}
}

// ReviewBeneath has what is ignored in a directory judged again, in the background.
func (b *Book) ReviewBeneath(directory tree.Key) {
	b.core.Review(func() { b.core.EachBeneath(directory, b.revisitIgnored) })
}

func (b *Book) revisitIgnored(e tree.File) {
	if e.Ignored {
		b.core.Revisit(e.Key)
	}
}
