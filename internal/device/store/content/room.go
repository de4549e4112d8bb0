package content

import (
	"fmt"
	"syscall"

	"vouch/internal/device/store/record"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// Whatever the client writes of its own accord asks for room first. Work that fills
// the disk, fails and starts again would keep people's own saves from succeeding.

// maxReserveBytes of the disk, or a twentieth of a small one, are left for those saves.
const maxReserveBytes = 2 << 30

// So are maxReserveFiles inodes, or an eighth of a few.
const maxReserveFiles = 1 << 16

// Need is the room that some work takes: while it lasts, and for good.
type Need struct{ Peak, Growth int64 }

// Room is what a disk has free.
type Room struct{ Free, Reserve, FreeFiles, ReserveFiles int64 }

// RoomOn takes a disk that cannot say to have room: a write then finds out.
func RoomOn(fsys disk.FS) Room {
	space, err := fsys.Space()
	if err != nil {
		return Room{Free: 1 << 62, FreeFiles: 1 << 62}
	} else if space.Files == 0 {
		space.FreeFiles = 1 << 62
	}
	return Room{
		int64(min(space.Free, 1<<62)), int64(min(maxReserveBytes, space.Total/20)),
		int64(min(space.FreeFiles, 1<<62)), int64(min(maxReserveFiles, space.Files/8)),
	}
}

// SpareFiles is Spare for inodes.
func (r Room) SpareFiles() int64 { return r.FreeFiles - r.ReserveFiles }

// Spare is the room outside the reserve. It is negative within it.
func (r Room) Spare() int64 { return r.Free - r.Reserve }

// Admit fails with ENOSPC for work that would take the reserve. What gives nearly all
// of its room back may borrow half of what is free, so that a crowded disk stays current.
func (r Room) Admit(need Need) error {
	if need.Peak <= r.Spare() || need.Peak <= r.Free/2 && need.Growth <= r.Free/64 {
		return nil
	}
	return fmt.Errorf("%d bytes are needed and %d can be spared: %w", need.Peak, max(0, r.Spare()), syscall.ENOSPC)
}

// checkFits is for the copies that a save calls for, which may take the reserve. A small one just tries.
func (s *Store) checkFits(bytes int64) error {
	if bytes <= blockSize {
		return nil
	}
	if free := RoomOn(s.cfg.Disk).Free; free < bytes+blockSize {
		return fmt.Errorf("%d bytes are needed and %d are free: %w", bytes, free, syscall.ENOSPC)
	}
	return nil
}

// BytesOf returns what some content takes on a disk.
func BytesOf(c *wire.Content) int64 { return int64(c.GetSize()) - HolesIn(c) }

// NeedToDownload returns what Download and Apply take. have is the whole base, or nil.
func NeedToDownload(have, want *wire.Content) Need {
	need := Need{Peak: BytesOf(want), Growth: BytesOf(want) - BytesOf(have)}
	if have == nil || !MostlyUnchanged(have, want) {
		return need
	}
	need.Peak = 0
	for block := range blockCount(want) {
		if !IsHole(want, block) && !hasBlock(have, block, want.BlockHash(block)) {
			need.Peak += int64(want.BlockLength(block))
		}
	}
	return need
}

// sideBytes needs v.mu.
func (v *Version) sideBytes() (bytes int64) {
	for run := range v.state.Current.Runs(0, v.state.Current.Size) {
		if run.Source >= record.SideA {
			bytes += run.End - run.Offset
		}
	}
	return bytes
}

// copyBytes returns about what a copy of the version takes. Of a file on demand it counts only the edits.
func (v *Version) copyBytes() int64 {
	v.mu.RLock()
	defer v.mu.RUnlock()
	switch {
	case v.flat && v.body.partial.Load():
		return 0
	case v.flat:
		return BytesOf(v.content)
	case v.base == nil:
		return v.sideBytes()
	}
	return min(v.size(), v.sideBytes()+v.base.copyBytes())
}
