package past

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/tree"
	"vouch/internal/device/vfs"
	"vouch/internal/wire"
)

type place struct {
	directory vfs.Node
	name      string
}

// node is a .vouchpast, which has no moment, a WHEN, or something in one. The kernel knows it.
type node struct {
	place
	attr     vfs.Attr
	folder   uint64
	moment   *moment
	revision *wire.Revision
	purges   uint64 // The folder's count when the revision was last found.
	lookups  uint64

	asked, fetched atomic.Int64 // How many of a directory's names and small files the servers were asked for singly.
	listing        listing
}

// page returns the question for a directory's names after one.
func (n *node) page(purges uint64, after string) question {
	return question{moment: n.moment, purges: purges, directory: n.revision.File, name: after, isPage: true}
}

func (f *FileSystem) node(number vfs.Node) (*node, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n := f.nodes[number]; n != nil {
		return n, nil
	}
	return nil, syscall.ESTALE
}

func describe(folder uint64, m *moment, r *wire.Revision) vfs.Attr {
	attr := tree.Describe(r.Kind, &entry.Stored{Attributes: r.Attributes, Content: r.Content}, r.TimeNs)
	// Programs such as diff and cp take two files with one inode to be the same.
	identity, _ := binary.Append(nil, binary.BigEndian, [3]uint64{folder, r.File, m.position()})
	attr.Inode = xxh3.Hash(identity)
	attr.PerProgram = r.File == wire.RootDirectory // A label may come to mean another position.
	return attr
}

func (m *moment) position() uint64 {
	if m == nil {
		return 1<<64 - 1
	}
	return m.at.GetSeq()
}

// directoryAt stands for a directory that no revision made.
func directoryAt(file uint64, timeNs int64) *wire.Revision {
	return &wire.Revision{File: file, Kind: wire.Kind_DIRECTORY, TimeNs: timeNs, Attributes: &wire.Attributes{Mode: 0o755, MtimeNs: timeNs}}
}

// found counts a lookup of the node at a place, which is new unless the kernel has that very one.
func (f *FileSystem) found(at place, folder uint64, m *moment, r *wire.Revision, purges uint64) vfs.Attr {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.named[at]
	if n == nil || n.folder != folder || n.moment != m {
		n = &node{place: at, attr: describe(folder, m, r), folder: folder, moment: m, revision: r.CloneVT()} // It must not keep its page alive.
		f.last++
		n.attr.Node = vfs.Node(f.last)
		f.nodes[n.attr.Node], f.named[at] = n, n
	}
	n.lookups++
	n.purges = max(n.purges, purges)
	return n.attr
}

