package content

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"syscall"
	"time"

	"vouch/internal/device/store/quarantine"
	"vouch/internal/device/store/sectors"
	"vouch/internal/disk"
)

// UnreadablePatience is how long a disk may refuse to read the only copy of
// something. It may just be unplugged, and giving up would keep nothing.
const UnreadablePatience = 10 * time.Minute

// fillPatience is how long quarantine waits for the servers.
const fillPatience = 5 * time.Second

// SetAside durably copies what is left of the version to quarantine. If the disk
// refuses to read some of it, that fails with ErrUnreadable until patience runs out.
func (v *Version) SetAside(reason string) (quarantine.Item, error) {
	return v.setAside(reason, v.ReadAt)
}

func (v *Version) quarantine() *quarantine.Store {
	return v.store.quarantineFor(v.currentName())
}

func (s *Store) quarantineFor(name Name) *quarantine.Store {
	return s.cfg.Quarantine.In(name.Folder).From(name.File)
}

// verifiedRead is the ReadAt of a version or a draft.
type verifiedRead func(ctx context.Context, p []byte, offset int64) (int, error)

func (v *Version) setAside(reason string, read verifiedRead) (quarantine.Item, error) {
	defer v.Retain().Close()
	if err := v.store.checkFits(v.copyBytes()); err != nil {
		return quarantine.Item{}, err
	}
	kept, path := v.quarantine(), v.currentName().Path
	if !v.fillGaps() {
		return v.withRecipe(kept.Keep(path, reason+quarantine.OnlyChangedBlocks, v.copyRemains))
	}
	return kept.KeepWithNote(path, reason, func(file disk.File) (string, error) {
		if sound, err := v.copyVerified(file, read); sound || err != nil {
			return "", err
		}
		if err := file.Truncate(0); err != nil {
			return "", err
		}
		return quarantine.Unsound, v.copyRemains(file)
	})
}

// copyVerified stops at the first block that is not what was written. An item may be restored, so
// rot in the file beneath an edit is repaired on the way. With a nil file it only reads.
func (v *Version) copyVerified(file disk.File, read verifiedRead) (sound bool, _ error) {
	v.mu.RLock()
	size, isEdit := v.size(), !v.flat && v.base != nil
	v.mu.RUnlock()
	buffer, giveBack := v.store.borrow(int(min(blockSize, size)))
	defer giveBack()
	for offset := int64(0); offset < size; offset += blockSize {
		data := buffer[:min(blockSize, size-offset)]
		_, err := read(offline, data, offset)
		if err != nil && isEdit {
			ctx, cancel := context.WithTimeout(v.store.ctx, fillPatience)
			_, err = read(ctx, data, offset)
			cancel()
		}
		if err != nil {
			return false, nil
		}
		if file != nil && !isZero(data) {
			if _, err := file.WriteAt(data, offset); err != nil {
				return false, err
			}
		}
	}
	if file == nil {
		return true, nil
	}
	return true, file.Truncate(size)
}

// size needs v.mu.
func (v *Version) size() int64 {
	if v.flat {
		return int64(v.content.Size)
	}
	return v.state.GetCurrent().GetSize()
}

// fillGaps fetches what an edit of a modest file kept on demand never read, and
// reports whether all of it is here. Restoring the holes would publish them.
func (v *Version) fillGaps() bool {
	if base := v.retainBase(); base != nil {
		defer base.Close()
		return base.fillGaps()
	}
	if !v.isFlat() || !v.body.partial.Load() {
		return true
	}
	ctx, cancel := context.WithTimeout(v.store.ctx, fillPatience)
	defer cancel()
	for block := range blockCount(v.content) {
		if IsHole(v.content, block) {
			continue
		}
		if absent, err := v.looksAbsent(block); (absent || inconclusive(err)) && (v.content.Size > maxWholeEvidence || v.checkBlock(ctx, block) != nil) {
			return false
		}
	}
	return true
}

