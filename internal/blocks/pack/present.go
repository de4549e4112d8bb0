package pack

import (
	"fmt"
	"io/fs"
	"os"

	"vouch/internal/disk"
	"vouch/internal/wire"
)

// The index, the page cache and an open file all outlive the disk and what is on it.
// So no answer counts as a copy for a commit until the disk itself has had a part in it.

// backing is what the disk has shown during one call.
type backing struct {
	*Store
	lengths map[uint32]int64 // Of the packs that it has.
	reads   bool             // The medium has given a page.
}

// check returns a good copy's entry once the disk backs it, and otherwise what a read from the medium finds.
func (b *backing) check(key wire.BlockKey, e entry) (entry, error) {
	if e.state() != wire.CopyState_GOOD || b.has(e) {
		return e, nil
	}
	if err := b.dropCaches([]wire.BlockKey{key}); err != nil {
		return e, err
	}
	return b.verify(key)
}

func (b *backing) has(e entry) bool {
	end := int64(e.offset) + headerSize + int64(e.length)
	if b.reads && end <= b.lengths[e.pack] {
		return true
	}
	path := b.info(e.pack).id.path()
	info, err := b.fs.Lstat(path)
	if err != nil {
		return false
	}
	b.lengths[e.pack], b.reads = info.Size(), b.reads || b.readsPage(path, int64(e.offset))
	return b.reads && end <= info.Size()
}

func (s *Store) readsPage(path string, offset int64) bool {
	file, err := s.fs.OpenFile(path, os.O_RDONLY|disk.Direct, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	n, _ := file.ReadAt(disk.DirectBuffer(disk.PageSize), offset&^(disk.PageSize-1))
	return n > 0
}

// checkNamed fails if an open pack is no longer the file that has its name.
func (s *Store) checkNamed(w *writer) error {
	open, err := w.file.Stat()
	if err != nil {
		return err
	}
	named, err := s.fs.Lstat(w.id.path())
	if err == nil && disk.StatOf(named).Inode != disk.StatOf(open).Inode {
		err = fmt.Errorf("%s has been replaced: %w", w.id.path(), fs.ErrNotExist)
	}
	s.noteEmptied(err)
	return err
}

// CheckPresent lets an idle store find that its disk has been emptied, by its newest pack.
func (s *Store) CheckPresent() {
	newest := s.info(s.LastPack())
	if _, err := s.fs.Lstat(newest.id.path()); newest.live > 0 && s.info(newest.id.number).live > 0 { // Else it may have been rewritten.
		s.noteEmptied(err)
	}
}

// noteEmptied has the index rebuilt if it names what is gone.
func (s *Store) noteEmptied(err error) {
	if disk.IsAbsence(err) {
		s.index.markDamaged(err)
	}
}
