package locks

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/device/rules/deferral"
	"vouch/internal/device/rules/ignore"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/rules/seen"
	"vouch/internal/device/store/index"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// Core is what a Guard asks of the file system.
type Core interface {
	tree.Host
	// ShowLock has the kernel drop a file's attributes, which show another device's lock. The core is locked.
	ShowLock(tree.Key)
	Deferral(*tree.Folder) *deferral.State
	IsOpenForWriting(tree.Key) bool
	// NeedsJournal reports a database that is held for its journal.
	NeedsJournal(tree.File) bool
	IsInTransaction(tree.File) bool
	IsBehind(tree.Key) bool
	// ReadSettings returns the last save of the file at a place, if there is one. The core is not locked.
	ReadSettings(*tree.Folder, *wire.Place) ([]byte, *wire.Content, error)
}

// Tables are a Guard's tables in the index.
type Tables struct{ Locks, Patterns tree.Table }

// Guard holds each folder's locks and patterns, and refuses the changes that they forbid.
// Its methods need the core locked, unless they say otherwise.
type Guard struct {
	core    Core
	index   *index.Index
	tables  Tables
	device  string
	folders map[*tree.Folder]*guarded
	masked  *simplelru.LRU[tree.Key, []seen.Runner] // Who saw each file while its mode showed a lock.
}

type guarded struct {
	Table
	refused map[uint64]bool // The locks, by id, that have kept a program out.
	listing
}

// NewGuard returns the Guard of the named device.
func NewGuard(core Core, x *index.Index, tables Tables, device string) *Guard {
	masked, _ := simplelru.NewLRU[tree.Key, []seen.Runner](maxMasked, nil) // It only fails for a bad size.
	return &Guard{core: core, masked: masked, index: x, tables: tables, device: device, folders: map[*tree.Folder]*guarded{}}
}

// in begins with the locks that the index has.
func (g *Guard) in(f *tree.Folder) *guarded {
	state := g.folders[f]
	if state == nil {
		state = &guarded{refused: map[uint64]bool{}}
		g.folders[f] = state
		for _, value := range g.index.From(g.tables.Locks.In(f), g.tables.Locks.In(f)) {
			lock := new(wire.Lock)
			_ = lock.UnmarshalVT(value) // It passed the index's checksum.
			state.Recall(lock)
		}
	}
	return state
}

// Table returns a folder's locks, which only Revise may change.
func (g *Guard) Table(f *tree.Folder) *Table { return &g.in(f).Table }

// Revise gives revise a folder's table, stores its changes, and makes them show.
func (g *Guard) Revise(f *tree.Folder, revise func(*Table) []Change) {
	row := func(place *wire.Place) []byte { return append(g.tables.Locks.In(f, place.Directory), place.Name...) }
	for _, change := range revise(g.Table(f)) {
		if change.After == nil {
			g.index.Delete(row(change.Before.Place))
		} else {
			value, _ := change.After.MarshalVT()
			g.index.Put(row(change.After.Place), value)
		}
		delete(g.in(f).refused, change.Before.GetId())
		for _, lock := range []*wire.Lock{change.Before, change.After} {
			if g.isForeign(lock) {
				for _, e := range g.FilesOf(f, lock.File, lock.Place) {
					g.core.ShowLock(e.Key)
				}
			}
		}
	}
}

// FilesOf returns the entry with an id, and those that have a name or have just left it.
func (g *Guard) FilesOf(f *tree.Folder, id uint64, place *wire.Place) (files []tree.File) {
	if id != 0 {
		files = append(files, g.core.Get(f.Key(id)))
	}
	if place != nil {
		files = append(files, g.core.At(f, place), g.core.Leaver(f, place))
	}
	return slices.DeleteFunc(files, func(e tree.File) bool { return e.Entry == nil })
}

func (g *Guard) isForeign(lock *wire.Lock) bool { return lock != nil && lock.Device != g.device }

// Against returns another device's lock on a file, or nil.
func (g *Guard) Against(e tree.File) *wire.Lock {
	if lock := g.Table(e.Folder).Of(e.ID, e.Place); g.isForeign(lock) {
		return lock
	}
	return nil
}

