package index

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"
)

// Sync makes every committed change durable. Concurrent calls share one fsync.
func (x *Index) Sync() error { return x.syncs.Do(x.syncIfChanged) }

// Position is that which the change in hand will have. It needs the guard held.
func (x *Index) Position() uint64 { return x.stamp.position + 1 }

// SyncUpTo is Sync for a caller that needs no change past a position.
func (x *Index) SyncUpTo(position uint64) error {
	return x.syncs.DoUnless(func() bool { return x.testified.Load() >= max(position, 1) && !x.failing.Load() }, x.syncIfChanged)
}

func (x *Index) syncIfChanged() error {
	x.mu.Lock()
	wanted := x.stamp.position
	x.mu.Unlock()
	x.syncMu.Lock()
	defer x.syncMu.Unlock()
	if x.durable >= wanted && x.durable > 0 {
		return nil
	}
	return x.sync()
}

// Check rewrites the files if someone has replaced, cut or removed them, or they would be slow to open.
func (x *Index) Check() error {
	x.syncMu.Lock()
	defer x.syncMu.Unlock()
	x.writeMu.Lock()
	usable := x.usable(calmLogBytes)
	x.writeMu.Unlock()
	if usable {
		return nil
	}
	return x.rewrite()
}

// Reserve keeps room ahead of both copies, so that a full disk can still record changes. It reports false if little is left.
func (x *Index) Reserve() bool {
	x.syncMu.Lock()
	defer x.syncMu.Unlock()
	x.writeMu.Lock()
	defer x.writeMu.Unlock()
	return x.main.reserve() && (x.spare == nil || x.spare.reserve())
}

func (c *copyFile) reserve() bool {
	if c == nil || c.reserved-c.size >= reserveBytes/2 {
		return true
	}
	if err := c.Reserve(c.size, reserveBytes); !errors.Is(err, syscall.ENOSPC) { // Any other error is for a write to find.
		c.reserved = c.size + reserveBytes
	}
	return c.reserved-c.size >= reserveBytes/8
}

// Rewrite replaces both files from memory, which also cures any rot in them.
func (x *Index) Rewrite() error {
	x.syncMu.Lock()
	defer x.syncMu.Unlock()
	return x.rewrite()
}

// Close makes everything durable.
func (x *Index) Close() error {
	x.syncMu.Lock()
	defer x.syncMu.Unlock()
	err := x.sync()
	x.replaceMain(nil)
	x.replaceSpare(nil)
	if x.witness != nil {
		_ = x.witness.Close()
	}
	return err
}

// usable reports whether the files may still be appended to. The caller holds writeMu.
func (x *Index) usable(logBytes int64) bool {
	return x.intact(x.main) && x.intact(x.spare) && x.main.size-x.main.tableBytes <= max(logBytes, x.main.tableBytes/4)
}

func (x *Index) intact(c *copyFile) bool {
	if c == nil {
		return false
	}
	info, err := x.disk.Lstat(c.name)
	if err != nil || inodeOf(info) != c.inode || info.Size() != c.size {
		return false
	}
	found := c.probe
	if _, err := c.ReadAt(found[:], c.probeAt); err != nil || found != c.probe {
		c.inode = 0
		return false
	}
	c.moveProbe()
	return true
}

func (c *copyFile) moveProbe() {
	c.probeAt = c.size - int64(len(c.probe))
	_, _ = c.ReadAt(c.probe[:], c.probeAt) // A failure shows at the next check.
}

// takeUnsynced writes out what is committed, and returns all since the last call.
// The caller holds writeMu.
func (x *Index) takeUnsynced() ([][]byte, stamp) {
	flushed := x.flush()
	x.mu.Lock()
	defer x.mu.Unlock()
	frames := x.unsynced
	x.unsynced = nil
	return frames, flushed
}

func (x *Index) sync() error {
	x.writeMu.Lock()
	frames, flushed := x.takeUnsynced()
	main := x.main
	usable := x.usable(busyLogBytes)
	x.writeMu.Unlock()
	if !usable {
		return x.rewrite()
	}
	changes, stored := slices.Concat(frames...), make(chan bool, 1)
	go func() { stored <- x.storeTail(changes) }()
	err := main.Sync()
	hasTail := <-stored
	if err != nil { // The pages may be gone although they read back, so only a new file will do.
		return x.rewrite()
	}
	if x.spare.append(changes) != nil {
		x.replaceSpare(nil)
	}
	x.testify(flushed, hasTail)
	return nil
}

func (x *Index) rewrite() (err error) {
	defer func() { x.failing.Store(err != nil) }()
	x.replaceSpare(nil) // Until this succeeds, every Sync comes back here.
	x.durable = 0
	if err := x.disk.Mkdir(directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("write the index: %w", err)
	}

	x.guard.Lock()
	x.writeMu.Lock()
	pages := x.table.freeze()
	x.mu.Lock()
	at, unwritten := x.stamp, x.unwritten
	x.unwritten, x.unsynced = nil, nil
	x.mu.Unlock()
	x.guard.Unlock()
	if x.main != nil && x.main.append(unwritten) != nil {
		_ = x.main.Close()
		x.main = nil
	}
	x.writeMu.Unlock()

	main, err := x.writeCopy(mainName, at, pages)
	if errors.Is(err, syscall.ENOSPC) && x.disk.Remove(spareName) == nil {
		main, err = x.writeCopy(mainName, at, pages) // The spare is also the room for this.
	}
	if err == nil {
		err = x.install(main)
	}
	if err == nil {
		err = errors.Join(x.disk.SyncDir(directory), x.disk.SyncDir("."))
	}
	if err != nil {
		return fmt.Errorf("write the index: %w", err)
	}
	x.testify(at, false)
	x.dropTails()
	if spare, err := x.writeCopy(spareName, at, pages); err == nil {
		x.replaceSpare(spare)
		if x.disk.Rename(spareName+newSuffix, spareName) != nil || x.disk.SyncDir(directory) != nil {
			x.replaceSpare(nil)
		}
	}
	return nil
}

// install moves appending over to a new main copy, with the changes made while it was written.
func (x *Index) install(main *copyFile) error {
	x.writeMu.Lock()
	defer x.writeMu.Unlock()
	x.mu.Lock()
	since := x.unsynced
	x.mu.Unlock()
	err := main.append(slices.Concat(since...))
	if err == nil {
		err = x.disk.Rename(mainName+newSuffix, mainName)
	}
	if err == nil {
		x.main, main = main, x.main
	}
	if main != nil {
		_ = main.Close()
	}
	return err
}

// writeCopy returns a durable table under a temporary name.
func (x *Index) writeCopy(name string, at stamp, pages []page) (*copyFile, error) {
	_ = x.disk.Remove(name + newSuffix)
	file, err := x.disk.OpenFile(name+newSuffix, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	size, err := writeTable(file, at, pages)
	if err == nil {
		err = file.Sync()
	}
	info, statErr := file.Stat()
	if err = errors.Join(err, statErr); err != nil {
		_ = file.Close()
		_ = x.disk.Remove(name + newSuffix)
		return nil, err
	}
	return newCopyFile(file, name, info, size), nil
}

func (x *Index) replaceMain(main *copyFile) {
	x.writeMu.Lock()
	defer x.writeMu.Unlock()
	if x.main != nil {
		_ = x.main.Close()
	}
	x.main = main
}

func (x *Index) replaceSpare(spare *copyFile) {
	if x.spare != nil {
		_ = x.spare.Close()
	}
	x.spare = spare
}
