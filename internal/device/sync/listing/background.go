package listing

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/clock"
	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/tree"
)

const (
	// atOnce is how many directories are read together. Few enough that a lookup is not far behind them for the core's lock.
	atOnce     = 16
	retryPause = time.Second
)

// background lists the directories whose names are wanted before any program asks.
type background struct {
	wake      outbox.Signal
	errands   []errand
	mustScan  bool
	isWorking bool
	failures  int
	failure   error            // The last.
	held      map[*string]bool // Paths that are to be listed throughout, and whether the directories above them are too.
}

// errand is a directory that may be wanted.
type errand struct {
	tree.Key
	surely bool
}

func (l *Lister) consider(directory tree.Key) { l.enqueue(errand{Key: directory}) }

func (l *Lister) enqueue(e errand) {
	l.errands = append(l.errands, e)
	l.wake.Raise()
}

// Rescan follows a change in what is wanted.
func (l *Lister) Rescan() {
	if slices.ContainsFunc(l.Core.Folders(), l.IsSparse) {
		l.mustScan = true
		l.wake.Raise()
	}
}

// IsBusy holds until all that is wanted is listed.
func (l *Lister) IsBusy() bool { return l.mustScan || l.isWorking || len(l.errands) > 0 }

func (l *Lister) wantsAll(f *tree.Folder) bool {
	s := l.sparse(f)
	return l.wouldList(f, s.files, s.bytes)
}

func (l *Lister) wouldList(f *tree.Folder, files, bytes uint64) bool {
	return files <= CheapFiles || files <= WholeFiles && l.Space.WouldKeep(f, bytes)
}

func (l *Lister) isWanted(directory tree.Key) bool {
	e := l.Core.Get(directory)
	if e.Entry == nil || !l.IsSparse(e.Folder) || !e.Folder.Member {
		return false
	} else if l.wantsAll(e.Folder) || l.Space.KeepOf(e) == entry.Keep_PINNED {
		return true
	}
	for path, withWay := range l.held {
		if holds(*path, withWay, l.Core.Path(e)) {
			return true
		}
	}
	return false
}

// holds reports whether holding a path lists a directory.
func holds(path string, withWay bool, directory string) bool {
	return path == "" || strings.HasPrefix(directory+"/", path+"/") || withWay && strings.HasPrefix(path, directory+"/")
}

// Hold keeps all that is at a path listed, until release. It returns once that is so, or with why it is not yet. The core is unlocked.
func (l *Lister) Hold(ctx context.Context, path string) (release func(), _ error) {
	return l.hold(ctx, path, false)
}

func (l *Lister) hold(ctx context.Context, path string, withWay bool) (release func(), _ error) {
	path, failures, isSparse := strings.Trim(path, "/"), 0, false
	l.Core.Locked(func() {
		_, _ = l.Core.Find(path) // It opens the way there, once a new folder has had its first page.
		if f := tree.FolderOf(l.Core, path); path == "" || f != nil && (l.IsSparse(f) || f.Unlisted) {
			l.held[&path], failures, isSparse = withWay, l.failures, true
			l.Rescan()
		}
	})
	release = func() { l.Core.Locked(func() { delete(l.held, &path) }) }
	if !isSparse {
		return release, nil
	}
	return release, l.awaitWanted(ctx, failures)
}

// HoldForWatch is Hold of the directories above a path too, through which it may yet come.
// It returns only once all are listed, or ctx ends. The core is unlocked.
func (l *Lister) HoldForWatch(ctx context.Context, path string) (release func(), err error) {
	if release, err = l.hold(ctx, path, true); err == nil || !l.lacksForWatch(strings.Trim(path, "/")) {
		return release, ctx.Err() // What failed may have been wanted by others.
	}
	return release, l.Core.Until(ctx, func() bool { return !l.IsBusy() })
}

// lacksForWatch reports whether a directory at or above a path has yet to be listed. The core is unlocked.
func (l *Lister) lacksForWatch(path string) (lacks bool) {
	for _, f := range tree.AllFolders(l.Core) {
		tree.InChunks(l.Core, l.unlisted(f), func(directory tree.Key) {
			e := l.Core.Get(directory)
			lacks = lacks || e.Entry != nil && f.Member && holds(path, true, l.Core.Path(e))
		})
	}
	return lacks
}

// awaitWanted returns once all that is wanted is listed, or there have been more failures than so many. The core is unlocked.
func (l *Lister) awaitWanted(ctx context.Context, failures int) (failure error) {
	err := l.Core.Until(ctx, func() bool {
		if l.failures > failures && l.IsBusy() {
			failure = fmt.Errorf("not all of its names are known yet: %w", l.failure)
		}
		return failure != nil || !l.IsBusy()
	})
	return cmp.Or(err, failure)
}

