package hosted

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"vouch/internal/device/files/hosted/steps"
	"vouch/internal/device/vfs"
)

// A save by rename first frees the document's name. That step is only shown to the machine, and reaches the core with
// the one that fills the name again. So whatever cuts the save off, the document has never left.

type place struct {
	directory vfs.Node
	name      string
}

// step is a rename within a directory, or with no new name a deletion, that the core has yet to hear of.
type step struct {
	place
	to     string
	server vfs.Process
	node   vfs.Node
	timer  *time.Timer
}

func (s *step) touches(at place) bool {
	return at.directory == s.directory && (at.name == s.name || at.name == s.to || at.name == "")
}

// maxSteps is more saves than one machine is in the midst of.
const maxSteps = 64

type renames struct {
	changing sync.Mutex              // Keeps changes of names apart.
	pending  atomic.Pointer[[]*step] // Replaced as a whole, so that a lookup never waits.
	fresh    *simplelru.LRU[place, time.Time]
}

func newRenames() renames {
	fresh, _ := simplelru.NewLRU[place, time.Time](maxSteps, nil) // It only fails for a bad size.
	return renames{fresh: fresh}
}

func (r *renames) steps() []*step { return *cmp.Or(r.pending.Load(), new([]*step)) }

// shown returns the name under which the machine sees the file that the core has at a place, or nothing.
func (r *renames) shown(at place) string {
	for _, s := range r.steps() {
		if s.place == at {
			return s.to
		}
	}
	return at.name
}

// stored is the reverse.
func (r *renames) stored(at place) string {
	for _, s := range r.steps() {
		if s.place == at {
			return ""
		} else if s.touches(at) {
			return s.name
		}
	}
	return at.name
}

func (f *FileSystem) noteNew(at place) {
	if steps.MayReplace(at.name) {
		f.changing.Lock()
		defer f.changing.Unlock()
		f.fresh.Add(at, time.Now())
	}
}

// isReady reports a directory with a new file that may be about to replace another.
func (f *FileSystem) isReady(directory vfs.Node) bool {
	return slices.ContainsFunc(f.fresh.Keys(), func(at place) bool {
		made, _ := f.fresh.Peek(at)
		return at.directory == directory && time.Since(made) < steps.Fresh
	})
}

// putOff reports whether a step now waits. One that the core might refuse does not.
func (f *FileSystem) putOff(s *step, isStep func(isReady bool) bool) bool {
	f.changing.Lock()
	defer f.changing.Unlock()
	pending := f.steps()
	if !f.Serves(s.server) || !isStep(f.isReady(s.directory)) || len(pending) == maxSteps || slices.ContainsFunc(pending, func(other *step) bool {
		return other.touches(s.place) || other.to == "" || s.to != "" && other.touches(place{s.directory, s.to})
	}) {
		return false
	}
	attr, exists := f.NodeAt(s.directory, s.name)
	if _, isTaken := f.NodeAt(s.directory, s.to); !exists || isTaken || !attr.Mode.IsRegular() || attr.Mode&0o200 == 0 {
		return false
	}
	if subject, err := f.subjectOf(attr.Node); err != nil || f.Standing(subject).ReadOnly {
		return false
	}
	s.node = attr.Node
	s.timer = time.AfterFunc(steps.Patience, func() {
		f.changing.Lock()
		defer f.changing.Unlock()
		_ = f.end(f.take, func(other *step) bool { return other == s }) // If the core refuses, the file is back.
	})
	f.pending.Store(new(append(slices.Clone(pending), s)))
	return true
}

func (f *FileSystem) take(s *step) error {
	if s.to == "" {
		return f.Core.Unlink(machine, s.directory, s.name)
	}
	return f.Core.Rename(machine, s.directory, s.name, s.directory, s.to, vfs.NoReplace)
}

// end needs changing. The kernel has made each step already, so it hears of those that fail.
func (f *FileSystem) end(take func(*step) error, ends func(*step) bool) (err error) {
	for _, s := range f.steps() {
		if !ends(s) {
			continue
		}
		s.timer.Stop()
		failure := take(s)
		f.pending.Store(new(slices.DeleteFunc(slices.Clone(f.steps()), func(other *step) bool { return other == s })))
		if err = cmp.Or(err, failure); failure != nil {
			f.cfg.Kernel.InvalidateName(s.directory, cmp.Or(s.to, s.name))
			f.cfg.Kernel.InvalidateNode(s.directory)
		}
	}
	return err
}

