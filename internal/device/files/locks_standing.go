package files

import (
	"cmp"
	"context"
	"slices"

	"vouch/internal/device/database"
	"vouch/internal/device/entry"
	"vouch/internal/device/locks"
	"vouch/internal/wire"
)

// What the keeper of locks is told of the files.

// Standing implements locks.Files.
func (c *Core) Standing(subject locks.File) locks.Standing {
	c.mu.Lock()
	defer c.unlock()
	return c.standing(subject)
}

func (c *Core) standing(subject locks.File) (s locks.Standing) {
	f := c.folderWithID(subject.Folder)
	s.Path, s.Lock, s.Deferred = c.pathAt(f, subject.Place), f.locks.Of(subject.ID, subject.Place), f.queue.Deferral.Last().GetMessage()
	s.Unsent = len(c.queued[key{f, subject.ID}]) > 0 || len(c.queued[key{f, s.Lock.GetFile()}]) > 0 // A deletion outlives its entry.
	for _, found := range c.locks.FilesOf(f.shared(), subject.ID, subject.Place) {
		e := c.get(key{f, found.ID})
		if e.exists() && !s.Exists {
			s.Path, s.Exists, s.Known, s.Lock = c.path(e), true, e.Alive(), cmp.Or(s.Lock, f.locks.At(e.Place))
			s.Moving = c.hasUnsentPath(e)
		}
		n := c.byEntry[e.key]
		_, behind := c.incoming[e.key]
		s.Open = s.Open || n != nil && n.openForWriting()
		s.Drafted = s.Drafted || e.Draft != nil || c.journals.IsHeld(e.view()) || s.Open && ask(c, f, e.Place, database.Directory.LiveJournal).Hot()
		s.Unsent = s.Unsent || len(c.queued[e.key]) > 0 || !e.Ignored && e.Refused == "" && (e.Unsent != nil || e.AttributesUnsent || e.Vacated())
		s.Behind = s.Behind || behind && !showsNewestContent(e)
	}
	return s
}

// hasUnsentPath reports whether a file has its path only by a move, of it or of a directory above it, that the servers have yet to get.
func (c *Core) hasUnsentPath(e *file) bool {
	for depth := 0; e.exists() && !e.isRoot() && depth <= wire.MaxDepth; depth, e = depth+1, c.parent(e) {
		if e.Vacated() || slices.ContainsFunc(c.queued[e.key], func(o *op) bool { return o.Op.Verb == wire.Op_MOVE }) {
			return true
		}
	}
	return false
}

// showsNewestContent reports whether work that begins now builds on the last save, wherever the file is and whatever its attributes.
func showsNewestContent(e *file) bool {
	return e.exists() && e.Alive() && e.Agreed != nil && e.Saved != nil && entry.SameContent(e.Saved.Content, e.Remote.Content)
}

// AwaitHead implements locks.Files.
func (c *Core) AwaitHead(ctx context.Context, head *wire.AwaitRequest, whole bool) error {
	if whole {
		var k key
		var refusal error
		if err := c.until(ctx, func() bool {
			if k = (key{c.folderWithID(head.Folder), head.File}); k.folder == nil || !k.folder.Member {
				refusal = errUnknownFolder
				return true
			}
			return c.hasShown(k, head.Seq) || k.folder.Cursor.GetSeq() >= head.Seq && showsNewestContent(c.get(k))
		}); err != nil || refusal != nil {
			return cmp.Or(err, refusal)
		}
		_, err := c.space.AwaitWhole(ctx, k.shared(), func(int64) {})
		return err
	}
	var keptBack error
	err := c.until(ctx, func() bool {
		k := key{c.folderWithID(head.Folder), head.File}
		if _, behind := c.incoming[k]; k.folder.Cursor.GetSeq() < head.Seq {
			return false
		} else if !behind || showsNewestContent(c.get(k)) {
			return true
		} else if !c.excused(k) {
			return false
		}
		// Work that is here already may go on, and is bound for a conflict copy. None may begin on the old revision.
		if s := c.standing(locks.File{Folder: head.Folder, ID: head.File}); !s.Open && !s.Drafted && !s.Unsent {
			keptBack = locks.ErrNotShown
		}
		return true
	})
	return cmp.Or(err, keptBack)
}
