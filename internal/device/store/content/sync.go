package content

import (
	"errors"
	"fmt"
	"path"
	"syscall"

	"vouch/internal/device/store/record"
	"vouch/internal/gather"
)

// maxSeparateSyncs is where one sync of the whole disk becomes cheaper than one for each file.
const maxSeparateSyncs = 32

// Sync makes the draft durable. Later writes leave this state intact until the next Sync.
func (d *Draft) Sync() error { return d.sync(false) }

// Mark syncs the draft and durably marks it as a finished save. The next change removes the mark.
func (d *Draft) Mark() error { return d.sync(true) }

// IsMarked reports whether a crash would leave the draft, as it stands, a finished save.
func (d *Draft) IsMarked() bool { return d.marked.Load() }

func (d *Draft) sync(mark bool) error {
	if err := d.Stored(); err != nil {
		return err
	}
	v, s := d.v, d.v.store
	v.mu.RLock()
	if v.content != nil {
		v.mu.RUnlock()
		return s.Sync(v)
	}
	defer v.mu.RUnlock()
	if d.ended {
		return ErrEnded
	}
	v.syncMu.Lock()
	defer v.syncMu.Unlock()
	if v.state.Synced == nil && !mark {
		return v.syncFirst()
	}
	// The bytes go first: once the entry is durable, the previous sync is no longer protected.
	if err := v.syncBytes(); err != nil {
		return err
	}
	if !v.state.Clean || mark && !v.state.Marked {
		if err := v.log(&record.Entry{Sync: true, Mark: mark}); err != nil {
			return err
		}
	}
	err := s.journal.Sync()
	d.unsure = err != nil
	d.marked.Store(v.state.Marked && err == nil)
	return err
}

// syncFirst waits for the disk only once. There is no previous sync to protect, and recovery verifies the bytes until an entry says that they are synced.
func (v *Version) syncFirst() error {
	if err := v.log(&record.Entry{Syncing: true}); err != nil {
		return err
	}
	if err := gather.Together(v.syncBytes, v.store.journal.Sync); err != nil {
		return err
	}
	return v.log(&record.Entry{Sync: true, Syncing: true})
}

// syncBytes makes all that a draft reads as durable.
func (v *Version) syncBytes() error {
	if v.base == nil {
		return v.syncSides(false)
	}
	return gather.Together(func() error { return v.syncSides(false) }, func() error { return v.store.syncData(v.store.unsynced(v.base)) })
}

// Sync makes versions and their names durable, with a few fsyncs however many they are.
func (s *Store) Sync(versions ...*Version) error {
	// No order is needed here: recovery verifies a version until an entry says that it was synced.
	return gather.Together(func() error { return s.syncData(s.unsynced(versions...)) }, s.journal.Sync)
}

// unsynced opens and returns those of the versions, and of what they read through, that are not durable.
func (s *Store) unsynced(versions ...*Version) []*Version {
	s.mu.Lock()
	defer s.mu.Unlock()
	var found []*Version
	seen := map[*Version]bool{}
	add := func(v *Version) {
		if !seen[v] && !v.durable.Load() && v.journaled {
			v.retain()
			found = append(found, v)
		}
		seen[v] = true
	}
	for _, v := range versions {
		for ; v != nil && !seen[v]; v = v.base {
			add(v)
			if v.state == nil { // It may be another name for a version that was just sealed.
				for other := range v.body.versions {
					if other.flat {
						add(other)
					}
				}
			}
		}
	}
	return found
}

// syncData makes versions durable, and closes them.
func (s *Store) syncData(versions []*Version) error {
	defer func() {
		for _, v := range versions {
			v.Close()
		}
	}()
	if len(versions) > maxSeparateSyncs {
		return s.syncTogether(versions)
	}
	var syncs []func() error
	for _, v := range versions {
		syncs = append(syncs, func() error {
			v.syncMu.Lock()
			defer v.syncMu.Unlock()
			if v.durable.Load() {
				return nil
			}
			if err := v.syncSides(true); err != nil {
				return err
			}
			return v.becomeDurable()
		})
	}
	return gather.Together(syncs...)
}

