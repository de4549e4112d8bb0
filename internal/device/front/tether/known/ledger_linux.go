// Package known records what the kernel knows of a mount: the names that it has looked up, and the files that are open.
// The kernel keeps those for as long as its connection lasts, and cannot be asked for them. So they are written to
// shared memory before the kernel is told, where the next client finds them however this one ends.
package known

import (
	"io/fs"
	"sync"
	"time"
	"unsafe"

	"vouch/internal/device/vfs"
)

// Header describes the connection.
type Header struct {
	Terms  uint64 // A hash of all that was fixed when it was mounted.
	Device uint64
	Runs   uint64 // How many clients have served it.
	// Patience is how long programs are to wait for the next client.
	Patience time.Duration
	// Seamless says that the last client stopped in good order, and that no request has been refused since.
	Seamless bool
	// Incomplete says that a record found no room, or is damaged.
	Incomplete bool
	Init       [128]byte // The kernel's first request, which it never repeats.
	// LocksKeptIn is the run, as Runs counts them, that last bequeathed its locks on bytes. Earlier releases do not know of it.
	LocksKeptIn uint64
}

// KeepsLocks reports whether locks on bytes pass from the last client to the next.
func (h *Header) KeepsLocks() bool { return h.Seamless && h.LocksKeptIn == h.Runs }

// Name is a node, and where the kernel last found it.
type Name struct {
	Node, Directory vfs.Node
	Name            string
	Stamp           vfs.Stamp
	IsDir, IsLink   bool
	Lookups         uint64
}

// File is an open file.
type File struct {
	Handle vfs.Handle
	Node   vfs.Node
	Opener vfs.Process
	Flags  int
	// LocksBytes says that a part of the file has been locked through it.
	LocksBytes bool
	// Lost says that an earlier client could not take it over.
	Lost bool
}

// record is either of those. A name's bytes follow it.
type record struct {
	units          uint8
	kind           kind
	length         uint16
	flags          uint32
	number, parent uint64
	count          uint64 // Lookups, or the opener.
	stamp          vfs.Stamp
}

// linkFlag is in the flags of a symbolic link's name. It is no kind, so that the last release still reads the record.
const linkFlag = 1

type kind uint8

const (
	free kind = iota
	plainName
	directoryName
	plainFile
	lockingFile
	lostFile
)

func (r *record) name() []byte {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(r), unsafe.Sizeof(*r))), r.length)
}

// Ledger is one connection's record. A nil one takes no notes.
type Ledger struct {
	*Header

	mu sync.Mutex
	arena
	names map[vfs.Node]slot
	files map[vfs.Handle]slot
}

func load(a arena) *Ledger {
	l := &Ledger{Header: (*Header)(unsafe.Pointer(&a.memory[0])), arena: a, names: map[vfs.Node]slot{}, files: map[vfs.Handle]slot{}}
	for s := range l.survey() {
		r := l.at(s)
		if r.kind >= plainFile {
			l.files[vfs.Handle(r.number)] = s
			continue
		}
		if twin, found := l.names[vfs.Node(r.number)]; found { // The client died in the middle of a move.
			l.release(twin)
		}
		l.names[vfs.Node(r.number)] = s
	}
	if l.goesOn() {
		l.Incomplete = true
	}
	return l
}

// Found notes that a name leads to a node, and adds to its lookups. With none to add, it only moves a node that the kernel has.
func (l *Ledger) Found(directory vfs.Node, name string, attr vfs.Attr, lookups uint64) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	fresh := record{kind: plainName, number: uint64(attr.Node), parent: uint64(directory), count: lookups, stamp: attr.Stamp()}
	if attr.Mode.IsDir() {
		fresh.kind = directoryName
	} else if attr.Mode&fs.ModeSymlink != 0 {
		fresh.flags = linkFlag
	}
	if s, known := l.names[attr.Node]; known {
		r := l.at(s)
		if fresh.count += r.count; r.parent == fresh.parent && string(r.name()) == name {
			r.count, r.stamp, r.flags = fresh.count, fresh.stamp, fresh.flags
			return
		}
		delete(l.names, attr.Node)
		defer l.release(s)
	} else if lookups == 0 {
		return
	}
	if s, stored := l.add(fresh, name); stored {
		l.names[attr.Node] = s
	}
}

