package space

import (
	"context"
	"errors"
	"fmt"
	"time"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// KeepOf is the choice made for a file, except that one which a person has locked here is pinned: they may work on it offline.
func (s *Keeper) KeepOf(e tree.File) entry.Keep {
	if e.Exists() && e.Kind == wire.Kind_FILE && s.core.IsLockedHere(e) {
		return entry.Keep_PINNED
	}
	return s.chosenFor(e)
}

// WouldKeep reports whether a folder of so many bytes would be downloaded whole, but for what is put on demand within it.
func (s *Keeper) WouldKeep(f *tree.Folder, bytes uint64) bool {
	return s.KeepOf(s.core.Get(f.Root())) != entry.Keep_ON_DEMAND && !s.starved() && (s.budget <= 0 || bytes <= uint64(s.budget))
}

// chosenFor returns the choice made for an entry, or for the nearest directory above it.
func (s *Keeper) chosenFor(e tree.File) entry.Keep {
	for depth := 0; e.Entry != nil && depth <= wire.MaxDepth; depth++ {
		if e.Keep != entry.Keep_INHERIT || e.IsRoot() {
			return e.Keep
		}
		e = s.core.Get(e.Folder.Key(e.Whereabouts().GetDirectory()))
	}
	return entry.Keep_INHERIT
}

// choose sets what is kept at a path, in place of those choices beneath it that overrides picks.
func (s *Keeper) choose(path string, keep entry.Keep, overrides func(entry.Keep) bool, visit func(tree.File)) error {
	var top tree.Key
	var err error
	s.core.Locked(func() {
		var e tree.File
		if e, err = s.core.Find(path); err != nil {
			return
		}
		if keep == entry.Keep_ON_DEMAND && s.chosenFor(e) == entry.Keep_PINNED {
			err = errors.New("it is pinned: run `vouch unpin` first")
			return
		}
		if keep == entry.Keep_ON_DEMAND {
			s.index.Put(s.tables.Evicted.In(e.Folder), tree.Present)
		}
		if top = e.Key; overrides(s.chosenFor(e)) {
			s.core.SetKeep(e.Key, keep)
		}
		if keep == entry.Keep_PINNED {
			s.notePinned(e)
		} else if overrides(entry.Keep_PINNED) {
			s.endPins(e)
		}
	})
	if err != nil {
		return err
	}
	s.core.EachBeneath(top, func(e tree.File) {
		if e.Key != top && e.Keep != entry.Keep_INHERIT && overrides(e.Keep) {
			s.core.SetKeep(e.Key, entry.Keep_INHERIT)
		}
		visit(e)
	})
	return nil
}

// Pin downloads a file or a tree and keeps it. If that cannot be done now, it stays pinned and arrives later.
func (s *Keeper) Pin(ctx context.Context, path string, progress report.Progress) error {
	var missing []tree.Key
	var done, total int64
	err := s.choose(path, entry.Keep_PINNED, func(entry.Keep) bool { return true }, func(e tree.File) {
		if e.Saved.GetPartial() {
			missing, total = append(missing, e.Key), total+int64(e.Saved.Content.GetSize())
			s.core.ForgetFailure(e.Key)
			s.core.Download(e)
			s.Reconsider()
		}
	})
	for ; len(missing) > 0 && err == nil; missing = missing[1:] {
		var size int64
		size, err = s.AwaitWhole(ctx, missing[0], func(fetched int64) {
			if progress != nil {
				progress(min(done+fetched, total), total)
			}
		})
		done += size
	}
	if err != nil {
		return fmt.Errorf("pin %s: %w", path, err)
	}
	return s.core.Settle(false)
}

const progressEvery = 200 * time.Millisecond

// AwaitWhole reports, now and then, how much of the file has come.
func (s *Keeper) AwaitWhole(ctx context.Context, k tree.Key, report func(fetched int64)) (size int64, failure error) {
	var fetched int64
	whole := func() bool {
		download := s.core.Downloading(k)
		if download.Begun {
			fetched = download.Fetched
		}
		e := s.core.Get(k)
		if !e.Exists() || !e.Saved.GetPartial() {
			if e.Entry != nil {
				size = int64(e.Saved.GetContent().GetSize())
			}
			return true
		}
		if failure = download.Failure; failure != nil {
			return true // The core tries again by itself.
		} else if !s.core.Connected() {
			failure = errors.New("the servers cannot be reached; it will arrive once they can")
		}
		s.core.Download(e)
		return failure != nil
	}
	for {
		report(fetched)
		round, cancel := context.WithTimeout(ctx, progressEvery)
		err := s.core.Until(round, whole)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return size, errors.Join(err, failure)
		}
	}
}

// Unpin lets the budget evict a file or a tree.
func (s *Keeper) Unpin(path string) error {
	if err := s.choose(path, entry.Keep_UNPINNED, func(keep entry.Keep) bool { return keep == entry.Keep_PINNED }, func(tree.File) {}); err != nil {
		return fmt.Errorf("unpin %s: %w", path, err)
	}
	s.rebalance.Raise()
	return nil
}

// eachAt visits what is at or beneath a path.
func (s *Keeper) eachAt(path string, visit func(tree.File)) (err error) {
	var top tree.Key
	s.core.Locked(func() {
		var e tree.File
		if e, err = s.core.Find(path); err == nil {
			top = e.Key
		}
	})
	if err == nil {
		s.core.EachBeneath(top, visit)
	}
	return err
}

// Usage is how much of a file or a tree is on this device.
type Usage struct {
	Path   string `json:"path"`
	Files  int64  `json:"files"`
	Size   int64  `json:"size"`
	Stored int64  `json:"stored_bytes"`
	Pinned int64  `json:"pinned_bytes"`
}

// Usage adds up the saved files at a path.
func (s *Keeper) Usage(path string) (usage Usage, err error) {
	usage.Path = path
	err = s.eachAt(path, func(e tree.File) {
		if e.Kind != wire.Kind_FILE {
			return
		}
		size := int64(e.Saved.GetContent().GetSize())
		usage.Files, usage.Size, usage.Stored = usage.Files+1, usage.Size+size, usage.Stored+entry.StoredBytes(e.Entry)
		if e.Saved.GetPartial() && s.MayHaveParts(e.Key) {
			usage.Stored += s.store.BytesOnDisk(e.Saved.Body)
		}
		if s.KeepOf(e) == entry.Keep_PINNED {
			usage.Pinned += size
		}
	})
	if err != nil {
		return usage, fmt.Errorf("%s: %w", path, err)
	}
	return usage, nil
}
