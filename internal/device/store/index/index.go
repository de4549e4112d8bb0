// Package index is a device's durable, checksummed, ordered map.
//
// All of it lives in memory, so reading never fails and no fault of the disk
// can harm a running client: the files are only a way to get the map back, and
// are written anew whenever they are in doubt. There are two copies, so that
// one rotten page costs nothing. A witness outside the index's directory
// remembers how far the index had got, which exposes one that was rolled back.
package index

import (
	"bytes"
	"errors"
	"io/fs"
	"iter"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"vouch/internal/disk"
	"vouch/internal/gather"
)

const (
	directory   = "index"
	mainName    = directory + "/main"
	spareName   = directory + "/spare"
	witnessName = "index.witness"
	newSuffix   = ".new"

	// This many bytes of changes may always follow the table before it is rewritten. Replaying
	// them costs a start 20 ms a megabyte, so Check, which runs in a lull, allows fewer.
	busyLogBytes = 2 << 20
	calmLogBytes = 256 << 10

	// reserveBytes is room for a few thousand changes.
	reserveBytes = 2 << 20

	// Packing copies the whole table, so it waits until about a tenth has moved.
	movedBytesPerChapter = 24 << 10
	minMovedBytes        = 1 << 20
)

// Condition is what Open found.
type Condition int

const (
	// Sound: every change that was ever synced is there.
	Sound Condition = iota
	// Stale: the map is a true earlier state, but later changes are lost.
	Stale
	// Absent: the map is empty, being new, deleted or damaged beyond use.
	Absent
)

// Index is the map. Get, From, Put, Delete and Commit need the guard held;
// Flush works either way, and the other methods need it free.
type Index struct {
	disk     disk.FS
	preceded bool
	stale    uint64 // The lineage of what Open found, if that was stale.
	run      uint64

	guard    sync.Locker
	table    table
	change   []byte // Pairs since the last Commit.
	isSlight bool
	pressing uint64 // The position of the last change that was not slight.

	mu        sync.Mutex // Guards the next three. Never held across I/O.
	stamp     stamp
	unwritten []byte   // Frames that Flush has yet to take.
	unsynced  [][]byte // Frames that Flush wrote, and the spare lacks.

	writeMu sync.Mutex  // Guards main. Taken after the guard.
	main    *copyFile   // Nil when a write has failed.
	failing atomic.Bool // The last rewrite did.

	syncMu  sync.Mutex // Guards the rest.
	syncs   gather.Rounds
	spare   *copyFile // Nil when it is in doubt.
	witness disk.File
	told    stamp  // The last that the witness was.
	tails   int64  // How many it has been given.
	durable uint64 // Zero during a rewrite, and after one that failed.

	testified, flushed atomic.Uint64
}

// copyFile is one of the two copies, open for appending.
type copyFile struct {
	disk.File
	name             string
	inode            uint64
	tableBytes, size int64
	reserved         int64 // The disk has room for it to grow this large.
	// probe is the bytes that ended it at the last check. If the file was cut
	// since, appending has restored its length but not those.
	probe   [frameHeader + 8]byte
	probeAt int64
}

// Open loads the index. id, a random number, names this run and any new lineage. It fails with
// ErrVersion, or if the disk cannot be read for now: an index taken for lost would send
// unsent saves to quarantine. Damage shows in the condition, and a full disk at Sync.
func Open(fsys disk.FS, guard sync.Locker, id uint64, told ...Testimony) (*Index, Condition, error) {
	x := &Index{disk: fsys, guard: guard, run: id, stamp: stamp{lineage: id}}
	witness, err := readFrames(fsys, witnessName, readWitness)
	if err != nil {
		return nil, Absent, err
	}
	seen := witness.seen
	x.preceded = seen != nil
	current := func(im *image) bool {
		return !slices.ContainsFunc(told, func(t Testimony) bool { return t.isAheadOf(im.stamp) }) && (seen == nil || im.follows(*seen))
	}
	best, err := readFrames(fsys, mainName, readImage)
	if err != nil {
		return nil, Absent, err
	}
	appendable := best != nil && best.whole && current(best)
	if !appendable {
		spare, err := readFrames(fsys, spareName, readImage)
		if err != nil && !errors.Is(err, ErrVersion) {
			return nil, Absent, err
		}
		if spare != nil && (best == nil || spare.stamp.position > best.stamp.position) {
			best = spare
		}
	}
	if best == nil {
		return x, Absent, nil
	}
	if !best.whole || current(best) { // One that is whole and behind was put back, and perhaps the files that it names too.
		witness.extend(best)
	}
	isCurrent := current(best)
	x.table, x.stamp = best.table, best.stamp
	x.stamp.run = x.table.lastRun()
	if !isCurrent {
		x.stale, x.stamp.lineage = x.stamp.lineage, id
		return x, Stale, nil
	}
	if appendable && best.whole && !best.isOld {
		x.main, x.spare = x.reopen(mainName, best), x.reopen(spareName, best)
	}
	return x, Sound, nil
}