func (s *Store) syncTogether(versions []*Version) error {
	each := func(do func(*Version) error) error {
		for _, v := range versions {
			v.syncMu.Lock()
			var err error
			if !v.durable.Load() {
				err = do(v)
			}
			v.syncMu.Unlock()
			if err != nil {
				return err
			}
		}
		return nil
	}
	failures := s.failures.Load()
	if err := each(func(v *Version) error { return v.rewriteIfSuspect(true) }); err != nil {
		return err
	}
	if err := s.syncAllSince(failures); err != nil {
		return err
	}
	return each((*Version).becomeDurable)
}

// SyncAll syncs the whole disk. Nothing else may: the kernel reports a dropped
// page once, to whoever asks first, and its owner has to hear of it.
func (s *Store) SyncAll() error { return s.syncAllSince(s.failures.Load()) }

// syncAllSince also fails if another sync has, since the count was as given.
func (s *Store) syncAllSince(failures uint64) error {
	s.syncAllMu.Lock()
	defer s.syncAllMu.Unlock()
	if err := s.cfg.Disk.SyncAll(); err != nil {
		s.failures.Add(1)
		return err
	}
	if s.failures.Load() != failures {
		return fmt.Errorf("another sync of the disk has just failed: %w", syscall.EIO)
	}
	return nil
}

func (v *Version) becomeDurable() error {
	if err := v.log(&record.Entry{Sync: true}); err != nil {
		return err
	}
	v.durable.Store(true)
	return nil
}

func (v *Version) syncSides(sealed bool) error {
	if v.written == [2]bool{} {
		return nil
	}
	if err := v.rewriteIfSuspect(sealed); err != nil {
		return err
	}
	var syncs []func() error
	for i, side := range v.sides {
		if !v.written[i] {
			continue
		}
		switch syncs = append(syncs, side.sync); {
		case v.named[i]:
		case i > 0 || v.state.Overlay:
			syncs = append(syncs, func() error { return side.disk.SyncDir(path.Dir(side.name)) })
		case !v.store.isNamed(v.body):
			syncs = append(syncs, func() error { return v.store.syncName(v.body) })
		}
	}
	if err := gather.Together(syncs...); err != nil {
		return err
	}
	v.named = [2]bool{v.named[0] || v.written[0], v.named[1] || v.written[1]}
	v.written, v.suspect = [2]bool{}, false
	return nil
}

// rewriteIfSuspect precedes each sync. After a failed one the kernel has marked
// pages clean that it never wrote, and only writing them again saves them.
// Damage fails a draft. In a sealed version it is rot like any other, for a read or an upload to find.
func (v *Version) rewriteIfSuspect(sealed bool) error {
	failures := v.store.failures.Load()
	suspect := v.suspect || v.heeded != failures
	v.suspect, v.heeded = true, failures // Until the sync succeeds.
	if !suspect {
		return nil
	}
	return v.eachUnsynced(sealed, func(side *lazyFile, data []byte, offset int64) error { return side.write(data, offset) })
}

// eachUnsynced verifies and visits the pages written since the last sync, and some that were not.
func (v *Version) eachUnsynced(evenDamaged bool, visit func(side *lazyFile, data []byte, offset int64) error) error {
	layout := v.state.Current
	for run := range layout.Runs(0, layout.Size) {
		if run.Source < record.SideA || layout.SameBlock(v.state.Synced, run.Offset/blockSize) {
			continue
		}
		data, giveBack := v.store.borrow(int(run.End - run.Offset))
		err := v.readSide(layout, run, data)
		if err == nil || evenDamaged && errors.Is(err, ErrDamaged) {
			err = visit(v.side(run.Source), data, run.Offset)
		}
		giveBack()
		if err != nil {
			return err
		}
	}
	return nil
}
