package faultdisk

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"vouch/internal/disk"
)

// atticName is a hidden directory for what was removed but may come back.
const atticName = ".unsynced"

// Past this many unsynced directory operations, the older half becomes durable.
const maxPendingOps = 4096

// directory keeps its identity through renames, which a path would not.
type directory struct {
	at       slot
	children map[string]*directory
}

// slot is a name in a directory.
type slot struct {
	dir  *directory
	name string
}

func (s slot) path() string {
	if s.dir == nil {
		return "."
	}
	return path.Join(s.dir.at.path(), s.name)
}

func (d *directory) child(name string) *directory {
	if d.children[name] == nil {
		d.children[name] = &directory{at: slot{d, name}, children: map[string]*directory{}}
	}
	return d.children[name]
}

// dirOp is an unsynced creation (no from), removal (no to) or rename.
type dirOp struct {
	from, to slot
	evicted  slot   // Where the attic keeps what was removed or replaced.
	inode    uint64 // Of what was evicted.
	movesDir bool
}

// names logs directory operations until they are durable.
type names struct {
	base    disk.FS
	root    *directory
	pending []*dirOp
	atticID int
	inAttic map[uint64]int // Links by inode, which a program must not count.
}

func newNames(base disk.FS) *names {
	return &names{base: base, inAttic: map[uint64]int{}, root: &directory{children: map[string]*directory{}}}
}

func (n *names) dir(name string) *directory {
	dir := n.root
	for part := range strings.SplitSeq(path.Clean(name), "/") {
		if part != "." {
			dir = dir.child(part)
		}
	}
	return dir
}

func (n *names) slot(name string) slot {
	name = path.Clean(name)
	return slot{n.dir(path.Dir(name)), path.Base(name)}
}

func (n *names) atticSlot() (slot, error) {
	var err error
	if n.atticID == 0 {
		// A program that was killed for real leaves its attic behind.
		err = errors.Join(removeAll(n.base, atticName), n.base.Mkdir(atticName, 0o700))
	}
	n.atticID++
	return slot{n.root.child(atticName), strconv.Itoa(n.atticID)}, err
}

func (n *names) move(from, to slot) error {
	if err := n.base.Rename(from.path(), to.path()); err != nil {
		return err
	}
	delete(to.dir.children, to.name)
	if moved := from.dir.children[from.name]; moved != nil {
		delete(from.dir.children, from.name)
		moved.at = to
		to.dir.children[to.name] = moved
	}
	return nil
}

// evict moves a name to the attic.
func (n *names) evict(s slot) (slot, error) {
	kept, err := n.atticSlot()
	if err != nil {
		return kept, err
	}
	return kept, n.move(s, kept)
}

func (n *names) log(op *dirOp) error {
	if op.evicted.dir != nil {
		n.inAttic[op.inode]++
	}
	if n.pending = append(n.pending, op); len(n.pending) < maxPendingOps {
		return nil
	}
	return n.persist(func(i int) bool { return i < maxPendingOps/2 })
}

func (n *names) created(name string) error { return n.log(&dirOp{to: n.slot(name)}) }

// removable returns what name is, if nothing forbids removing it.
func (n *names) removable(name string) (fs.FileInfo, error) {
	info, err := n.base.Lstat(name)
	if err != nil || !info.IsDir() {
		return info, err
	}
	entries, err := n.base.ReadDir(name)
	if len(entries) > 0 {
		err = pathError(name, syscall.ENOTEMPTY)
	}
	return info, err
}

func (n *names) remove(name string) error {
	info, err := n.removable(name)
	if err != nil {
		return err
	}
	from := n.slot(name)
	evicted, err := n.evict(from)
	if err != nil {
		return err
	}
	return n.log(&dirOp{from: from, evicted: evicted, inode: inodeOf(info)})
}

