package faultdisk

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"path"
	"slices"
	"sync"
	"time"

	"vouch/internal/disk"
)

// Rot is a way in which stored bytes go bad.
type Rot int

// The kinds of rot. None changes a file's size or times.
const (
	FlipBit       Rot = iota
	ZeroPage          // A page reads as zeros.
	MisdirectPage     // A page holds what was meant for another.
	RotKinds          // How many kinds are silent.
	BadSector         // Reads of a page fail until all of it is written again.
	FlipByte          // All the bits of one, which no sum can locate.
)

func (r Rot) String() string {
	return [...]string{FlipBit: "flipped bit", ZeroPage: "zeroed page", MisdirectPage: "misdirected page", BadSector: "bad sector", FlipByte: "flipped byte"}[r]
}

// badSectors are the ranges that cannot be read, by inode.
type badSectors map[uint64][]extent

type extent struct{ start, end int64 }

func (b badSectors) any(inode uint64, start, end int64) bool {
	return slices.ContainsFunc(b[inode], func(bad extent) bool { return bad.start < end && start < bad.end })
}

func (b badSectors) cut(inode uint64, size int64) {
	b.replace(inode, size, math.MaxInt64)
	for i := range b[inode] {
		b[inode][i].end = min(b[inode][i].end, size)
	}
}

func (b badSectors) replace(inode uint64, start, end int64) {
	if b[inode] != nil {
		b[inode] = slices.DeleteFunc(b[inode], func(bad extent) bool { return start <= bad.start && bad.end <= end })
	}
}

// Anywhere lets the seed choose an offset.
const Anywhere = -1

// ErrNothingToDamage means that no file with any bytes was there.
var ErrNothingToDamage = errors.New("no bytes to damage")

// Damage is one act of rot.
type Damage struct {
	Rot    Rot
	Name   string // A file, or a directory from which the seed chooses one.
	Offset int64  // Or Anywhere.
	// Cached leaves the good page in the cache, so that the damage shows only
	// after DropCache or a power cut, and not at all if the page is written again.
	Cached bool
	// OnRead, if set, hears once that a program has read the bad byte. It must not use the Disk.
	OnRead func(offset int64, bad byte)
}

// tripwire waits for a read of one bad byte.
type tripwire struct {
	offset int64
	bad    byte
	trip   func()
}

func (t tripwire) pass(read []byte, offset int64) {
	if at := t.offset - offset; at >= 0 && at < int64(len(read)) && read[at] == t.bad {
		t.trip()
	}
}

// Damage changes at least one stored byte, and returns the file and offset that
// it hit. It works whether or not a program is running.
func (d *Disk) Damage(damage Damage) (Damage, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	candidates, err := filesUnder(d.base, damage.Name)
	if err != nil {
		return damage, err
	}
	for ; len(candidates) > 0; candidates = candidates[:len(candidates)-1] {
		i := d.rand.IntN(len(candidates))
		if info, err := d.base.Lstat(candidates[i]); err == nil && info.Size() > max(damage.Offset, 0) {
			if damage.Name = candidates[i]; damage.Offset == Anywhere {
				damage.Offset = d.rand.Int64N(info.Size())
			}
			d.injected++
			return damage, d.rot(damage, info)
		}
		candidates[i] = candidates[len(candidates)-1]
	}
	return damage, fmt.Errorf("%s: %w", damage.Name, ErrNothingToDamage)
}

func (d *Disk) rot(damage Damage, info fs.FileInfo) error {
	h, err := openForDamage(d.base, damage.Name, info)
	if err != nil {
		return err
	}
	defer h.release()
	index := damage.Offset / PageSize
	length := min(PageSize, info.Size()-index*PageSize)
	good, err := readPage(h, index)
	if err != nil {
		return err
	}
	bad := bytes.Clone(good)
	switch damage.Rot {
	case BadSector:
		d.bad[h.inode] = append(d.bad[h.inode], extent{index * PageSize, index*PageSize + length})
		fallthrough // A power cut may take back the write that mends it.
	case ZeroPage:
		clear(bad)
	case MisdirectPage:
		if bad, err = d.strayPage(h, index, info.Size()); err != nil {
			return err
		}
	case FlipByte:
		bad[damage.Offset%PageSize] ^= 0xff
	case FlipBit, RotKinds:
	}
	if bytes.Equal(bad[:length], good[:length]) {
		bad[damage.Offset%PageSize] ^= 1 << d.rand.IntN(8)
	}
	if damage.OnRead != nil {
		value := bad[damage.Offset%PageSize]
		d.tripwires[h.inode] = append(d.tripwires[h.inode], tripwire{damage.Offset, value, sync.OnceFunc(func() { damage.OnRead(damage.Offset, value) })})
	}
	if damage.Cached {
		d.cache.track(h, info).pages[index] = dirtyPage{versions: [][]byte{bad}, stranded: true}
		return nil
	}
	_, err = h.WriteAt(bad[:length], index*PageSize)
	return errors.Join(err, h.SetModTime(info.ModTime()))
}

