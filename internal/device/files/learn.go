package files

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"vouch/internal/device/entry"
	"vouch/internal/wire"
)

var errUnknownFolder = errors.New("this device has no such folder")

// Learn applies an update. It skips revisions that it has, and fails if there
// is a gap or a malformed revision: subscribe again from Subscriptions.
func (c *Core) Learn(update *wire.Update) error {
	if err := checkRevisions(update.Revisions); err != nil {
		return err
	}
	var err error
	var arrived []key
	c.locked(func() {
		f := c.folderWithID(update.Folder)
		if f == nil || f.Cursor == nil {
			err = errUnknownFolder
			return
		}
		// Downloads that this update can finish by itself are left for it.
		c.learning = &arrived
		for _, revision := range update.Revisions {
			if revision.Seq <= f.Cursor.Seq {
				continue
			}
			if revision.Seq != f.Cursor.Seq+1 {
				err = fmt.Errorf("revision %d of %s follows %d", revision.Seq, f.Name, f.Cursor.Seq)
				break
			}
			f.Cursor = &wire.Cursor{Seq: revision.Seq, Revision: bytes.Clone(revision.Id)}
			c.cfg.Observer.Learned(f.Id, revision)
			c.notePassed(f, revision.File)
			c.takeRemote(f, revision)
		}
		c.saveFolder(f)
		c.finishAnswered(f)
		c.drain()
		c.learning = nil
	})
	c.downloadInline(arrived, update.Blocks)
	return err
}

func checkRevisions(revisions []*wire.Revision) error {
	for _, revision := range revisions {
		if err := revision.Check(); err != nil {
			return fmt.Errorf("revision %d: %w", revision.GetSeq(), err)
		}
	}
	return nil
}

// takeRemote puts a revision in the remote tree.
func (c *Core) takeRemote(f *folder, revision *wire.Revision) {
	k := key{f, revision.File}
	e := c.get(k)
	if e == nil {
		e = c.add(k, revision.Kind)
	}
	if e.Kind != revision.Kind {
		c.notify(c.path(e), "the servers changed what kind of file this is, so that revision was skipped")
		return
	}
	e.Remote = revision.CloneVT()
	if revision.ConflictOf != 0 {
		e.ConflictOf = revision.ConflictOf
	}
	if own := slices.IndexFunc(c.queued[k], func(o *op) bool { return bytes.Equal(o.Op.Id, revision.Id) }); own >= 0 {
		c.ownSaves.note(f, revision.Seq, c.queued[k][own].saved)
	} else if _, behind := c.incoming[k]; !behind {
		c.incoming[k] = arrival{seq: revision.Seq}
	}
	c.save(e)
}

// LearnSnapshot replaces what is known of a folder. It calls next for each page
// until one has no NextPage. Don't call Learn for that folder meanwhile.
func (c *Core) LearnSnapshot(id uint64, next func(page []byte) (*wire.SnapshotReply, error)) error {
	var f *folder
	c.locked(func() { f = c.folderWithID(id) })
	if f == nil {
		return errUnknownFolder
	}
	alive := map[uint64]struct{}{}
	var reply *wire.SnapshotReply
	for reply == nil || len(reply.NextPage) > 0 {
		page, err := next(reply.GetNextPage())
		if err == nil {
			err = checkRevisions(page.Revisions)
		}
		if err != nil {
			return err
		}
		if reply == nil {
			c.locked(func() { c.beginSnapshot(f, page.Cursor) })
		}
		reply = page
		c.noteProgress()
		inChunks(c, page.Revisions, func(revision *wire.Revision) {
			alive[revision.File] = struct{}{}
			if e := c.get(key{f, revision.File}); e == nil || !e.Alive() || !bytes.Equal(e.Remote.Id, revision.Id) {
				c.takeRemote(f, revision)
				c.noteLostHistory(f, revision.File)
			}
		})
	}
	cursor := &wire.Cursor{Seq: reply.Cursor.GetSeq(), Revision: bytes.Clone(reply.Cursor.GetRevision())}
	gone := func(id uint64, _ entry.Plain) bool { _, ok := alive[id]; return !ok }
	c.skimEntries(f, gone, func(e *file) {
		if _, ok := alive[e.id]; !ok && e.Alive() {
			c.takeRemote(f, &wire.Revision{Seq: cursor.Seq, Id: e.Remote.Id, File: e.id, Kind: e.Kind, Place: e.Remote.Place, Deleted: true})
			c.noteLostHistory(f, e.id)
		}
	})
	c.locked(func() {
		f.Cursor, f.RolledBack = cursor, false
		c.saveFolder(f)
		c.cfg.Observer.Snapshotted(f.Id, cursor)
		c.finishAnswered(f)
		c.wakeBlocked(key{f, wholeSnapshot})
		c.attend.raise()
	})
	return nil
}

// beginSnapshot drops the cursor, so that a snapshot which is cut short is taken again.
func (c *Core) beginSnapshot(f *folder, at *wire.Cursor) {
	if f.Cursor != nil && at.GetSeq() <= f.Cursor.Seq && !bytes.Equal(at.GetRevision(), f.Cursor.Revision) {
		f.RolledBack = true
	}
	for _, o := range f.queue {
		if o.state == opAnswered {
			o.state = opReady // The answer may come from a history that is gone. Asking again is harmless.
			c.sendable.raise()
		}
	}
	f.Cursor, f.passed = nil, nil
	c.saveFolder(f)
}

// noteLostHistory protects content that a rolled-back server may no longer have.
func (c *Core) noteLostHistory(f *folder, id uint64) {
	if e := c.get(key{f, id}); f.RolledBack && e.Saved != nil && e.Kind == wire.Kind_FILE {
		e.OnlyCopy = true
	}
}