func (n *names) rename(oldName, newName string) error {
	source, err := n.base.Lstat(oldName)
	if err != nil || path.Clean(oldName) == path.Clean(newName) {
		return err
	}
	op := &dirOp{from: n.slot(oldName), to: n.slot(newName), movesDir: source.IsDir()}
	switch target, err := n.removable(newName); {
	case errors.Is(err, fs.ErrNotExist):
	case target != nil && target.IsDir() && !source.IsDir():
		return pathError(newName, syscall.EISDIR)
	case err != nil:
		return err
	case source.IsDir() && !target.IsDir():
		return pathError(newName, syscall.ENOTDIR)
	case inodeOf(source) == inodeOf(target):
		return nil
	default:
		op.inode = inodeOf(target)
		if op.evicted, err = n.evict(op.to); err != nil {
			return err
		}
	}
	if err := n.move(op.from, op.to); err != nil {
		if op.evicted.dir != nil {
			err = errors.Join(err, n.move(op.evicted, op.to))
		}
		return err
	}
	return n.log(op)
}

// persist makes the chosen operations durable, with those they depend on:
// earlier ones on the same name, and for a directory's move all earlier such
// moves, since taking back only some could tie the tree in a loop.
func (n *names) persist(chosen func(i int) bool) (err error) {
	needed, movedDir := map[slot]bool{}, false
	for i, op := range slices.Backward(n.pending) {
		if durable := chosen(i) || needed[op.from] || needed[op.to] || movedDir && op.movesDir; !durable {
			continue
		}
		needed[op.from], needed[op.to] = op.from.dir != nil, op.to.dir != nil
		movedDir = movedDir || op.movesDir
		// Directories wait for the next cut: taking back a removal inside one still needs it.
		if op.evicted.dir != nil && op.evicted.dir.children[op.evicted.name] == nil {
			err = errors.Join(err, n.base.Remove(op.evicted.path()))
			if n.inAttic[op.inode]--; n.inAttic[op.inode] == 0 {
				delete(n.inAttic, op.inode)
			}
		}
		n.pending[i] = nil
	}
	n.pending = slices.DeleteFunc(n.pending, func(op *dirOp) bool { return op == nil })
	return err
}

func (n *names) syncDir(name string) error {
	if _, err := n.base.Lstat(name); err != nil {
		return err
	}
	dir := n.dir(name)
	return n.persist(func(i int) bool { return n.pending[i].from.dir == dir || n.pending[i].to.dir == dir })
}

func (n *names) syncAll() error { return n.persist(func(int) bool { return true }) }

func (n *names) cut(rng *rand.Rand, loss Loss) error {
	// A journal keeps a prefix; a disk without one keeps any subset.
	ordered, prefix := rng.IntN(2) == 0, rng.IntN(len(n.pending)+1)
	err := n.persist(func(i int) bool {
		if loss == LoseSome && ordered {
			return i < prefix
		}
		return pick(rng, loss, 1) == 1
	})
	for _, op := range slices.Backward(n.pending) {
		err = errors.Join(err, n.undo(op))
	}
	*n = *newNames(n.base)
	return errors.Join(err, removeAll(n.base, atticName))
}

func (n *names) undo(op *dirOp) (err error) {
	switch {
	case op.from.dir == nil:
		_, err = n.evict(op.to)
	case op.to.dir == nil:
		err = n.move(op.evicted, op.from)
	default:
		if err = n.move(op.to, op.from); err == nil && op.evicted.dir != nil {
			err = n.move(op.evicted, op.to)
		}
	}
	return err
}

// visible takes the attic's links out of a fresh FileInfo.
func (n *names) visible(info fs.FileInfo, err error) (fs.FileInfo, error) {
	if err != nil || info.IsDir() {
		return info, err
	}
	stat := *info.Sys().(*syscall.Stat_t)
	addLinks(&stat.Nlink, -n.inAttic[stat.Ino])
	return visibleInfo{info, &stat}, nil
}

type visibleInfo struct {
	fs.FileInfo
	stat *syscall.Stat_t
}

func (i visibleInfo) Sys() any { return i.stat }

func removeAll(fsys disk.FS, name string) error {
	info, err := fsys.Lstat(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil && info.IsDir() {
		err = removeContents(fsys, name)
	}
	if err != nil {
		return err
	}
	return fsys.Remove(name)
}

func removeContents(fsys disk.FS, dir string) error {
	entries, err := visibleEntries(fsys, dir)
	for _, entry := range entries {
		err = errors.Join(err, removeAll(fsys, path.Join(dir, entry.Name())))
	}
	return err
}
