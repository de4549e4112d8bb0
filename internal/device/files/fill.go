package files

import (
	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/wire"
)

// A file that is shown without its bytes is filled in place, which keeps what reads have
// fetched and costs two fsyncs. A small one that nobody has read is downloaded into a
// new body instead, so that thousands share theirs.

// lacks reports whether an entry shows a revision without having its bytes, and could take a body as it is.
func lacks(e *file) bool {
	return e.exists() && e.Saved.GetPartial() && e.Saved.Version == 0 && e.Draft == nil && e.Link == 0
}

// canRefetch reports whether the servers have all that an entry holds.
func (c *Core) canRefetch(e *file) bool {
	return e.exists() && e.InAgreement() && !e.Saved.Fresh && e.Draft == nil && e.Link == 0 && len(c.queued[e.key]) == 0
}

// fillsAnew leaves out what was saved here, since recovery takes a torn body of that for lost work.
func (c *Core) fillsAnew(e *file) bool {
	return lacks(e) && c.canRefetch(e) && e.Saved.CtimeNs == 0 && e.Saved.Content.GetSize() <= wire.BlockSize &&
		c.index.Get(cachedTable.in(e.folder, e.id)) == nil
}

// endFill gives an entry the body that was downloaded for it, unless it has been used meanwhile.
func (c *Core) endFill(e *file, version *content.Version) {
	stored := c.track(version)
	version.Close()
	if c.fillsAnew(e) && entry.SameContent(e.Saved.Content, stored.Content) {
		e.Earlier = e.keepForFallback()
		c.changeBody(e, stored)
		return
	}
	c.index.Put(garbageTable.key(stored.Body), present)
	if e.exists() && e.Saved.GetPartial() && c.keepOf(e) != entry.Keep_ON_DEMAND {
		c.want(e.key, e.Saved.Content)
	}
}

// changeBody puts another body under what an entry shows. Applications see no change.
func (c *Core) changeBody(e *file, stored *entry.Stored) {
	e.Saved = e.Saved.CloneVT()
	e.Saved.Body, e.Saved.Record, e.Saved.Partial = stored.Body, stored.Record, stored.Partial
	e.Saved.Version, e.Saved.Fresh = stored.Version, stored.Fresh
	c.save(e)
	if n := c.byEntry[e.key]; n != nil && n.version != nil {
		n.version.Close()
		n.version = nil
		_ = c.openBytes(n) // The next read tries again.
	}
}
