package faultdisk

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"vouch/internal/disk"
)

// Past these bounds the oldest changes become durable, as they would under a
// kernel's memory pressure.
const (
	maxDirtyFiles = 1024
	maxVersions   = 4
)

// handle is an open file of the wrapped FS. The cache keeps it open while
// there are writes to take back, which also keeps its inode from being reused.
type handle struct {
	disk.File
	inode    uint64
	writable bool
	users    atomic.Int32
}

func openHandle(fsys disk.FS, name string, flag int, perm fs.FileMode) (*handle, error) {
	f, err := fsys.OpenFile(name, flag, perm)
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err != nil {
		return nil, errors.Join(err, f.Close())
	}
	h := &handle{File: f, inode: inodeOf(info), writable: flag&syscall.O_RDWR != 0}
	h.users.Store(1)
	return h, nil
}

func inodeOf(info fs.FileInfo) uint64 {
	stat, _ := info.Sys().(*syscall.Stat_t)
	return stat.Ino
}

func (h *handle) release() {
	if h.users.Add(-1) == 0 {
		_ = h.Close() // Nothing is buffered.
	}
}

// cache knows how each file on the medium may differ from what reads return.
type cache struct {
	changing [64]sync.Mutex // By inode. A file's changes take turns, so that each remembers what the last one left.

	mu    sync.Mutex // Guards the rest. It is taken after changing, and never held across a write's I/O.
	files map[uint64]*dirtyFile
	clock int
}

type dirtyFile struct {
	handle  *handle
	since   int
	modTime time.Time
	sizes   []int64 // Earlier sizes, the durable one first.
	pages   map[int64]dirtyPage
}

type dirtyPage struct {
	versions [][]byte // Earlier contents, the durable one first; nil is zeros.
	stranded bool     // The cache believes it clean, so no sync will write it.
}

func newCache() *cache { return &cache{files: map[uint64]*dirtyFile{}} }

func (c *cache) oldestFirst() []*dirtyFile {
	return slices.SortedFunc(maps.Values(c.files), func(a, b *dirtyFile) int { return a.since - b.since })
}

func (c *cache) track(h *handle, info fs.FileInfo) *dirtyFile {
	if f := c.files[h.inode]; f != nil {
		return f
	}
	if len(c.files) >= maxDirtyFiles {
		for _, old := range c.oldestFirst()[:maxDirtyFiles/2] {
			c.makeDurable(old.handle.inode)
		}
	}
	h.users.Add(1)
	c.clock++
	f := &dirtyFile{handle: h, since: c.clock, modTime: info.ModTime(), pages: map[int64]dirtyPage{}}
	c.files[h.inode] = f
	return f
}

// How a change treats a file's size.
type sizing int

const (
	keepSize sizing = iota
	growToEnd
	cutAtStart
)

// remember notes what a change to the bytes from start to end would destroy.
func (c *cache) remember(h *handle, start, end int64, how sizing) error {
	if !h.writable || start < 0 {
		return pathError("", syscall.EBADF)
	}
	info, err := h.Stat()
	if err != nil {
		return err
	}
	size := info.Size()
	resizes := how == cutAtStart || how == growToEnd && end > size
	if how == cutAtStart || how == keepSize && end > size {
		end = size
	}
	var pages [][]byte
	for index := start / PageSize; start < end && index*PageSize < end; index++ {
		var old []byte
		if index*PageSize < size {
			if old, err = readPage(h, index); err != nil {
				return err
			}
		}
		pages = append(pages, old)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.track(h, info)
	if resizes {
		f.sizes = append(f.sizes, size)
	}
	for i, old := range pages {
		index := start/PageSize + int64(i)
		versions := f.pages[index].versions
		if len(versions) == maxVersions {
			versions = slices.Delete(versions, 1, 2)
		}
		f.pages[index] = dirtyPage{versions: append(versions, old)}
	}
	return nil
}

// change keeps a file from other changes and syncs until done is called.
func (c *cache) change(inode uint64) (done func()) {
	lock := &c.changing[inode%uint64(len(c.changing))]
	lock.Lock()
	return lock.Unlock
}

func readPage(f io.ReaderAt, index int64) ([]byte, error) {
	page := make([]byte, PageSize)
	if _, err := f.ReadAt(page, index*PageSize); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	return page, nil
}

func (c *cache) write(h *handle, p []byte, offset int64) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	defer c.change(h.inode)()
	if err := c.remember(h, offset, offset+int64(len(p)), growToEnd); err != nil {
		return 0, err
	}
	return h.WriteAt(p, offset)
}

