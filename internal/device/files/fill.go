package files

import (
	"bytes"
	"time"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/order"
	"vouch/internal/device/store/content"
	"vouch/internal/wire"
)

// A file that is shown without its bytes is filled in place, which keeps what reads have
// fetched and costs two fsyncs. One whose revision has just come, or a small one that nobody
// has read, is downloaded into a new body instead, so that thousands share theirs.

// lacks reports whether an entry shows a revision without having its bytes, and could take a body as it is.
func lacks(e *file) bool {
	return e.exists() && e.Saved.GetPartial() && e.Saved.Version == 0 && e.Draft == nil && e.Link == 0
}

// canRefetch reports whether the servers have all that an entry holds.
func (c *Core) canRefetch(e *file) bool {
	return e.exists() && e.ShowsRemote() && !e.Saved.Fresh && e.Draft == nil && e.Link == 0 && len(c.queued[e.key]) == 0
}

// fillsAnew leaves out what was saved here, since recovery takes a torn body of that for lost work.
func (c *Core) fillsAnew(e *file) bool {
	return lacks(e) && c.canRefetch(e) && e.Saved.CtimeNs == 0 &&
		(e.Saved.Coming || e.Saved.Content.GetSize() <= wire.BlockSize && !c.space.MayHaveParts(e.shared()))
}

// endFill gives an entry the body that was downloaded for it, unless it has been changed here meanwhile.
func (c *Core) endFill(e *file, t *transfer, version *content.Version) {
	stored := c.rounds.Track(version)
	version.Close()
	switch takes := c.fillsAnew(e); {
	case takes && entry.SameContent(e.Saved.Content, stored.Content):
		if c.retireBytes(e); e.Saved.Coming {
			c.noteSynced(e.folder, e.Place)
		} else {
			e.Earlier = e.keepForFallback()
		}
		c.changeBody(e, stored)
	case takes && e.Saved.Coming && t.shown.Coming && bytes.Equal(e.LastKept().GetParent(), t.keptParent):
		c.keepReplaced(e, t, stored)
	default:
		if stored.Body == stored.Version {
			c.bodies.Discard(stored.Body)
		}
		if e.exists() && e.Saved.GetPartial() && c.keepOf(e) != entry.Keep_ON_DEMAND {
			c.want(e.key, e.Saved.Content)
		}
	}
}

// keepReplaced takes the bytes of a revision that a newer one replaced while they came.
func (c *Core) keepReplaced(e *file, t *transfer, stored *entry.Stored) {
	c.retireBytes(e)
	order.NoteWhole(e.Entry, t.shown.WithBody(stored), t.revision.Place)
	if behind, ok := c.incoming[e.key]; ok && t.revision.Seq >= behind.seq {
		c.incoming[e.key] = arrival{seq: t.revision.Seq + 1, since: time.Now()}
		c.cfg.Observer.Shown(e.folder.Id, t.revision)
	}
	c.save(e)
}

// changeBody puts another body under what an entry shows. Applications see no change.
func (c *Core) changeBody(e *file, stored *entry.Stored) {
	e.Saved = e.Saved.WithBody(stored)
	c.save(e)
	if n := c.byEntry[e.key]; n != nil && n.version != nil {
		n.version.Close()
		n.version = nil
		_ = c.openBytes(n) // The next read tries again.
	}
}
