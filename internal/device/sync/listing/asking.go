package listing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"vouch/internal/device/rules/ignore"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

const (
	// firstPage is how many names a lookup takes along. Most directories have fewer, and are then listed.
	firstPage = 512
	// startPatience is how long after its start a client counts as about to connect.
	startPatience = 5 * time.Second
	patience      = 30 * time.Second
)

var (
	errOffline    = errors.New("the servers cannot be reached")
	errOutdated   = errors.New("the folder's list was taken anew meanwhile")
	errUnanswered = errors.New("the servers left a question about names unanswered")
	errHalted     = errors.New("the disk cannot record its names")
)

// question is one that is on its way.
type question struct {
	directory uint64
	snapshots int
	// passed has each file that the log has told of since. It has the last revision too if that is in the directory.
	passed map[uint64]*wire.Revision
}

// ask reads some of a directory's names as of the device's position, and takes them. settle runs in the transaction that takes the last.
// It fails if the folder has had more snapshots than so many. The core is unlocked.
func (l *Lister) ask(directory tree.Key, snapshots int, read func(ctx context.Context, at *wire.Cursor) ([]*wire.Revision, error), settle func()) error {
	ctx, cancel := context.WithTimeout(l.Core.Context(), patience)
	defer cancel()
	f, q := directory.Folder, &question{directory: directory.ID, snapshots: snapshots, passed: map[uint64]*wire.Revision{}}
	var s *sparse
	var at *wire.Cursor
	if !l.Core.Connected() {
		starting, cancel := context.WithDeadline(ctx, l.started.Add(startPatience))
		_ = l.Core.Until(starting, l.Core.Connected) // Either way, the wait is over.
		cancel()
	}
	err := l.Core.Until(ctx, func() bool {
		if s = l.sparse(f); s != nil && f.Cursor != nil && f.Member && l.Core.Connected() {
			at, s.questions[q] = f.Cursor, true
		}
		return s == nil || at != nil || !f.Member || !l.Core.Connected()
	})
	if err != nil || s == nil {
		return err
	} else if at == nil {
		return errOffline
	}
	defer l.Core.Locked(func() { delete(s.questions, q) })
	revisions, err := read(ctx, at)
	if err = cmp.Or(err, wire.CheckRevisions(revisions)); err != nil {
		return err
	}
	for isLast := false; !isLast && err == nil; {
		chunk := revisions[:min(len(revisions), tree.Chunk)]
		revisions, isLast = revisions[len(chunk):], len(chunk) == len(revisions)
		l.Core.Locked(func() {
			if err = l.take(directory, s, q, chunk); err == nil && isLast {
				settle()
			}
		})
	}
	return err
}

// take opens a directory, so the first chunk must have its files of settings.
func (l *Lister) take(directory tree.Key, s *sparse, q *question, answered []*wire.Revision) error {
	f := directory.Folder
	switch {
	case f.Cursor == nil || l.sparse(f) != s || q.snapshots != s.snapshots:
		return errOutdated
	case !l.Core.CanShow(f):
		return errHalted
	case !l.isKnown(directory):
		return nil
	}
	var revisions []*wire.Revision
	for _, r := range answered {
		if _, isPassed := q.passed[r.File]; !isPassed && r.Place.Directory == directory.ID {
			revisions = append(revisions, r)
		}
	}
	if l.stateOf(directory) == closed {
		l.setState(directory, open)
	}
	for file, r := range q.passed { // The log's news was dropped while the directory was closed.
		if q.passed[file] = nil; r != nil {
			revisions = append(revisions, r)
		}
	}
	l.takeQuietly(f, slices.DeleteFunc(revisions, func(r *wire.Revision) bool { return l.isKnown(f.Key(r.File)) }))
	return nil
}

// takeQuietly shows files that are not known.
func (l *Lister) takeQuietly(f *tree.Folder, revisions []*wire.Revision) {
	l.quiet = make(map[tree.Key]bool, len(revisions))
	for _, r := range revisions {
		l.quiet[f.Key(r.File)] = true
		l.introduce(f, r)
		l.Core.Take(f, r)
	}
	l.Core.Show()
	l.quiet = nil
}

// introduce runs before a file that is not known is taken.
func (l *Lister) introduce(f *tree.Folder, r *wire.Revision) {
	if r.Kind == wire.Kind_DIRECTORY {
		l.setState(f.Key(r.File), closed)
	}
}

func isSettings(r *wire.Revision) bool {
	return slices.Contains(settingsIn(r.Place.Directory), string(r.Place.Name))
}

// settingsIn names the files that say what may leave a directory, and what is locked in it.
func settingsIn(directory uint64) []string {
	if directory == wire.RootDirectory {
		return []string{ignore.FileName, ignore.LocksFileName}
	}
	return []string{ignore.FileName}
}

// readNames returns the files that have some names.
func (l *Lister) readNames(ctx context.Context, directory tree.Key, at *wire.Cursor, names []string) ([]*wire.Revision, error) {
	return l.readSeveral(ctx, &wire.PastRequest{Folder: directory.Folder.Id, At: at, Places: placesIn(directory.ID, names)})
}

func placesIn(directory uint64, names []string) (places []*wire.Place) {
	for _, name := range names {
		places = append(places, tree.PlaceIn(directory, name))
	}
	return places
}