func (l *Ledger) add(r record, name string) (s slot, stored bool) {
	if !l.Incomplete {
		s, stored = l.store(r, name)
		l.Incomplete = !stored
	}
	return s, stored
}

// Lookup returns the newest node that the kernel has by a name, and adds to its lookups.
func (l *Ledger) Lookup(directory vfs.Node, name string) (_ Name, found bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	newest := new(record)
	for _, s := range l.names {
		if r := l.at(s); r.parent == uint64(directory) && r.number > newest.number && string(r.name()) == name {
			newest = r
		}
	}
	newest.count++
	return Name{vfs.Node(newest.number), directory, name, newest.stamp, newest.kind == directoryName, newest.flags == linkFlag, newest.count}, newest.kind != free
}

// FileName returns where the kernel last found a node that is no directory. The name is empty otherwise.
func (l *Ledger) FileName(node vfs.Node) (directory vfs.Node, name string) {
	l.withName(node, func(r *record) {
		if r.kind == plainName {
			directory, name = vfs.Node(r.parent), string(r.name())
		}
	})
	return directory, name
}

// Shown notes a node's latest attributes.
func (l *Ledger) Shown(attr vfs.Attr) {
	l.withName(attr.Node, func(r *record) { r.stamp = attr.Stamp() })
}

// Forget takes back lookups.
func (l *Ledger) Forget(node vfs.Node, lookups uint64) {
	l.withName(node, func(r *record) {
		if r.count -= min(r.count, lookups); r.count == 0 {
			l.release(l.names[node])
			delete(l.names, node)
		}
	})
}

func (l *Ledger) withName(node vfs.Node, change func(*record)) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if s, known := l.names[node]; known {
		change(l.at(s))
	}
}

// Opened notes an open file.
func (l *Ledger) Opened(handle vfs.Handle, node vfs.Node, opener vfs.Process, flags int) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if s, stored := l.add(record{kind: plainFile, number: uint64(handle), parent: uint64(node), count: uint64(opener), flags: uint32(flags)}, ""); stored {
		l.files[handle] = s
	}
}

// LockedBytes notes a lock on a part of an open file.
func (l *Ledger) LockedBytes(handle vfs.Handle) {
	l.withFile(handle, func(s slot) { l.at(s).kind = max(l.at(s).kind, lockingFile) })
}

// Lose notes that calls on an open file fail from now on.
func (l *Ledger) Lose(handle vfs.Handle) {
	l.withFile(handle, func(s slot) { l.at(s).kind = lostFile })
}

// Released notes the end of an open file.
func (l *Ledger) Released(handle vfs.Handle) {
	l.withFile(handle, func(s slot) {
		l.release(s)
		delete(l.files, handle)
	})
}

func (l *Ledger) withFile(handle vfs.Handle, change func(slot)) {
	if l == nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if s, known := l.files[handle]; known {
		change(s)
	}
}

// Names returns the names, in no order.
func (l *Ledger) Names() (names []Name) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for node, s := range l.names {
		r := l.at(s)
		names = append(names, Name{node, vfs.Node(r.parent), string(r.name()), r.stamp, r.kind == directoryName, r.flags == linkFlag, r.count})
	}
	return names
}

// Files returns the open files, in no order.
func (l *Ledger) Files() (files []File) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for handle, s := range l.files {
		r := l.at(s)
		files = append(files, File{handle, vfs.Node(r.parent), vfs.Process(r.count), int(r.flags), r.kind == lockingFile, r.kind == lostFile})
	}
	return files
}
