package files

import (
	"bytes"
	"time"

	"vouch/internal/device/backlog"
	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/device/order"
	"vouch/internal/device/transfers"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// A file that is shown without its bytes is filled in place, which keeps what reads have
// fetched and costs two fsyncs. One whose revision has just come, or a small one that nobody
// has read, is downloaded into a new body instead, so that thousands share theirs.

// canRefetch reports whether the servers have all that an entry holds.
func (c *Core) canRefetch(e *file) bool {
	return e.exists() && e.ShowsRemote() && !e.Saved.Fresh && e.Draft == nil && e.Link == 0 && len(c.queued[e.key]) == 0
}

// FillsAnew leaves out what was saved here, since recovery takes a torn body of that for lost work.
func (v forTransfers) FillsAnew(k tree.Key) bool {
	c, e := v.c, v.file(k)
	return e.view().Lacks() && c.canRefetch(e) && e.Saved.CtimeNs == 0 &&
		(e.Saved.Coming || e.Saved.Content.GetSize() <= wire.BlockSize && !c.space.MayHaveParts(e.shared()))
}

// EndFill gives an entry the body that was downloaded for it, unless it has been changed here meanwhile.
func (v forTransfers) EndFill(k tree.Key, t transfers.Fill, version *content.Version) {
	c, e := v.c, v.file(k)
	stored := c.rounds.Track(version)
	version.Close()
	switch takes := v.FillsAnew(k); {
	case takes && entry.SameContent(e.Saved.Content, stored.Content):
		if c.retireBytes(e); e.Saved.Coming {
			c.noteSynced(e.folder, e.Place)
		} else {
			e.Earlier = e.AsEarlier()
		}
		c.changeBody(e, stored)
	case takes && e.Saved.Coming && t.Shown.Coming && bytes.Equal(e.LastKept().GetParent(), t.KeptParent):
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
func (c *Core) keepReplaced(e *file, t transfers.Fill, stored *entry.Stored) {
	c.retireBytes(e)
	order.NoteWhole(e.Entry, withBody(t.Shown, stored), t.Revision.Place)
	if behind, ok := c.backlog.Of(e.shared()); ok && t.Revision.Seq >= behind.Seq {
		c.backlog.Set(e.shared(), backlog.Arrival{Seq: t.Revision.Seq + 1, Since: time.Now()})
		c.cfg.Observer.Shown(e.folder.Id, t.Revision)
	}
	c.save(e)
}

func withBody(shown, body *entry.Stored) *entry.Stored {
	s := shown.CloneVT()
	s.Body, s.Record, s.Partial, s.Version, s.Fresh, s.Coming = body.Body, body.Record, body.Partial, body.Version, body.Fresh, false
	return s
}

// changeBody puts another body under what an entry shows. Applications see no change.
func (c *Core) changeBody(e *file, stored *entry.Stored) {
	e.Saved = withBody(e.Saved, stored)
	c.save(e)
	if n := c.byEntry[e.key]; n != nil && n.version != nil {
		n.version.Close()
		n.version = nil
		_ = c.openBytes(n) // The next read tries again.
	}
}

// forTransfers is the core as a transfers.Core.
type forTransfers struct{ view }

func (c *Core) want(k key, wanted *wire.Content) { c.transfers.Want(k.shared(), wanted) }

func (v forTransfers) NoteWhole(k tree.Key, version *content.Version) {
	if e, manifest := v.file(k), version.Manifest(); e.Saved.GetBody() == uint64(manifest.Body) && entry.SameContent(e.Saved.Content, manifest.Content) {
		e.Saved.Partial, e.Saved.Coming = false, false
		v.c.save(e)
		v.c.mirror.Mark(k.Folder, e.Place, false) // A repair may have had to make its body anew.
	}
}

func (v forTransfers) LeaveOnDemand(k tree.Key) {
	v.c.retireBytes(v.file(k))
	v.ExpectNothing(k)
}

func (v forTransfers) ExpectNothing(k tree.Key) {
	v.file(k).Saved.Coming = false
	v.c.save(v.file(k))
}