// readSeveral answers a request for either files or places, in as many pages as that takes.
func (l *Lister) readSeveral(ctx context.Context, request *wire.PastRequest) (found []*wire.Revision, _ error) {
	for files, places := request.Files, request.Places; len(files)+len(places) > 0; {
		reply, err := l.Remote.Past(ctx, &wire.PastRequest{Folder: request.Folder, At: request.At, Files: files, Places: places})
		if err = cmp.Or(err, wire.CheckRevisions(reply.GetRevisions())); err != nil {
			return nil, err
		} else if reply.Answered == 0 {
			return nil, errUnanswered
		}
		found = append(found, reply.Revisions...)
		files, places = files[min(len(files), int(reply.Answered)):], places[min(len(places), int(reply.Answered)):]
	}
	return found, nil
}

// readPage takes a directory's names after one, and returns where to go on. The core is unlocked.
func (l *Lister) readPage(directory tree.Key, snapshots int, after []byte, limit uint32) (next []byte, _ error) {
	err := l.ask(directory, snapshots, func(ctx context.Context, at *wire.Cursor) (revisions []*wire.Revision, err error) {
		page, err := l.Remote.Past(ctx, &wire.PastRequest{Folder: directory.Folder.Id, At: at, Directory: directory.ID, List: true, After: after, Limit: limit})
		if err = cmp.Or(err, wire.CheckRevisions(page.GetRevisions())); err != nil {
			return nil, err
		} else if next = page.Next; len(after) > 0 {
			return page.Revisions, nil
		}
		var later []string
		for _, name := range settingsIn(directory.ID) {
			if len(next) > 0 && name > string(next) {
				later = append(later, name)
			}
		}
		revisions, err = l.readNames(ctx, directory, at, later)
		for _, r := range page.Revisions {
			if isSettings(r) {
				revisions = slices.Insert(revisions, 0, r)
			} else {
				revisions = append(revisions, r)
			}
		}
		return revisions, err
	}, func() {
		if len(next) == 0 {
			l.setState(directory, listed)
		}
	})
	return next, err
}

// reach brings a directory to a state, after those above it are open. The core is unlocked.
func (l *Lister) reach(directory tree.Key, wanted state) error {
	for {
		var now state
		var parent tree.Key
		var snapshots int
		l.Core.Locked(func() {
			if now = l.stateOf(directory); now == listed {
				return
			}
			snapshots = l.sparse(directory.Folder).snapshots
			if e := l.Core.Get(directory); e.Entry == nil || !e.IsRoot() && !e.Alive() { // The servers have nothing in it, and the log will bring what comes.
				now = listed
				l.setState(directory, now)
			} else if above := tree.Parent(l.Core, e); above.Entry != nil && l.stateOf(above.Key) == closed {
				parent = above.Key
			}
		})
		var err error
		switch {
		case now == listed || now == wanted:
			return nil
		case parent.Folder != nil:
			err = l.reach(parent, open)
		default:
			_, err, _ = l.once.Do(fmt.Sprint(directory.Folder.Slot, directory.ID, now), func() (any, error) {
				if now == closed {
					return l.readPage(directory, snapshots, nil, firstPage)
				}
				return nil, l.readAll(directory, snapshots)
			})
		}
		if err != nil && !errors.Is(err, errOutdated) {
			return err
		}
	}
}

// readAll lists an open directory. Its pages are of different positions, which is right since the log's news of it is taken meanwhile.
func (l *Lister) readAll(directory tree.Key, snapshots int) (err error) {
	for after := []byte(nil); ; {
		if after, err = l.readPage(directory, snapshots, after, 0); err != nil || len(after) == 0 {
			return err
		}
	}
}

// askNames takes the files that have some names in an open directory. The core is unlocked.
func (l *Lister) askNames(directory tree.Key, snapshots int, names []string) error {
	return l.ask(directory, snapshots, func(ctx context.Context, at *wire.Cursor) ([]*wire.Revision, error) {
		return l.readNames(ctx, directory, at, names)
	}, func() {
		for _, asked := range names {
			l.sparse(directory.Folder).absent.Add(name{directory.ID, asked}, struct{}{})
		}
	})
}

// AwaitName returns once a place has its entry or is known to be absent, or that cannot be learned now. It may unlock the core meanwhile.
// It returns that entry, but none in a folder that is not sparse.
func (l *Lister) AwaitName(f *tree.Folder, place *wire.Place) tree.File {
	if !l.IsSparse(f) {
		return tree.File{}
	}
	directory := f.Key(place.Directory)
	for err := error(nil); (err == nil || errors.Is(err, errOutdated)) && wire.CheckName(place.Name) == nil && l.IsSparse(f) && l.isKnown(directory); {
		now, snapshots := l.stateOf(directory), l.sparse(f).snapshots
		if now != closed && (l.Core.At(f, place).Entry != nil || l.IsAbsent(f, place)) {
			break
		}
		l.Core.Unlocked(func() {
			if now == closed {
				err = l.reach(directory, open)
				return
			}
			err = l.askNames(directory, snapshots, []string{string(place.Name)})
		})
	}
	return l.Core.At(f, place)
}

// AwaitList reports whether a directory is listed or gone, once it is or cannot be now. It may unlock the core meanwhile.
func (l *Lister) AwaitList(directory tree.Key) bool {
	if !l.IsListed(directory) {
		l.Core.Unlocked(func() { _ = l.reach(directory, listed) }) // Its state tells.
	}
	return l.IsListed(directory) || !l.isKnown(directory)
}

// AwaitEmptiness is AwaitList for an entry that may be no directory, and stops at its first name.
func (l *Lister) AwaitEmptiness(e tree.File) {
	if e.Entry == nil || !e.IsDir() || l.IsListed(e.Key) {
		return
	}
	l.Core.Unlocked(func() { _ = l.reach(e.Key, open) }) // As above.
	for range l.Core.Children(e.Key) {
		return
	}
	l.AwaitList(e.Key)
}