func (c *cache) truncate(h *handle, size int64) error {
	defer c.change(h.inode)()
	if err := c.remember(h, size, size, cutAtStart); err != nil {
		return err
	}
	return h.Truncate(size)
}

func (c *cache) punchHole(h *handle, offset, length int64) error {
	defer c.change(h.inode)()
	if err := c.remember(h, offset, offset+length, keepSize); err != nil {
		return err
	}
	return h.PunchHole(offset, length)
}

func (c *cache) sync(inode uint64) {
	defer c.change(inode)()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.makeDurable(inode)
}

func (c *cache) makeDurable(inode uint64) {
	f := c.files[inode]
	if f == nil {
		return
	}
	f.sizes = nil
	maps.DeleteFunc(f.pages, func(_ int64, p dirtyPage) bool { return !p.stranded })
	if len(f.pages) == 0 {
		f.handle.release()
		delete(c.files, inode)
	}
}

func (c *cache) syncAll() {
	c.mu.Lock()
	inodes := slices.Collect(maps.Keys(c.files))
	c.mu.Unlock()
	for _, inode := range inodes {
		c.sync(inode)
	}
}

// strand marks a file's unsynced pages clean without writing them, which is
// what Linux does when an fsync fails.
func (c *cache) strand(inode uint64) {
	if f := c.files[inode]; f != nil {
		for index, p := range f.pages {
			f.pages[index] = dirtyPage{versions: p.versions[:1], stranded: true}
		}
	}
}

func (c *cache) strandAll() {
	for inode := range c.files {
		c.strand(inode)
	}
}

// drop forgets a file's clean pages, so that stranded ones show the medium.
func (c *cache) drop(inode uint64) error {
	defer c.change(inode)()
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.files[inode]
	if f == nil {
		return nil
	}
	info, err := f.handle.Stat()
	if err != nil {
		return err
	}
	for index, p := range f.pages {
		if p.stranded {
			err = errors.Join(err, f.putBack(p.versions[0], index, 0, PageSize, info.Size()))
			delete(f.pages, index)
		}
	}
	return errors.Join(err, f.handle.SetModTime(info.ModTime()))
}

var zeroPage = make([]byte, PageSize)

// putBack writes part of an earlier version of a page, without growing the file.
func (f *dirtyFile) putBack(version []byte, index, from, to, size int64) error {
	if version == nil {
		version = zeroPage
	}
	if to = min(to, size-index*PageSize); from >= to {
		return nil
	}
	_, err := f.handle.WriteAt(version[from:to], index*PageSize+from)
	return err
}

func (c *cache) cut(rng *rand.Rand, loss Loss) (err error) {
	for _, f := range c.oldestFirst() {
		err = errors.Join(err, f.cut(rng, loss))
		f.handle.release()
	}
	clear(c.files)
	return err
}

// pick chooses one of n earlier states, or n for the latest.
func pick(rng *rand.Rand, loss Loss, n int) int {
	switch {
	case loss == LoseEverything:
		return 0
	case loss == LoseSome && n > 0 && rng.IntN(2) == 0:
		return rng.IntN(n)
	default:
		return n
	}
}

func (f *dirtyFile) cut(rng *rand.Rand, loss Loss) error {
	info, err := f.handle.Stat()
	if err != nil {
		return err
	}
	// Files differ, so that one can come through whole beside one that is shredded.
	if loss == LoseSome {
		loss = []Loss{LoseEverything, LoseSome, LoseSome, LoseData, LoseNothing}[rng.IntN(5)]
	}
	size := append(f.sizes, info.Size())[pick(rng, loss, len(f.sizes))]
	modTime := []time.Time{f.modTime, info.ModTime()}[pick(rng, loss, 1)]
	if loss == LoseData {
		loss = LoseEverything
	}
	err = f.handle.Truncate(size)
	for _, index := range slices.Sorted(maps.Keys(f.pages)) {
		p, step := f.pages[index], int64(PageSize)
		if loss == LoseSome && rng.IntN(3) == 0 {
			step = SectorSize
		}
		for from := int64(0); from < PageSize; from += step {
			version := 0
			if !p.stranded {
				version = pick(rng, loss, len(p.versions))
			}
			if version < len(p.versions) {
				err = errors.Join(err, f.putBack(p.versions[version], index, from, from+step, size))
			}
		}
	}
	return errors.Join(err, f.handle.SetModTime(modTime))
}