// Forget implements vfs.Nodes.
func (f *FileSystem) Forget(number vfs.Node, lookups uint64) {
	if !number.IsPast() {
		f.Core.Forget(number, lookups)
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if n := f.nodes[number]; n != nil {
		if n.lookups -= min(lookups, n.lookups); n.lookups == 0 {
			if delete(f.nodes, number); f.named[n.place] == n {
				delete(f.named, n.place)
			}
		}
	}
}

// known returns the node that the kernel has at a place, or nil, and the count of purges that it has outlasted.
func (f *FileSystem) known(at place) (_ *node, purges uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if n := f.named[at]; n != nil {
		return n, n.purges
	}
	return nil, 0
}

// LookupFor implements vfs.Names.
func (f *FileSystem) LookupFor(p vfs.Process, directory vfs.Node, name string, again bool) (attr vfs.Attr, isWatched bool, err error) {
	attr, err = f.lookup(place{directory, name}, func() (attr vfs.Attr, err error) {
		attr, isWatched, err = f.Core.LookupFor(p, directory, name, again)
		return attr, err
	})
	return attr, isWatched, err
}

// Lookup is that for no program.
func (f *FileSystem) Lookup(directory vfs.Node, name string) (vfs.Attr, error) {
	return f.lookup(place{directory, name}, func() (vfs.Attr, error) { return f.Core.Lookup(directory, name) })
}

func (f *FileSystem) lookup(at place, present func() (vfs.Attr, error)) (vfs.Attr, error) {
	if !at.directory.IsPast() {
		attr, err := present()
		if at.name == wire.PastName && errors.Is(err, syscall.ENOENT) {
			if way, _ := f.WayTo(at.directory); len(way) == 1 {
				if folder := f.cfg.Folder(way[0]); folder != 0 {
					return f.found(at, folder, nil, directoryAt(0, time.Now().UnixNano()), 0), nil
				}
			}
		}
		return attr, err
	}
	directory, err := f.node(at.directory)
	if err != nil {
		return vfs.Attr{}, err
	} else if directory.moment == nil {
		return f.lookupMoment(directory, at)
	}
	r, purges, err := f.revisionAt(directory, at)
	if err != nil {
		return vfs.Attr{}, err
	}
	return f.found(at, directory.folder, directory.moment, r, purges), nil
}

func (f *FileSystem) lookupMoment(top *node, at place) (vfs.Attr, error) {
	var m *moment
	err := error(syscall.ESTALE)
	if n, _ := f.known(at); n != nil {
		m = n.moment
		_, err = f.confirm(m)
	}
	if errors.Is(err, syscall.ESTALE) {
		m, err = f.findMoment(top, at.name)
	}
	if err != nil {
		return vfs.Attr{}, err
	}
	return f.found(at, top.folder, m, directoryAt(wire.RootDirectory, m.at.GetTimeNs()), 0), nil
}

// singly is how many of a directory's names, or files, are fetched one by one before its first page of them is.
const singly = 2

func (f *FileSystem) revisionAt(directory *node, at place) (_ *wire.Revision, purges uint64, err error) {
	if len(at.name) > wire.MaxNameBytes {
		return nil, 0, syscall.ENAMETOOLONG
	} else if purges, err = f.confirm(directory.moment); err != nil {
		return nil, 0, err
	} else if n, outlasted := f.known(at); n != nil && outlasted == purges {
		return n.revision, purges, nil
	}
	first, one := directory.page(purges, ""), directory.page(purges, at.name)
	one.isPage = false
	var reply *wire.PastReply
	if !f.answers.has(one) && (f.answers.has(first) || directory.asked.Add(1) == singly+1) {
		reply, err = f.ask(first)
	}
	if err == nil && (reply == nil || len(reply.Next) > 0 && at.name > string(reply.Next)) {
		reply, err = f.ask(one)
	}
	if err != nil {
		return nil, 0, err
	}
	i, has := slices.BinarySearchFunc(reply.Revisions, []byte(at.name), func(r *wire.Revision, name []byte) int { return bytes.Compare(r.Place.Name, name) })
	if !has {
		return nil, 0, syscall.ENOENT
	}
	return reply.Revisions[i], purges, nil
}

// current returns a node once the servers have confirmed that they still keep it.
func (f *FileSystem) current(number vfs.Node) (_ *node, purges uint64, _ error) {
	n, err := f.node(number)
	if err != nil || n.moment == nil {
		return n, 0, err
	} else if n.attr.Mode.IsDir() { // No purge takes one.
		purges, err = f.confirm(n.moment)
		return n, purges, err
	}
	directory, err := f.node(n.directory)
	if err == nil {
		_, purges, err = f.revisionAt(directory, n.place)
	}
	return n, purges, err
}

// GetAttr implements vfs.Nodes, as the next ones do.
func (f *FileSystem) GetAttr(number vfs.Node) (vfs.Attr, error) {
	if !number.IsPast() {
		return f.Core.GetAttr(number)
	}
	n, err := f.node(number)
	if err != nil {
		return vfs.Attr{}, err
	}
	return n.attr, nil
}

// Readlink gives the target as it was.
func (f *FileSystem) Readlink(number vfs.Node) (string, error) {
	if !number.IsPast() {
		return f.Core.Readlink(number)
	}
	n, err := f.node(number)
	if err != nil {
		return "", err
	} else if n.attr.Mode.Type() != fs.ModeSymlink {
		return "", syscall.EINVAL
	}
	return string(n.revision.Content.GetLinkTarget()), nil
}

// GetXattr gives those that were synced.
func (f *FileSystem) GetXattr(number vfs.Node, name string) ([]byte, error) {
	if !number.IsPast() {
		return f.Core.GetXattr(number, name)
	}
	n, err := f.node(number)
	if err != nil {
		return nil, err
	}
	for _, x := range n.revision.Attributes.GetXattrs() {
		if string(x.Name) == name {
			return x.Value, nil
		}
	}
	return nil, syscall.ENODATA
}

// ListXattr names them.
func (f *FileSystem) ListXattr(number vfs.Node) (names []string, _ error) {
	if !number.IsPast() {
		return f.Core.ListXattr(number)
	}
	n, err := f.node(number)
	if err != nil {
		return nil, err
	}
	for _, x := range n.revision.Attributes.GetXattrs() {
		names = append(names, string(x.Name))
	}
	return names, nil
}
