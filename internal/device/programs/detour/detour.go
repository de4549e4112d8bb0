// Package detour lets a directory move though a database is open in it. The database's program finds the
// journal by the path that it opened, so for that program alone the old path leads on to the same directory.
//
// It sees values only: no disk, clock or lock.
package detour

import (
	"slices"

	"vouch/internal/device/vfs"
)

// Step is one directory on a path.
type Step struct {
	From vfs.Node
	Name string
	To   vfs.Node
}

// Holder is a program, and a database that it has open.
type Holder struct {
	Process  vfs.Process
	Database vfs.Node
}

// Set is one folder's old paths. The zero value is empty.
type Set struct{ ways []way }

type way struct {
	Holder
	Step
}

// Add keeps a step for a holder. It reports whether the caller must now keep the step's directory known.
func (s *Set) Add(h Holder, step Step) (isNeeded bool) {
	isNeeded = !s.LeadsTo(step.To)
	if w := (way{h, step}); !slices.Contains(s.ways, w) {
		s.ways = append(s.ways, w)
	}
	return isNeeded
}

// End forgets the programs that have closed a database, and returns the directories that are no longer needed.
func (s *Set) End(database vfs.Node, isOpenTo func(vfs.Process) bool) (freed []vfs.Node) {
	s.ways = slices.DeleteFunc(s.ways, func(w way) bool {
		ends := w.Database == database && !isOpenTo(w.Process)
		if ends && !slices.Contains(freed, w.To) {
			freed = append(freed, w.To)
		}
		return ends
	})
	return slices.DeleteFunc(freed, s.LeadsTo)
}

// Follow returns the directory that a program means by a name, or zero if it means what any other would.
func (s *Set) Follow(p vfs.Process, from vfs.Node, name string) vfs.Node {
	for _, w := range s.ways {
		if w.Process == p && w.From == from && w.Name == name {
			return w.To
		}
	}
	return 0
}

// LeadsTo reports whether any step ends in a directory.
func (s *Set) LeadsTo(directory vfs.Node) bool {
	return slices.ContainsFunc(s.ways, func(w way) bool { return w.To == directory })
}

// Covers reports whether the kernel may not remember that a name leads to a node: it leads
// elsewhere for some program, or is that of a file which one may change by another path.
func (s *Set) Covers(found Step, isFile bool) bool {
	return slices.ContainsFunc(s.ways, func(w way) bool {
		return w.From == found.From && w.Name == found.Name && w.To != found.To || isFile && w.To == found.From
	})
}

// IsEmpty reports that every program means the same by every name.
func (s *Set) IsEmpty() bool { return len(s.ways) == 0 }