// IsLockedHere reports whether a person has taken a file's lock on this device.
func (g *Guard) IsLockedHere(e tree.File) bool {
	lock := g.Table(e.Folder).Of(e.ID, e.Place)
	return lock != nil && !g.isForeign(lock) && !lock.Automatic
}

// Refuse returns the error for a change that another device's lock forbids, or nil if lock is not one.
func (g *Guard) Refuse(f *tree.Folder, lock *wire.Lock) error {
	if !g.isForeign(lock) {
		return nil
	}
	g.in(f).refused[lock.Id] = true
	return fmt.Errorf("%w: %w", &TakenError{Lock: lock}, syscall.EACCES)
}

// CheckDeparture runs before an entry loses its name.
func (g *Guard) CheckDeparture(e tree.File) error {
	if err := g.Refuse(e.Folder, g.Against(e)); err != nil || e.Kind != wire.Kind_DIRECTORY {
		return err
	}
	for lock := range g.Table(e.Folder).In(func(directory uint64) bool { return g.core.Within(e.Folder.Key(directory), e.Key) }) {
		if err := g.Refuse(e.Folder, lock); err != nil {
			return err
		}
	}
	return nil
}

// Subject finds what a path names, which may be a name without a file.
func (g *Guard) Subject(path string) (File, error) {
	e, err := g.core.Find(path)
	if cut := strings.LastIndexByte(path, '/'); errors.Is(err, syscall.ENOENT) && cut > 0 {
		if directory, err := g.core.Find(path[:cut]); err == nil {
			return File{Folder: directory.Folder.Id, ByName: true, Place: &wire.Place{Directory: directory.ID, Name: []byte(path[cut+1:])}}, nil
		}
	}
	switch {
	case errors.Is(err, syscall.EISDIR), err == nil && e.IsRoot():
		return File{}, errors.New("a whole folder cannot be locked: name something in it")
	case err != nil:
		return File{}, err
	}
	return File{Folder: e.Folder.Id, ID: e.ID, Place: e.Place, ByName: e.Kind == wire.Kind_DIRECTORY}, nil
}

// Directories returns those in which a folder has locks.
func (g *Guard) Directories(f *tree.Folder) (directories []uint64) {
	for lock := range g.Table(f).All() {
		directories = append(directories, lock.Place.GetDirectory())
	}
	return directories
}

// List returns every folder's locks as this device last heard of them, and what a person should know about those. The core is not locked.
func (g *Guard) List() (list []report.Lock, problems []report.Problem) {
	for _, f := range tree.AllFolders(g.core) {
		g.ReadPatterns(f)
		var all []*wire.Lock
		g.core.Locked(func() {
			if problem := g.in(f).problem; problem != nil {
				problems = append(problems, report.Problem{Path: f.Name + "/" + ignore.LocksFileName, Message: problem.Error() + ". The previous list, if there was one, applies until it is mended"})
			}
			if f.Member {
				all = slices.Collect(g.Table(f).All())
			}
		})
		tree.InChunks(g.core, all, func(lock *wire.Lock) {
			s := g.Standing(File{Folder: f.Id, ID: lock.File, Place: lock.Place})
			if !tree.ReachesRoot(g.core, f, lock.Place) && g.core.Get(f.Key(lock.File)).GetPlace() == nil { // Its directories have not been asked for.
				s.Path = f.Name + "/.../" + string(lock.Place.GetName())
			}
			list = append(list, report.Lock{Path: s.Path, Device: lock.Device, User: lock.User, Since: time.Unix(0, lock.TimeNs).UTC(), Automatic: lock.Automatic})
			switch taken := (&TakenError{Lock: lock}).Error(); {
			case !g.isForeign(lock):
			case !s.idle():
				problems = append(problems, report.Problem{Kind: report.Locked, Path: s.Path, Message: taken + ". Changes made here will become a conflict copy"})
			case g.in(f).refused[lock.Id]:
				problems = append(problems, report.Problem{Kind: report.Locked, Path: s.Path, Message: taken + ", so a program here was refused a change to it"})
			}
		})
	}
	slices.SortFunc(list, func(a, b report.Lock) int { return strings.Compare(a.Path, b.Path) })
	return list, problems
}
