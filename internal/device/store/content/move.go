package content

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"vouch/internal/device/store/quarantine"
	"vouch/internal/device/store/record"
	"vouch/internal/disk"
)

// Where there is no room for a copy, pages are moved.

// leastStep is the least that is moved for one fsync. An edit no larger is just copied.
const leastStep = 64 << 10

// moveStep returns how many bytes of an overlay are in two places at a time, if it gives them up once its body durably
// has them, and otherwise zero. An earlier edit that is not settled may yet be repeated over them, so it has to be tidied first. It needs v.mu.
func (v *Version) moveStep(b *body) (int64, error) {
	if !v.state.Overlay {
		return 0, nil
	}
	s, bytes := v.store, v.sideBytes()
	if bytes <= leastStep {
		return 0, nil
	}
	switch room := RoomOn(s.cfg.Disk); {
	case bytes <= room.Spare(), bytes <= min(blockSize, room.Free/2):
		return 0, nil
	case !v.state.Applied && v.keepsMoreThan(max(room.Spare(), min(blockSize, room.Free/2))):
		return 0, fmt.Errorf("%d bytes are needed and %d can be spared: %w", bytes, max(0, room.Spare()), syscall.ENOSPC)
	case !v.followsUnsettled(b):
		return min(blockSize, max(leastStep, pageCeiling(room.Free/4))), nil
	case bytes <= blockSize:
		return 0, fmt.Errorf("%d bytes are needed and %d are free: %w", bytes, room.Free, syscall.ENOSPC)
	}
	return 0, s.checkFits(bytes)
}

// keepsMoreThan reports whether a move would leave more than so many bytes in two places. It needs v.mu.
func (v *Version) keepsMoreThan(bytes int64) bool {
	layout, gap := v.state.Current, record.Sum(zeroPage[:])
	for run := range layout.Runs(0, layout.Size) {
		for page := run.Offset / pageSize; run.Source >= record.SideA && page*pageSize < run.End; page++ {
			if _, sum := layout.Page(page); sum != gap {
				continue
			} else if !v.wouldBeMissed(run) {
				bytes -= run.End - run.Offset
			}
			break
		}
		if bytes < 0 {
			return true
		}
	}
	return false
}

func (v *Version) followsUnsettled(b *body) bool {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	for other := range b.versions {
		if other != v && other.unsettled {
			return true
		}
	}
	return false
}

// mover copies a side's runs. If it has a step, it frees that much at a time, each time after a sync of the body.
type mover struct {
	v      *Version
	body   disk.File
	step   int64
	copied []record.Run
	bytes  int64
}

func (m *mover) copy(run record.Run) error {
	if m.step == 0 {
		return m.v.copyRun(m.body, run)
	}
	for part := run; part.Offset < run.End; part.Offset = part.End {
		part.End = min(run.End, part.Offset+m.step-m.bytes)
		if err := m.v.copyRun(m.body, part); err != nil {
			return err
		}
		if m.copied, m.bytes = append(m.copied, part), m.bytes+pageCeiling(part.End)-part.Offset; m.bytes >= m.step {
			if err := m.free(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *mover) free() error {
	if err := m.body.Sync(); err != nil {
		return err
	}
	for _, run := range m.copied {
		if side, err := m.v.side(run.Source).open(0); err == nil && m.v.wouldBeMissed(run) {
			_ = side.PunchHole(run.Offset, run.End-run.Offset) // Tidy frees it otherwise.
		}
	}
	m.copied, m.bytes = nil, 0
	return nil
}

// wouldBeMissed reports whether readWritten can tell that a run has been freed.
func (v *Version) wouldBeMissed(run record.Run) bool {
	data, giveBack := v.store.borrow(int(run.End - run.Offset))
	defer giveBack()
	n, err := v.side(run.Source).read(data, run.Offset)
	return err == nil && !anyPage(data[:n], sumsAsGap)
}

// readWritten reads a side's pages unverified. Those that an Apply has moved come from the body.
func (v *Version) readWritten(source record.Source, p []byte, offset int64) (int, error) {
	n, err := v.side(source).read(p, offset)
	if !v.state.Overlay || !v.state.Applied {
		return n, err
	}
	for at := 0; at < n && err == nil; at += pageSize {
		page, start := p[at:min(at+pageSize, n)], offset+int64(at)
		if v.state.Current.Match(start, page) {
			continue
		}
		moved := make([]byte, len(page)) // A power cut may leave a page half freed.
		if _, err = v.body.file.read(moved, start); isZero(page) || v.state.Current.Match(start, moved) {
			copy(page, moved)
		}
	}
	return n, err
}

// moveAside puts a draft's own pages in quarantine as they lie, which takes no room.
// Of an overlay that keeps only the changes.
func (d *Draft) moveAside(reason string) (quarantine.Item, error) {
	v := d.v
	if v.state.Overlay {
		reason += quarantine.OnlyChangedBlocks
	} else if sound, _ := v.copyVerified(nil, d.ReadAt); !sound {
		reason += quarantine.Unsound
	}
	if err := v.gatherOnSideA(); err != nil {
		return quarantine.Item{}, err
	}
	return v.withRecipe(v.quarantine().Move(v.currentName().Path, reason, v.sides[0].name))
}

// gatherOnSideA changes no page that the draft reads.
func (v *Version) gatherOnSideA() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	file, err := v.sides[0].open(os.O_CREATE)
	if err != nil {
		return err
	}
	v.hasSide[0] = v.state.Overlay
	layout := v.state.Current
	for run := range layout.Runs(0, layout.Size) {
		switch run.Source {
		case record.SideA:
		case record.SideB:
			err = v.copyRun(file, run)
		default:
			err = file.PunchHole(run.Offset, pageCeiling(run.End)-run.Offset)
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(file.Truncate(layout.Size), file.Sync())
}

// LinkAside is SetAside for a whole, applied version on a disk with no room for a copy. The caller must then give up its body.
func (v *Version) LinkAside(reason string) (quarantine.Item, error) {
	defer v.Retain().Close()
	if !v.isFlat() || !v.isCurrent() || v.body.partial.Load() {
		return quarantine.Item{}, syscall.ENOSPC
	}
	if sound, _ := v.copyVerified(nil, v.ReadAt); !sound {
		reason += quarantine.Unsound
	}
	return v.quarantine().Link(v.currentName().Path, reason, Path(v.Manifest().Body))
}
