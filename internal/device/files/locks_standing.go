package files

import (
	"cmp"
	"context"

	"vouch/internal/device/rules/database"
	"vouch/internal/device/sync/locks"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// What the keeper of locks is told of the files.

// Standing implements locks.Files.
func (c *Core) Standing(subject locks.File) locks.Standing {
	c.mu.Lock()
	defer c.unlock()
	return c.locks.Standing(subject)
}

func (v forLocks) IsOpenForWriting(k tree.Key) bool { return v.UseOf(k).Writable }
func (v forLocks) NeedsJournal(e tree.File) bool    { return v.c.journals.IsHeld(e) }
func (v forLocks) IsBehind(k tree.Key) bool         { return forStatus(v).IsBehind(k) }

func (v forLocks) IsInTransaction(e tree.File) bool {
	return ask(v.c, ownFolder(e.Folder), e.Place, database.Directory.LiveJournal).Hot()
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
			return c.hasShown(k, head.Seq) || k.folder.Cursor.GetSeq() >= head.Seq && locks.ShowsNewestContent(c.get(k).view())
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
		} else if !behind || locks.ShowsNewestContent(c.get(k).view()) {
			return true
		} else if !c.excused(k) {
			return false
		}
		// Work that is here already may go on, and is bound for a conflict copy. None may begin on the old revision.
		if s := c.locks.Standing(locks.File{Folder: head.Folder, ID: head.File}); !s.Open && !s.Drafted && !s.Unsent {
			keptBack = locks.ErrNotShown
		}
		return true
	})
	return cmp.Or(err, keptBack)
}
