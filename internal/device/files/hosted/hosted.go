// Package hosted stands between the mount and the core of a device that serves one Mac or PC through Samba.
//
// It makes all of that machine's connections one program, passes on what Samba's module says of each open file, and
// keeps the middle of a save by rename from the core. The module is in samba/, at the top of the source tree.
package hosted

import (
	"context"
	"math"
	"slices"
	"strings"
	"sync"
	"syscall"

	"vouch/internal/device/files/hosted/spelling"
	"vouch/internal/device/files/hosted/steps"
	"vouch/internal/device/rules/finished"
	"vouch/internal/device/rules/plan"
	"vouch/internal/device/sync/locks"
	"vouch/internal/device/vfs"
	"vouch/internal/wire"
)

// What the module says by ioctl, and asks as extended attributes.
const (
	OrderClose = 0x7601 // The client has asked for the close that follows.
	OrderLock  = 0x7602 // It has opened the file for writing, and denies that to others.
	askLocked  = "vouch.locked"
	askName    = "vouch.name/"
	askTarget  = "vouch.target/"
)

// machine is the one program that stands for all those of the Mac or PC.
const machine vfs.Process = math.MaxUint32 - 1

// Boot stands for the host's, since the machine's programs run on when the host restarts.
const Boot = 1

// Core is the device's file system.
type Core interface {
	vfs.FileSystem
	Lookup(directory vfs.Node, name string) (vfs.Attr, error)
	LockSubject(path string) (locks.File, error)
	Standing(locks.File) locks.Standing
}

// Config is what a FileSystem is made of.
type Config struct {
	Core   Core
	Kernel vfs.Kernel
	Device string // Its name.
	// Folders names those that the device has not lost. A revoked one has lost all.
	Folders func() []string
	// Lock is as locks.Keeper's Open.
	Lock func(context.Context, locks.File) (opened func(), _ error)
	// Overwrites is where runs of them are noted.
	Overwrites Notes
}

// FileSystem is the core as the mount of a hosted device calls it.
type FileSystem struct {
	Core
	cfg Config

	mu      sync.Mutex
	servers map[vfs.Process]int // How many of its client's trees each has connected.
	files   map[vfs.Handle]*file

	overwrites *overwrites
	access
	renames
}

var _ vfs.Hosting = (*FileSystem)(nil)

// New returns a file system to which no Samba has connected.
func New(cfg Config) *FileSystem {
	return &FileSystem{Core: standingIn{respelled{cfg.Core}}, cfg: cfg, servers: map[vfs.Process]int{}, files: map[vfs.Handle]*file{}, renames: newRenames(), overwrites: loadOverwrites(cfg.Overwrites)}
}

// Connect has a process act for the machine, until disconnect.
func (f *FileSystem) Connect(p vfs.Process) (disconnect func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.servers[p]++
	return func() {
		f.mu.Lock()
		if f.servers[p]--; f.servers[p] == 0 {
			delete(f.servers, p)
		}
		f.mu.Unlock()
		f.undoStepsOf(p)
	}
}

// Serves implements vfs.Hosting.
func (f *FileSystem) Serves(p vfs.Process) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.servers[p] > 0
}

func (f *FileSystem) program(p vfs.Process) vfs.Process {
	if f.Serves(p) {
		return machine
	}
	return p
}

// GetXattr answers the module's questions too.
func (f *FileSystem) GetXattr(node vfs.Node, name string) ([]byte, error) {
	if like, isAsked := strings.CutPrefix(name, askName); isAsked {
		if node.IsPast() { // Its names are in another order, so Samba must read the directory.
			return nil, syscall.ENOTSUP
		} else if found := f.nameLike(node, spelling.FromWire(like)); found != "" {
			return []byte(spelling.ToWire(found)), nil
		}
		return nil, syscall.ENOENT
	} else if link, isAsked := strings.CutPrefix(name, askTarget); isAsked {
		target, err := f.targetAt(place{node, spelling.FromWire(link)})
		return []byte(spelling.ToWire(target)), err
	} else if name != askLocked {
		return f.Core.GetXattr(node, name)
	}
	if subject, err := f.subjectOf(node); err == nil {
		if lock := f.Standing(subject).Lock; lock != nil && lock.Device != f.cfg.Device {
			return nil, nil
		}
	}
	return nil, syscall.ENODATA
}

func (f *FileSystem) nameLike(directory vfs.Node, name string) (found string) {
	if directory != vfs.Root {
		if found = f.neighbour(directory, name); found == "" && plan.Alike(name, wire.PastName) && f.has(directory, wire.PastName) {
			return wire.PastName
		} else if found == "" {
			return f.lockedLike(directory, name)
		} else if f.shown(place{directory, found}) != found {
			return ""
		}
		return found
	}
	folders, _ := f.reviewAccess()
	if i := slices.IndexFunc(folders, func(folder string) bool { return plan.Alike(folder, name) }); i >= 0 {
		return folders[i]
	}
	return ""
}

func (f *FileSystem) has(directory vfs.Node, name string) bool {
	attr, err := f.Lookup(directory, name)
	if err == nil {
		f.Forget(attr.Node, 1)
	}
	return err == nil
}

// lockedLike returns a name that another device has locked, and that a share takes for this one.
func (f *FileSystem) lockedLike(directory vfs.Node, name string) string {
	if way, _ := f.WayTo(directory); way != nil {
		if subject, err := f.LockSubject(strings.Join(append(way, name), "/")); err == nil {
			if lock := f.Standing(subject).Alike; lock != nil {
				return spelling.Shown(string(lock.Place.Name))
			}
		}
	}
	return ""
}

// GetAttr gives a link to a revision that a colleague has just replaced. Samba takes a file with none to be absent.
func (f *FileSystem) GetAttr(node vfs.Node) (vfs.Attr, error) {
	attr, err := f.Core.GetAttr(node)
	attr.Links = max(attr.Links, 1)
	return attr, err
}

// Processes adds the machine to the programs that the system knows.
type Processes struct{ vfs.Processes }

var _ vfs.HostedProcesses = Processes{}

// Describe has the machine run for ever, and rest, since its next step comes over the network.
func (s Processes) Describe(p vfs.Process) (vfs.ProcessInfo, bool) {
	if p == machine {
		return vfs.ProcessInfo{Stamp: 1, IsMany: true, Rests: func() bool { return true }}, true
	}
	return s.Processes.Describe(p)
}

// Watch has nothing wait for the fate of the machine's programs, which is never told.
func (s Processes) Watch(p vfs.Process) finished.Watch {
	if p == machine {
		return finished.Steady(untold)
	}
	return s.Processes.Watch(p)
}

var untold = finished.ExitedWith(0)

// IsScratch implements vfs.HostedProcesses.
func (Processes) IsScratch(path string, isDir bool) bool { return steps.IsScratch(path, isDir) }

// neighbour returns another name in a directory that a share takes for this one, if any. Such names are together in a listing.
func (f *FileSystem) neighbour(directory vfs.Node, name string) (found string) {
	group := func(name string) uint64 { return plan.CookieOf(spelling.Stored(name)) >> plan.ExactBits }
	_ = f.Core.ReadDir(directory, group(name)<<plan.ExactBits-1, false, func(e vfs.DirEntry) bool {
		if e.Name != name && plan.Alike(e.Name, name) {
			found = e.Name
		}
		return found == "" && group(e.Name) == group(name)
	})
	return found
}
