package space

import (
	"errors"
	"fmt"
	"syscall"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// evictBatch files are freed at a time, each batch at the cost of syncing the disk.
const evictBatch = 8192

// Evict frees a file or a tree, apart from what is unsaved or pinned, and keeps it on demand. Progress counts files.
func (s *Keeper) Evict(path string, progress report.Progress) (freed int64, err error) {
	var former tree.Key
	s.core.Locked(func() {
		if e, err := s.core.Find(path); err == nil && !e.Folder.Member {
			former = e.Key
		}
	})
	if former.Folder != nil {
		return s.evictFormer(former)
	}
	var stored []tree.Key
	var whole bool
	var unconfirmed error
	list := func(e tree.File) {
		if s.evictable(e) && (!e.Saved.Partial || s.store.BytesOnDisk(e.Saved.Body) > 0) {
			stored, whole = append(stored, e.Key), whole || !e.Saved.Partial
		}
	}
	if err = s.core.Settle(false); err == nil || errors.Is(err, syscall.ENOSPC) { // Freeing room needs none.
		err = s.eachAt(path, list)
	}
	if whole {
		unconfirmed = s.core.ConfirmHistory(stored[0].Folder)
	}
	confirmed, lacking := whole && unconfirmed == nil, 0
	if err == nil && unconfirmed == nil { // A choice that failed must not take effect later.
		stored = nil
		err = s.choose(path, entry.Keep_ON_DEMAND, func(keep entry.Keep) bool { return keep != entry.Keep_PINNED }, list)
	}
	for done := 0; err == nil; {
		batch := stored[done:min(done+evictBatch, len(stored))]
		var there onServers
		if confirmed {
			there, unconfirmed = s.findOnServers(batch)
			confirmed = unconfirmed == nil
		}
		tree.InChunks(s.core, batch, func(k tree.Key) {
			if e := s.core.Get(k); s.evictable(e) && there.covers(e) {
				freed += s.evict(e)
			}
		})
		lacking += there.lacking
		s.measureCache()
		if err = s.core.Settle(true); errors.Is(err, syscall.ENOSPC) {
			err = s.core.Settle(true) // The first round has made room for itself.
		}
		if done += len(batch); done == len(stored) {
			break
		} else if progress != nil {
			progress(int64(done), int64(len(stored)))
		}
	}
	if lacking > 0 {
		err = errors.Join(err, fmt.Errorf("%d files stay, since the servers lack some of their bytes: ask an administrator to run 'vouch admin fsck --repair'", lacking))
	}
	if err = errors.Join(err, unconfirmed); err != nil {
		return freed, fmt.Errorf("evict %s: %w", path, err)
	}
	return freed, nil
}

// evictable reports whether the servers could give back all that a file holds here.
func (s *Keeper) evictable(e tree.File) bool { return s.isOnlyCached(e) && e.Folder.Member }

// isOnlyCached reports a file that holds just what they had.
func (s *Keeper) isOnlyCached(e tree.File) bool {
	return e.Exists() && e.Kind == wire.Kind_FILE && e.Saved.GetContent().GetSize() > 0 && !e.Folder.Rebuilding &&
		e.ShowsRemote() && !s.core.IsQueued(e.Key) && e.Draft == nil && e.Unsent == nil && !e.Saved.Fresh &&
		!e.OnlyCopy && !s.core.NeedsBytes(e) && !s.keepsBytes(e)
}

// isOutdated reports a file that keeps an earlier revision whole, while the download of the one that it shows has failed.
func (s *Keeper) isOutdated(e tree.File) bool {
	return e.IsComing() && e.LastWhole() != nil && !s.core.Downloading(e.Key).Wanted && s.KeepOf(e) != entry.Keep_PINNED
}

// keepsBytes reports whether a pin or a lock forbids eviction. Either keeps only a file that is whole or whose rest fits,
// since reading any other would fill the disk for good.
func (s *Keeper) keepsBytes(e tree.File) bool {
	return s.KeepOf(e) == entry.Keep_PINNED && (!e.Saved.Partial || content.BytesOf(e.Saved.Content)-s.store.BytesOnDisk(e.Saved.Body) <= s.DiskRoom())
}

// evict drops a file's bytes, and returns how many there were.
func (s *Keeper) evict(e tree.File) int64 {
	freed := entry.StoredBytes(e.Entry)
	if e.Saved.Partial {
		freed = s.store.BytesOnDisk(e.Saved.Body)
	}
	s.remeasure(e.Key)
	s.core.DropBytes(e.Key, freed)
	return freed
}
