// Package listing lets a device use a large folder without knowing all its names.
//
// Such a folder is sparse. The device follows its log like any other, and each of its directories is in one of three states:
//
//	closed  The log's news of files in it is dropped, unless they are known. No name is known to be absent.
//	open    That news is taken, and its files of settings are known. A name that is not here has to be asked for.
//	listed  Every name is known. So it is with all directories of a folder that is not sparse.
//
// What keeps answers right:
//
//  1. Names are asked for as of the device's own position in the log, so none is older or newer than those that show.
//  2. What the log has said of a file since the question was asked overrides the answer.
//  3. A known file is followed wherever it goes, and the directories above it are known and open before it gets there.
//  4. A name is absent only on the servers' word. Without that, a lookup fails.
//  5. A snapshot is narrow: it has what the device knows or has worked on, and what 3 needs for that.
//
// Methods need the core locked, unless they say otherwise. journal/names-on-demand.md has the reasons.
package listing

import (
	"context"
	"encoding/binary"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
	"golang.org/x/sync/singleflight"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/store/index"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A folder of more files than these:
const (
	// SparseFiles is joined sparse, since its whole list would take over a second.
	SparseFiles = 20_000
	// CheapFiles stays so on a device that would not keep it whole.
	CheapFiles = 200_000
	// WholeFiles stays so on any device. The index takes 0.3 GiB for each million.
	WholeFiles = 2_000_000
)

// absentNames is how many are remembered, of directories that are only open.
const absentNames = 4096

// Core is what a Lister asks of the file system.
type Core interface {
	tree.Host
	Connected() bool
	// Unlocked ends the transaction, runs work, and begins another.
	Unlocked(work func())
	// CanShow is false while the disk cannot record what a folder shows.
	CanShow(*tree.Folder) bool
	SaveFolder(*tree.Folder)
	// Take puts a revision in the remote tree. It is shown as the transaction ends, or at Show.
	Take(*tree.Folder, *wire.Revision)
	Show()
	// Names counts those that a folder shows.
	Names(*tree.Folder) uint64
	// NoteProgress hears, with the core unlocked, that a snapshot is getting on.
	NoteProgress()
}

// Space is the part of a space.Keeper that says which files are to be here.
type Space interface {
	KeepOf(tree.File) entry.Keep
	WouldKeep(f *tree.Folder, bytes uint64) bool
	Pinned(*tree.Folder) []uint64
	AwaitedPaths(*tree.Folder) []string
	RecordedPins(*tree.Folder) ([]uint64, error)
}

// Config is what a Lister needs.
type Config struct {
	Core  Core
	Space Space
	Index *index.Index
	// Table has a row for each directory that is not listed, and at directory zero, one for each sparse folder.
	Table tree.Table
	// Device is this one's name. Its own revisions are never dropped, since it may have to send them again.
	Device string
	// Remote may be nil. No folder is then joined sparse.
	Remote Remote
}

// Remote reads names as of a position.
type Remote interface {
	Past(context.Context, *wire.PastRequest) (*wire.PastReply, error)
}

// Lister knows which names are known, and gets the others.
type Lister struct {
	Config
	started time.Time
	folders map[*tree.Folder]*sparse // Nil for one that is not.
	quiet   map[tree.Key]bool        // The files that this transaction takes from an answer.
	once    singleflight.Group
	background
}

// New returns a Lister that carries on from the index.
func New(cfg Config) *Lister {
	return &Lister{Config: cfg, started: time.Now(), folders: map[*tree.Folder]*sparse{}, background: background{wake: outbox.NewSignal(), held: map[*string]bool{}}}
}

// sparse is one such folder.
type sparse struct {
	files, bytes, joinedAt uint64 // Its size and its position when it was joined. These are its row.

	snapshots int    // Each ends the questions that were under way.
	behind    uint64 // Revisions that have come since the device last had the whole log.
	questions map[*question]bool
	absent    *simplelru.LRU[name, struct{}]
}

type name struct {
	directory uint64
	name      string
}

func (l *Lister) sparse(f *tree.Folder) *sparse {
	s, seen := l.folders[f]
	if !seen {
		if row := l.Index.Get(l.Table.In(f, 0)); row != nil {
			s = &sparse{files: binary.BigEndian.Uint64(row), bytes: binary.BigEndian.Uint64(row[8:]), joinedAt: tree.LastPart(row), questions: map[*question]bool{}}
			s.absent, _ = simplelru.NewLRU[name, struct{}](absentNames, nil) // Fails only on a size below one.
		}
		l.folders[f] = s
	}
	return s
}

// IsSparse reports a folder of which some directory may not be listed.
func (l *Lister) IsSparse(f *tree.Folder) bool { return l.sparse(f) != nil }

// SparseFolders names those that the device is a member of. The core is unlocked.
func (l *Lister) SparseFolders() (names []string) {
	l.Core.Locked(func() {
		for _, f := range l.Core.Folders() {
			if f.Member && l.IsSparse(f) {
				names = append(names, f.Name)
			}
		}
	})
	return names
}

// IsOnDemand reports a sparse folder that is to stay so.
func (l *Lister) IsOnDemand(f *tree.Folder) bool { return l.IsSparse(f) && !l.wantsAll(f) }

// state is stored.
type state byte

const (
	listed state = iota
	closed
	open
)

// stateOf calls a directory closed if it is not known.
func (l *Lister) stateOf(directory tree.Key) state {
	if !l.IsSparse(directory.Folder) {
		return listed
	} else if row := l.Index.Get(l.Table.In(directory.Folder, directory.ID)); row != nil {
		return state(row[0])
	} else if !l.isKnown(directory) {
		return closed
	}
	return listed
}

func (l *Lister) setState(directory tree.Key, to state) {
	var row []byte
	if to != listed {
		row = []byte{byte(to)}
	}
	if tree.SetRow(l.Index, l.Table.In(directory.Folder, directory.ID), row); to == closed {
		l.consider(directory)
	}
}

func (l *Lister) isKnown(k tree.Key) bool { return l.Core.Get(k).Entry != nil }

// IsListed reports a directory whose every name is known.
func (l *Lister) IsListed(directory tree.Key) bool { return l.stateOf(directory) == listed }

// IsAbsent reports whether a place that no entry has is known to have no file.
func (l *Lister) IsAbsent(f *tree.Folder, place *wire.Place) bool {
	directory := f.Key(place.Directory)
	return l.IsListed(directory) || !l.isKnown(directory) || wire.CheckName(place.Name) != nil ||
		l.sparse(f).absent.Contains(name{place.Directory, string(place.Name)}) || l.Core.Leaver(f, place).Entry != nil
}

// IsQuiet reports a file that is being taken from an answer. It has been there all along, so nobody is told of it.
func (l *Lister) IsQuiet(k tree.Key) bool { return l.quiet[k] }

// IsBystander reports such a file whose bytes are left on demand, since it only shares a directory with one that was asked for.
func (l *Lister) IsBystander(e tree.File) bool {
	return l.quiet[e.Key] && l.IsOnDemand(e.Folder) && l.Space.KeepOf(e) != entry.Keep_PINNED
}

// IsFirstSight reports a file whose name may have had an earlier revision that this device never heard of.
func (l *Lister) IsFirstSight(e tree.File) bool {
	return e.Folder.Unlisted || l.quiet[e.Key] || e.Place == nil && !l.IsListed(e.Folder.Key(e.Remote.Place.Directory))
}

// ArrivedNs returns when a revision that is shown now would have arrived, had its directory been listed.
// A program that began before that has not seen it.
func (l *Lister) ArrivedNs(e tree.File, nowNs int64) int64 {
	switch {
	case !l.quiet[e.Key]:
		return nowNs
	case e.Remote.Seq <= l.sparse(e.Folder).joinedAt:
		return min(e.Folder.AddedNs, nowNs)
	}
	return min(max(e.Remote.TimeNs, e.Folder.AddedNs), nowNs)
}

// Changed hears of each.
func (l *Lister) Changed(change tree.Change) {
	e, was := change.After, change.Before.Place
	if !l.IsSparse(e.Folder) {
		return
	}
	isMoved := was != nil && e.Place != nil && was.Directory != e.Place.Directory
	if isMoved && l.stateOf(e.Folder.Key(e.Place.Directory)) == closed { // Its own directory has merged with that, so it may merge with a file there.
		l.enqueue(errand{e.Folder.Key(e.Place.Directory), true})
	}
	switch {
	case e.IsDir() && !e.Exists() && e.Agreed == nil && !e.Alive():
		l.setState(e.Key, listed)
	case was != nil && e.Place != nil && !was.EqualVT(e.Place) && !l.wantsAll(e.Folder) && (e.IsDir() || e.Keep == entry.Keep_PINNED):
		l.Rescan()
	}
}
