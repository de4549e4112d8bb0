package listing

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// wayPatience is short, since the news of every folder waits meanwhile.
const wayPatience = 5 * time.Second

// Sifted is what a sparse folder takes of an update. The nil one takes everything.
type Sifted struct {
	taken map[uint64]bool // By position.
	born  map[uint64]state
	// way has the directories to open, and those of them and of their files of settings that have been read.
	way  map[uint64]bool
	read []*wire.Revision
}

// Takes reports a revision of the update that is not dropped.
func (s *Sifted) Takes(r *wire.Revision) bool { return s == nil || s.taken[r.Seq] }

// ErrFarBehind means that a folder is to take a snapshot instead of an update.
var ErrFarBehind = errors.New("a snapshot is shorter than the log that is missing")

// isFarBehind holds once catching up has cost as much as a narrow snapshot would. So a return costs twice the cheaper at most, and a page.
func (l *Lister) isFarBehind(f *tree.Folder, update *wire.Update) bool {
	const leastWorthSkipping = 1024
	s := l.sparse(f)
	if s.behind += uint64(len(update.Revisions)); !update.More {
		s.behind = 0
	}
	return s.behind > max(l.Core.Names(f), leastWorthSkipping) && len(l.movingDirectories(f)) == 0 // See listCarried.
}

// Sift runs just before an update is applied. It unlocks the core if a known file has gone where the way is not known.
func (l *Lister) Sift(f *tree.Folder, update *wire.Update) (*Sifted, error) {
	if l.IsSparse(f) && l.isFarBehind(f, update) {
		return nil, ErrFarBehind
	} else if err := l.listCarried(f, update.Revisions); err != nil {
		return nil, err
	}
	ways := map[uint64][]*wire.Revision{}
	for {
		if !l.IsSparse(f) || f.Cursor == nil {
			return nil, nil
		}
		var news []*wire.Revision // Its caller stops at a gap.
		for _, r := range update.Revisions {
			if r.Seq == f.Cursor.Seq+1+uint64(len(news)) {
				news = append(news, r)
			} else if r.Seq > f.Cursor.Seq {
				break
			}
		}
		s, unread := l.sift(f, news, ways)
		if len(unread) == 0 {
			l.adopt(f, news, s)
			return s, nil
		}
		var err error
		if l.Core.Unlocked(func() { err = l.readWays(f, news[len(news)-1].Cursor(), unread, ways) }); err != nil {
			return nil, err
		}
	}
}

// sift changes nothing. It returns the directories whose ways have yet to be read.
func (l *Lister) sift(f *tree.Folder, news []*wire.Revision, ways map[uint64][]*wire.Revision) (_ *Sifted, unread []uint64) {
	s, last := &Sifted{taken: map[uint64]bool{}, born: map[uint64]state{}, way: map[uint64]bool{}}, map[uint64]*wire.Revision{}
	isKnown := func(file uint64) bool { return last[file] != nil || file != 0 && l.isKnown(f.Key(file)) }
	isClosed := func(directory uint64) bool {
		if born, is := s.born[directory]; is {
			return born == closed
		}
		return l.stateOf(f.Key(directory)) == closed
	}
	for _, r := range news {
		switch in := r.Place.Directory; {
		case isKnown(r.File):
		case isClosed(in) && r.Device != l.Device && !isKnown(r.ConflictOf) && (!isSettings(r) || !isKnown(in)):
			continue
		case r.Kind != wire.Kind_DIRECTORY:
		case len(r.Parent) == 0 && !isClosed(in):
			s.born[r.File] = listed // It is empty, and all that follows will be heard.
		default:
			s.born[r.File] = closed
		}
		s.taken[r.Seq], last[r.File] = true, r
	}
	for _, r := range news {
		in := r.Place.Directory
		if last[r.File] != r || r.Deleted || s.way[in] || !isClosed(in) {
			continue
		}
		way, isRead := ways[in]
		if s.way[in] = true; !isRead {
			unread = append(unread, in)
		}
		for _, step := range way {
			if step.Kind == wire.Kind_DIRECTORY && isClosed(step.File) {
				s.way[step.File] = true
			}
			if !isKnown(step.File) {
				s.read, last[step.File] = append(s.read, step), step
			}
		}
		if isRead && isClosed(wire.RootDirectory) {
			s.way[wire.RootDirectory] = true
		}
	}
	return s, unread
}

// adopt makes the changes that follow from an update.
func (l *Lister) adopt(f *tree.Folder, news []*wire.Revision, s *Sifted) {
	for directory, born := range s.born {
		l.setState(f.Key(directory), born)
	}
	l.takeQuietly(f, s.read)
	for directory := range s.way {
		l.setState(f.Key(directory), open)
		l.consider(f.Key(directory))
	}
	for q := range l.sparse(f).questions {
		for _, r := range news {
			if q.passed[r.File] = nil; !r.Deleted && r.Place.Directory == q.directory {
				q.passed[r.File] = r.CloneVT()
			}
		}
	}
}

// readWays reads, for each of some directories, it and those above it, and their files of settings. The core is unlocked.
func (l *Lister) readWays(f *tree.Folder, at *wire.Cursor, directories []uint64, ways map[uint64][]*wire.Revision) error {
	ctx, cancel := context.WithTimeout(l.Core.Context(), wayPatience+time.Duration(len(directories))*time.Second/atOnce)
	defer cancel()
	var mu sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(atOnce)
	read := map[uint64][]*wire.Revision{}
	for _, directory := range directories {
		reads.Go(func() error {
			reply, err := l.Remote.Past(ctx, &wire.PastRequest{Folder: f.Id, At: at, Directory: directory, WayWith: settingsIn(wire.RootDirectory)})
			mu.Lock()
			defer mu.Unlock()
			read[directory] = reply.GetRevisions()
			return cmp.Or(err, wire.CheckRevisions(reply.GetRevisions()))
		})
	}
	err := reads.Wait()
	maps.Copy(ways, read)
	return err
}