// Preceded reports whether Open found a witness, which tells a lost index from a first one.
func (x *Index) Preceded() bool { return x.preceded }

// reopen returns nil unless the file has the image's length. The spare is only
// written after a successful sync, so a short one also casts doubt on what the
// main copy's cached pages say, and the next Sync rewrites both.
func (x *Index) reopen(name string, im *image) *copyFile {
	file, err := x.disk.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return nil
	}
	info, err := file.Stat()
	if err != nil || info.Size() != im.goodBytes {
		_ = file.Close()
		return nil
	}
	return newCopyFile(file, name, info, im.tableBytes)
}

func newCopyFile(file disk.File, name string, info fs.FileInfo, tableBytes int64) *copyFile {
	c := &copyFile{File: file, name: name, inode: inodeOf(info), tableBytes: tableBytes, size: info.Size()}
	c.moveProbe()
	return c
}

// Pack gathers the map in memory if changes have scattered it. It is for a lull.
func (x *Index) Pack() {
	x.guard.Lock()
	defer x.guard.Unlock()
	if x.table.moved < max(minMovedBytes, len(x.table.chapters)*movedBytesPerChapter) {
		return
	}
	x.table.moved = 0
	for chapter := 0; x.table.pack(chapter); chapter++ {
		x.guard.Unlock()
		x.guard.Lock() //nolint:staticcheck // Others get their turn in between.
	}
}

// Get returns key's value, or nil. It is valid until the next Put or Delete.
func (x *Index) Get(key []byte) []byte { return x.table.get(key) }

// From yields, in order, the pairs whose keys have prefix and are not below
// start. Nothing may be put or deleted meanwhile.
func (x *Index) From(prefix, start []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for key, value := range x.table.from(start) {
			if !bytes.HasPrefix(key, prefix) || !yield(key, value) {
				return
			}
		}
	}
}

// Put sets key's value. An empty value deletes it.
func (x *Index) Put(key, value []byte) {
	start := len(x.change)
	x.change = appendPair(x.change, key, value)
	pair := x.change[start:]
	if len(value) == 0 {
		pair = nil
	}
	if !x.table.set(key, pair) {
		x.change = x.change[:start]
	}
}

// Delete removes key, if it is there.
func (x *Index) Delete(key []byte) { x.Put(key, nil) }

// MarkSlight says that the change in hand only records work which a restart would do again.
func (x *Index) MarkSlight() { x.isSlight = true }

// IsPressing reports whether any other change is not yet durable. Both need the guard held.
func (x *Index) IsPressing() bool { return x.pressing > x.testified.Load() || x.failing.Load() }

// Commit ends a change: a crash keeps all of it or none. Call it before freeing
// the guard. It reports whether there was anything to commit.
func (x *Index) Commit() bool {
	isSlight := x.isSlight
	if x.isSlight = false; len(x.change) == 0 {
		return false
	}
	x.mu.Lock()
	if x.stamp.position++; x.stamp.run != x.run {
		x.noteRun()
		x.stamp.run = x.run
	}
	if !isSlight {
		x.pressing = x.stamp.position
	}
	x.unwritten = appendFrame(slices.Grow(x.unwritten, frameHeader+8+len(x.change)), changeFrame, int64(x.stamp.lineage), order.AppendUint64(nil, x.stamp.position), x.change)
	x.mu.Unlock()
	if x.change = x.change[:0]; cap(x.change) > 64<<10 {
		x.change = nil
	}
	return true
}

// Flush hands committed changes to the operating system, so that they outlive
// this process. It reports whether they are there, on a disk whose last sync
// worked. A failure is left for Sync to mend.
func (x *Index) Flush() bool {
	x.writeMu.Lock()
	defer x.writeMu.Unlock()
	x.flush()
	return x.main != nil && !x.failing.Load()
}

// FlushUpTo is Flush for a caller that needs no change past a position. It does not wait for others' writes.
func (x *Index) FlushUpTo(position uint64) bool {
	return x.flushed.Load() >= position && !x.failing.Load() || x.Flush()
}

func (x *Index) flush() (flushed stamp) {
	x.mu.Lock()
	frames := x.unwritten
	x.unwritten, flushed = nil, x.stamp
	if len(frames) > 0 {
		x.unsynced = append(x.unsynced, frames)
	}
	x.mu.Unlock()
	if x.main != nil && x.main.append(frames) != nil {
		_ = x.main.Close()
		x.main = nil
	} else if x.main != nil {
		x.flushed.Store(flushed.position)
	}
	return flushed
}

func (c *copyFile) append(frames []byte) error {
	if len(frames) == 0 {
		return nil
	}
	_, err := c.WriteAt(frames, c.size)
	c.size += int64(len(frames))
	return err
}

func inodeOf(info fs.FileInfo) uint64 { return disk.StatOf(info).Inode }