// openForDamage opens even a read-only file for writing: rot asks no permission.
func openForDamage(fsys disk.FS, name string, info fs.FileInfo) (*handle, error) {
	reader, err := fsys.OpenFile(name, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	err = reader.Chmod(0o600)
	h, openErr := openHandle(fsys, name, os.O_RDWR, 0)
	return h, errors.Join(err, openErr, reader.Chmod(info.Mode().Perm()), reader.Close())
}

// strayPage returns another page of the file, which fools a checksum that
// ignores position, or foreign bytes if the file has no other.
func (d *Disk) strayPage(f io.ReaderAt, index, size int64) ([]byte, error) {
	if pages := (size + PageSize - 1) / PageSize; pages > 1 {
		return readPage(f, (index+1+d.rand.Int64N(pages-1))%pages)
	}
	page := make([]byte, PageSize)
	for i := range page {
		page[i] = byte(d.rand.Uint32())
	}
	return page, nil
}

// ShiftTimes rewinds or advances the modification time of every file under name.
func (d *Disk) ShiftTimes(name string, by time.Duration) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.injected++
	return walk(d.base, name, func(name string, info fs.FileInfo) error {
		if !info.Mode().IsRegular() {
			return nil
		}
		f, err := d.base.OpenFile(name, os.O_RDONLY, 0)
		if err != nil {
			return err
		}
		return errors.Join(f.SetModTime(info.ModTime().Add(by)), f.Close())
	})
}

// Files lists the regular files under name, in order.
func (d *Disk) Files(name string) ([]string, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return filesUnder(d.base, name)
}

func filesUnder(fsys disk.FS, name string) (files []string, err error) {
	err = walk(fsys, name, func(name string, info fs.FileInfo) error {
		if info.Mode().IsRegular() {
			files = append(files, name)
		}
		return nil
	})
	return files, err
}

// walk visits name and all beneath it, parents first and in order.
func walk(fsys disk.FS, name string, visit func(string, fs.FileInfo) error) error {
	info, err := fsys.Lstat(name)
	if err != nil {
		return err
	}
	if err := visit(name, info); err != nil || !info.IsDir() {
		return err
	}
	entries, err := visibleEntries(fsys, name)
	for _, entry := range sortedByName(entries) {
		err = errors.Join(err, walk(fsys, path.Join(name, entry.Name()), visit))
	}
	return err
}

// Snapshot is a copy of a directory, as a backup would take it.
type Snapshot struct {
	dir     string
	entries []snapshotEntry
}

type snapshotEntry struct {
	name string
	info fs.FileInfo
	data []byte // A file's bytes or a link's target.
}

// Snapshot copies dir as it reads now. "." is the whole disk.
func (d *Disk) Snapshot(dir string) (*Snapshot, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	snapshot := &Snapshot{dir: dir}
	return snapshot, walk(d.base, dir, func(name string, info fs.FileInfo) error {
		data, err := contentOf(d.base, name, info)
		snapshot.entries = append(snapshot.entries, snapshotEntry{name, info, data})
		return err
	})
}

func contentOf(fsys disk.FS, name string, info fs.FileInfo) ([]byte, error) {
	if info.IsDir() {
		return nil, nil
	}
	if !info.Mode().IsRegular() {
		target, err := fsys.Readlink(name)
		return []byte(target), err
	}
	f, err := fsys.OpenFile(name, os.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(io.NewSectionReader(f, 0, info.Size()), data)
	return data, errors.Join(err, f.Close())
}

// Restore rolls a directory back to a snapshot, which may be another Disk's. It
// kills the program, and leaves the whole disk durable.
func (d *Disk) Restore(snapshot *Snapshot) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	err := d.destroy(snapshot.dir)
	restored := map[uint64]string{}
	for _, entry := range snapshot.entries {
		if first, linked := restored[inodeOf(entry.info)]; linked {
			err = errors.Join(err, d.base.Link(first, entry.name))
			continue
		}
		restored[inodeOf(entry.info)] = entry.name
		err = errors.Join(err, entry.restore(d.base))
	}
	return err
}

func (e snapshotEntry) restore(fsys disk.FS) error {
	switch {
	case e.name == ".":
		return nil
	case e.info.IsDir():
		return fsys.Mkdir(e.name, e.info.Mode().Perm())
	case !e.info.Mode().IsRegular():
		return fsys.Symlink(string(e.data), e.name)
	}
	f, err := fsys.OpenFile(e.name, os.O_RDWR|os.O_CREATE, e.info.Mode().Perm())
	if err != nil {
		return err
	}
	_, err = f.WriteAt(e.data, 0)
	return errors.Join(err, f.SetModTime(e.info.ModTime()), f.Close())
}

// Destroy removes a file or a whole directory; "." empties the disk. It kills
// the program, and leaves the whole disk durable.
func (d *Disk) Destroy(name string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.destroy(name)
}

func (d *Disk) destroy(name string) error {
	d.kill()
	d.injected++
	if err := d.settle(); err != nil {
		return err
	}
	if name == "." {
		return removeContents(d.base, name)
	}
	return removeAll(d.base, name)
}