// salvage fills p by a read at an offset into it. What the disk refuses is read
// again by the page, so that a bad sector costs no more than its own.
func salvage(p []byte, read func(p []byte, at int) (int, error)) (failure error) {
	if _, err := read(p, 0); err == nil {
		return nil
	}
	for at := 0; at < len(p); at += pageSize {
		_, err := read(p[at:min(at+pageSize, len(p))], at)
		failure = weakest(failure, err)
	}
	return failure
}

func (v *Version) copyRemains(file disk.File) error {
	err := v.copyTo(file)
	if !errors.Is(err, ErrUnreadable) || inconclusive(err) {
		return err
	}
	if v.unreadableSince.CompareAndSwap(nil, new(time.Now())); time.Since(*v.unreadableSince.Load()) >= UnreadablePatience && sectors.Works(v.store.cfg.Disk) {
		return nil
	}
	return err
}

var errWhole = errors.New("it is whole")

// SetAsideIfDamaged keeps a version that the servers have, if its bytes have changed
// here. The copy is what is judged, since a repair may be under way.
func (v *Version) SetAsideIfDamaged(ctx context.Context, reason string) error {
	defer v.Retain().Close()
	s := v.store
	err := sectors.Try(s.cfg.Disk, func() error { return v.Check(ctx, nil) })
	if errors.Is(err, sectors.ErrBad) {
		return nil // A bad sector is nobody's work.
	} else if !errors.Is(err, ErrUnavailable) {
		return err
	}
	_, err = v.quarantine().Keep(v.currentName().Path, reason, func(file disk.File) error {
		if err := v.copyRemains(file); err != nil {
			return err
		}
		copied, err := manifestFrom(file, int64(v.content.Size))
		if err == nil && bytes.Equal(copied.Content.Hashes, v.content.Hashes) {
			return errWhole
		}
		return err
	})
	if errors.Is(err, errWhole) {
		return nil
	}
	return err
}

// SetAside durably puts what is left of the draft in quarantine, then discards it.
func (d *Draft) SetAside(reason string) (item quarantine.Item, err error) {
	_ = d.Stored()
	v, s := d.v, d.v.store
	v.mu.RLock()
	ended, movable := d.ended, d.isItsBody()
	v.mu.RUnlock()
	if ended {
		return item, ErrEnded
	}
	if movable { // That takes no room, and keeps even what the record missed.
		note := ""
		if sound, _ := v.copyVerified(nil, d.ReadAt); !sound {
			note = quarantine.Unsound
		}
		item, err = v.quarantine().Move(v.currentName().Path, reason+note, Path(v.ID()))
	}
	if !movable || errors.Is(err, fs.ErrNotExist) { // An attempt that failed late may have moved it.
		bytes := v.copyBytes()
		if err = RoomOn(s.cfg.Disk).Admit(Need{bytes, bytes}); err == nil {
			item, err = v.setAside(reason, d.ReadAt)
		}
		if errors.Is(err, syscall.ENOSPC) {
			item, err = d.moveAside(reason)
		}
	}
	if err != nil {
		return item, err
	}
	d.Discard()
	_ = s.journal.Sync() // At worst it is set aside twice.
	return item, nil
}

// CopyAside durably copies the draft to quarantine as it stands, and leaves it open.
func (d *Draft) CopyAside(reason string) (quarantine.Item, error) {
	_ = d.Stored()
	return d.v.setAside(reason, d.ReadAt)
}

// isItsBody reports whether one plain file holds the draft and nothing else.
func (d *Draft) isItsBody() bool { return !d.v.state.Overlay && d.v.state.Synced == nil }

// scrap takes bytes that the draft no longer has out of a body that SetAside would move.
func (d *Draft) scrap(cut func(disk.File) error) {
	if !d.isItsBody() {
		return
	}
	if file, err := d.v.body.file.open(0); err == nil {
		_ = cut(file) // No read depends on it.
	}
}

// Name returns the last that it was given.
func (d *Draft) Name() Name { return d.v.currentName() }
