package space

import (
	"slices"
	"time"

	"vouch/internal/device/rules/walk"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// mostListed of a directory's names are looked at, for a program that goes through it.
const mostListed = 100_000

// walker fetches ahead of the programs in one folder. Only its goroutine uses the walk, since that lists directories.
type walker struct {
	walk.Walk
	opened chan opening
}

type opening struct {
	walk.Item
	within []uint64
}

func (s *Keeper) itemOf(e tree.File) walk.Item {
	item := walk.Item{ID: e.ID, Name: string(e.Place.GetName()), IsDir: e.IsDir()}
	if e.Kind == wire.Kind_FILE && e.Lacks() && !e.IsComing() && !s.MayHaveParts(e.Key) {
		item.Size = int64(e.Saved.Content.GetSize())
	}
	return item
}

// noteWalk runs as a file on demand is opened, before that counts as a use.
func (s *Keeper) noteWalk(e tree.File) {
	if e.Place == nil || e.Saved.Content.GetSize() > wire.MaxSmallBytes || !s.core.Connected() {
		return
	}
	o, w := opening{Item: s.itemOf(e)}, s.walkers[e.Folder]
	if w == nil && o.Size == 0 {
		return
	} else if w == nil {
		w = &walker{opened: make(chan opening, 1024)}
		s.walkers[e.Folder] = w
		s.core.Spawn(func() { s.follow(e.Folder, w) })
	}
	for at := e; at.Exists() && !at.IsRoot() && len(o.within) <= wire.MaxDepth; at = s.core.Get(e.Folder.Key(at.Place.Directory)) {
		o.within = append(o.within, at.Place.Directory)
	}
	slices.Reverse(o.within)
	select {
	case w.opened <- o:
	default: // It is listing a huge directory.
	}
}

func (s *Keeper) follow(f *tree.Folder, w *walker) {
	defer s.core.Locked(func() { delete(s.walkers, f) })
	for ctx := s.core.Context(); ; {
		var o opening
		select {
		case o = <-w.opened:
		case <-time.After(walk.LongestPause):
			return
		case <-ctx.Done():
			return
		}
		if !w.Opened(o.Item, o.within, time.Now()) {
			continue
		}
		var room int64
		s.core.Locked(func() { room = s.roomAhead() })
		tree.InChunks(s.core, w.Next(room, func(directory uint64) []walk.Item { return s.list(f.Key(directory)) }), func(id uint64) {
			if e := s.core.Get(f.Key(id)); e.Exists() && s.itemOf(e).Size > 0 {
				s.fetchParts(e)
			}
		})
	}
}

func (s *Keeper) list(directory tree.Key) (items []walk.Item) {
	var ids []uint64
	s.core.Locked(func() {
		for id := range s.core.Children(directory) {
			if ids = append(ids, id); len(ids) == mostListed {
				break
			}
		}
	})
	tree.InChunks(s.core, ids, func(id uint64) {
		if k := directory.Folder.Key(id); s.core.Peek(k) != nil {
			items = append(items, s.itemOf(tree.File{Entry: s.core.Peek(k), Key: k}))
		}
	})
	return items
}
