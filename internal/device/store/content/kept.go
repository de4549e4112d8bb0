package content

import (
	"errors"

	"vouch/internal/device/store/record"
	"vouch/internal/wire"
)

// An edit is applied in place, so the blocks that older versions still need are kept beside the body.

// prepare saves from a body what its other versions are about to lose.
func (v *Version) prepare(b *body) error {
	s := v.store
	readers, passed, lasting := v.othersOn(b)
	losing, bytes := v.aboutToLose(b, readers)
	if err := s.checkFits(bytes); err != nil {
		return err
	}
	for _, lost := range losing {
		data, giveBack := s.borrow(lost.length)
		_, err := b.file.read(data, lost.offset) // Whoever reads the copy verifies it.
		if err == nil {
			err = s.keep(b, lost.hash, data, lasting)
		}
		giveBack()
		if err != nil {
			return err
		}
	}
	for _, other := range passed {
		if err := other.log(&record.Entry{Fork: true}); err != nil {
			return err
		}
	}
	return v.log(&record.Entry{Apply: true, Sealed: v.frozenIn(b)})
}

type storedBlock struct {
	hash   wire.Hash
	offset int64
	length int
}

// aboutToLose lists, once each, the blocks of readers that applying v would take from a body.
func (v *Version) aboutToLose(b *body, readers []*wire.Content) (losing []storedBlock, bytes int64) {
	listed := map[wire.Hash]bool{}
	for _, reader := range readers {
		for block := range blockCount(reader) {
			hash, length := reader.BlockHash(block), reader.BlockLength(block)
			_, kept := b.kept[hash]
			if kept || listed[hash] || hasBlock(v.content, block, hash) || IsHole(reader, block) ||
				blockStart(block)+int64(length) <= v.state.Current.Intact {
				continue
			}
			listed[hash], losing = true, append(losing, storedBlock{hash, blockStart(block), length})
			if !b.partial.Load() {
				bytes += int64(length)
			}
		}
	}
	return losing, bytes
}

// othersOn returns what else is read from a body, the versions and overlays that
// it is about to move on from, and whether any of that must survive a power cut.
func (v *Version) othersOn(b *body) (readers []*wire.Content, passed []*Version, lasting bool) {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	for other := range b.versions {
		if !other.flat {
			continue
		}
		opens, before := other.opens, len(passed)
		for child := range other.children {
			if child == v {
				opens--
			} else {
				passed = append(passed, child)
			}
		}
		journaled := other.queued() || len(passed) > before
		if other.journaled && !other.state.Forked {
			passed = append(passed, other)
		}
		if journaled || opens > 0 {
			readers, lasting = append(readers, other.content), lasting || journaled
		}
	}
	return readers, passed, lasting
}

// keep stores a block beside its body. The caller holds the body's lock. One that must
// last gets its name only once it is whole: a torn one would hide the good bytes after a restart.
func (s *Store) keep(b *body, hash wire.Hash, data []byte, lasting bool) error {
	file := s.lazy(draftPath(b.id, keepingSuffix))
	defer file.close()
	err := file.write(data, 0)
	if err == nil && lasting {
		err = file.sync()
	}
	if err == nil {
		err = s.cfg.Disk.Rename(file.name, b.keptPath(hash))
	}
	if err == nil && lasting {
		err = s.cfg.Disk.SyncDir(draftsDir)
	}
	if err != nil {
		return errors.Join(err, s.removeFile(file.name))
	}
	s.noteKept(b, hash)
	return nil
}

func (s *Store) noteKept(b *body, hash wire.Hash) {
	if b.kept == nil {
		b.kept = map[wire.Hash]struct{}{}
	}
	b.kept[hash] = struct{}{}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.swept[b] = struct{}{}
}