// Pin runs pin once all that is at a path is listed. If that cannot be now, the rest follows when it can. The core is unlocked.
func (l *Lister) Pin(ctx context.Context, path string, pin func() error) error {
	release, failure := l.Hold(ctx, path)
	defer release()
	err, failures, isSparse := pin(), 0, false
	l.Core.Locked(func() {
		f := tree.FolderOf(l.Core, strings.Trim(path, "/"))
		failures, isSparse = l.failures, f != nil && l.IsSparse(f)
		l.Rescan()
	})
	if err == nil && failure == nil && isSparse {
		failure = l.awaitWanted(ctx, failures) // The directories above it.
	}
	if err != nil || failure == nil {
		return err
	}
	return fmt.Errorf("pin %s: %w", path, failure)
}

// AwaitTree reports whether all that is beneath a directory is listed. It may unlock the core meanwhile.
func (l *Lister) AwaitTree(directory tree.File) (isListed bool) {
	if !l.IsSparse(directory.Folder) {
		return true
	}
	path := l.Core.Path(directory)
	l.Core.Unlocked(func() {
		release, failure := l.Hold(l.Core.Context(), path)
		release()
		isListed = failure == nil
	})
	return isListed
}

// Recall runs as the client starts. A sparse folder that is being rebuilt takes a snapshot, which finds its pins wherever they have gone.
func (l *Lister) Recall() {
	for _, f := range l.Core.Folders() {
		if f.Rebuilding && f.Cursor != nil && l.IsSparse(f) {
			f.Cursor, f.Taking = nil, f.Cursor
			l.Core.SaveFolder(f)
		}
	}
	l.Rescan()
}

// Run lists what is wanted until the core closes. The core is unlocked.
func (l *Lister) Run() {
	for ctx := l.Core.Context(); l.wake.Await(ctx) == nil; {
		var given []errand
		var mustScan bool
		l.Core.Locked(func() {
			given, mustScan, l.errands, l.mustScan, l.isWorking = l.errands, l.mustScan, nil, false, true
		})
		errands := slices.Clone(given)
		for _, f := range tree.AllFolders(l.Core) {
			if mustScan {
				for _, directory := range l.unlisted(f) {
					errands = append(errands, errand{Key: directory})
				}
				errands = append(errands, l.abovePins(f)...)
			}
		}
		err := cmp.Or(l.run(ctx, errands), l.seekHeirs())
		l.Core.Locked(func() {
			if l.isWorking = false; err != nil {
				l.failures, l.failure = l.failures+1, err
				l.errands = append(l.errands, slices.DeleteFunc(given, func(e errand) bool { return !e.surely })...)
				l.Rescan()
			}
			for _, f := range l.Core.Folders() {
				if l.IsSparse(f) && len(l.unlistedAfter(f, 0)) == 0 {
					l.makeWhole(f)
				}
			}
			l.Core.Announce()
		})
		if err != nil {
			l.pause(ctx)
		}
	}
}

// abovePins returns the directories through which a person finds what they have pinned, and in which they save it. The core is unlocked.
func (l *Lister) abovePins(f *tree.Folder) (errands []errand) {
	var pinned []uint64
	l.Core.Locked(func() {
		if l.IsSparse(f) {
			pinned = l.Space.Pinned(f)
		}
	})
	met := map[uint64]bool{}
	tree.InChunks(l.Core, pinned, func(id uint64) {
		for e := l.Core.Get(f.Key(id)); e.Entry != nil; {
			if e = tree.Parent(l.Core, e); e.Entry == nil || met[e.ID] {
				return
			}
			met[e.ID], errands = true, append(errands, errand{e.Key, true})
		}
	})
	return errands
}

// pause lasts until the device is connected, or somebody waits to hear that it is not.
func (l *Lister) pause(ctx context.Context) {
	var holds int
	l.Core.Locked(func() { holds = len(l.held) })
	if clock.Sleep(ctx, retryPause) {
		_ = l.Core.Until(ctx, func() bool { return l.Core.Connected() || len(l.held) > holds }) // Run sees the core close.
	}
}

func (l *Lister) run(ctx context.Context, errands []errand) error {
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(atOnce)
	for some := range slices.Chunk(errands, tree.Chunk) {
		var wanted []tree.Key
		l.Core.Locked(func() {
			for _, e := range some {
				if !l.IsListed(e.Key) && (e.surely && e.Folder.Member || l.isWanted(e.Key)) {
					wanted = append(wanted, e.Key)
				}
			}
		})
		for _, directory := range wanted {
			if ctx.Err() == nil {
				reads.Go(func() error { return l.reach(directory, listed) })
			}
		}
	}
	return reads.Wait()
}

// unlisted returns a folder's directories that have a row. The core is unlocked.
func (l *Lister) unlisted(f *tree.Folder) (all []tree.Key) {
	for after := uint64(0); ; after = all[len(all)-1].ID {
		var some []tree.Key
		if l.Core.Locked(func() { some = l.unlistedAfter(f, after) }); len(some) == 0 {
			return all
		}
		all = append(all, some...)
	}
}

func (l *Lister) unlistedAfter(f *tree.Folder, after uint64) (some []tree.Key) {
	for key := range l.Index.From(l.Table.In(f), append(l.Table.In(f, after), 0)) {
		if some = append(some, f.Key(tree.LastPart(key))); len(some) == tree.Chunk {
			break
		}
	}
	return some
}