func (f *FileSystem) undoStepsOf(server vfs.Process) {
	f.changing.Lock()
	defer f.changing.Unlock()
	f.fresh.Purge()
	_ = f.end(func(*step) error { return syscall.ENOTCONN }, func(s *step) bool { return s.server == server })
}

// change first takes the steps at its places, and any deletion, which must keep its turn. A place with no name is a whole directory.
func (f *FileSystem) change(do func() error, places ...place) error {
	f.changing.Lock()
	for _, at := range places {
		f.fresh.Remove(at)
	}
	err := f.end(f.take, func(s *step) bool { return slices.ContainsFunc(places, s.touches) })
	_ = f.end(f.take, func(s *step) bool { return s.to == "" }) // Its failure is not this change's.
	if f.changing.Unlock(); err != nil {
		return err
	}
	return do()
}

// LookupFor implements vfs.Names, as the next ones do.
func (f *FileSystem) LookupFor(p vfs.Process, directory vfs.Node, name string, again bool) (vfs.Attr, bool, error) {
	stored := f.stored(place{directory, name})
	if stored == "" || f.hiddenIn(directory)(name) {
		return vfs.Attr{}, true, syscall.ENOENT
	}
	attr, isWatched, err := f.Core.LookupFor(f.program(p), directory, stored, again)
	if errors.Is(err, syscall.ENAMETOOLONG) && strings.HasPrefix(name, forkPrefix) {
		err = syscall.ENOENT // Samba deletes no file until it knows that its resource fork is gone.
	}
	return attr, isWatched || stored != name, err
}

// NoteLookup is the machine's, if p serves that.
func (f *FileSystem) NoteLookup(p vfs.Process, directory vfs.Node, name string) bool {
	return f.Core.NoteLookup(f.program(p), directory, name)
}

// Rename may be a step.
func (f *FileSystem) Rename(p vfs.Process, from vfs.Node, fromName string, to vfs.Node, toName string, mode vfs.RenameMode) error {
	source := place{from, fromName}
	if from != to {
		f.beforeMove()
	}
	if from == to && f.putOff(&step{place: source, to: toName, server: p}, func(isReady bool) bool { return steps.PutsAside(fromName, toName, isReady) }) {
		return nil
	}
	return f.change(func() error { return f.Core.Rename(f.program(p), from, fromName, to, toName, mode) }, source, place{to, toName})
}

// Unlink may be one too.
func (f *FileSystem) Unlink(p vfs.Process, directory vfs.Node, name string) error {
	at := place{directory, name}
	if f.putOff(&step{place: at, server: p}, func(isReady bool) bool { return isReady && steps.MayBeDocument(name) }) {
		return nil
	}
	return f.change(func() error { return f.Core.Unlink(f.program(p), directory, name) }, at)
}

// Rmdir follows the steps in that directory.
func (f *FileSystem) Rmdir(p vfs.Process, directory vfs.Node, name string) error {
	attr, _ := f.NodeAt(directory, name)
	return f.change(func() error { return f.Core.Rmdir(f.program(p), directory, name) }, place{directory: attr.Node}, place{directory, name})
}

// Mkdir may fill a name that a step has freed.
func (f *FileSystem) Mkdir(directory vfs.Node, name string, mode fs.FileMode) (attr vfs.Attr, err error) {
	err = f.change(func() (err error) {
		attr, err = f.Core.Mkdir(directory, name, mode)
		return err
	}, place{directory, name})
	return attr, err
}

// Link may too.
func (f *FileSystem) Link(p vfs.Process, node, directory vfs.Node, name string) (attr vfs.Attr, err error) {
	err = f.change(func() (err error) {
		attr, err = f.Core.Link(f.program(p), node, directory, name)
		return err
	}, place{directory, name})
	return attr, err
}

// SetXattr drops the archive bit that Samba gives a file which it has renamed, since the document has not moved.
func (f *FileSystem) SetXattr(node vfs.Node, name string, value []byte, mode vfs.XattrMode) error {
	if name == "user.DOSATTRIB" && slices.ContainsFunc(f.steps(), func(s *step) bool { return s.node == node }) {
		return nil
	}
	return f.Core.SetXattr(node, name, value, mode)
}
