package files

import (
	"context"
	"errors"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/verdict"
	"vouch/internal/device/sync/losthistory"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/rebuild"
	"vouch/internal/device/upkeep/supply"
	"vouch/internal/wire"
)

var errNotCaughtUp = errors.New("the folder has not caught up yet")

// forRebuild is the core as a rebuild.Core.
type forRebuild struct{ view }

func (c *Core) newRebuilder(orphanage *rebuild.Orphanage) *rebuild.Rebuilder {
	return rebuild.New(rebuild.Config{
		Core: forRebuild{view{c}}, Remote: c.cfg.Remote, Disk: c.cfg.Disk, Index: c.index, Store: c.store, Quarantine: c.quarantine,
		Tables:    rebuild.Tables{Doubt: tree.Table(doubtTable), Order: tree.Table(orderTable), Unheard: tree.Table(unheardTable)},
		Orphanage: orphanage, Bodies: c.bodies, Mirror: c.mirror, Space: c.space, Rules: c.rules, Listing: c.listing, Purger: c.purger(), Device: c.cfg.Device, Clock: c.cfg.Clock, Logger: c.cfg.Logger,
	})
}

func (c *Core) inDoubt() bool { return c.rebuilder.InDoubt() }

func (v view) NoteIncident(path string, judged verdict.Verdict) { v.c.noteIncident(path, judged) }
func (v forRebuild) HasBytes(o tree.Op) bool {
	return ownOp(o).tracked != nil || o.Bytes.GetBody() != 0
}
func (v forRebuild) SetBody(k tree.Key, body *entry.Stored) { v.c.changeBody(v.file(k), body) }
func (v forRebuild) Settle() error                          { return errors.Join(v.c.store.Redo(), v.c.rounds.Run(false)) }

func (v forRebuild) DropBody(k tree.Key) bool {
	can := v.c.canRefetch(v.file(k))
	if can {
		v.SetBody(k, v.c.absent(nil, nil))
	}
	return can
}

func (v forRebuild) AdoptIgnored(f *tree.Folder, place *wire.Place, kind wire.Kind, saved *entry.Stored, isIgnored bool) tree.File {
	c, e := v.c, v.c.at(ownFolder(f), place)
	if e == nil {
		e = c.add(key{ownFolder(f), c.newID()}, kind)
		e.Place, e.Ignored = place, isIgnored
	} else {
		c.retireNode(e)
	}
	c.invalidate(e, place)
	c.stamp(e)
	saved.MadeFromHeld = c.intent.WasUnheld(saved.Content)
	c.noteSave(e, saved, c.newOpID(), nil, nil)
	return e.view()
}

func (v forRebuild) DisownOpenBodies(f *tree.Folder) {
	for _, n := range v.c.byNumber {
		if n.folder != ownFolder(f) || n.orphan == nil || n.version == nil {
			continue
		}
		if body := n.version.Manifest().Body; v.c.bodies.IsGarbage(uint64(body)) {
			if version, err := v.c.store.Adopt(content.Name{}, content.Manifest{Body: body}); err == nil {
				version.Close()
			}
		}
	}
}

func (v forRebuild) Donating(donor *content.Version) context.Context {
	return (&supply.Sources{Donors: []*content.Version{donor}}).Within(v.LocalContext())
}

func (v forRebuild) CatchUp(shared *tree.Folder) error {
	c, f := v.c, ownFolder(shared)
	if err := c.until(c.ctx, f.askedAll); err != nil {
		return err
	}
	var known *wire.Cursor
	c.locked(func() { known = f.Cursor })
	reply, err := c.cfg.Remote.Heads(c.ctx, &wire.HeadsRequest{Folders: []uint64{f.Id}})
	if err != nil {
		return err
	}
	if len(reply.Heads) != 1 || losthistory.Contradicts(reply.Heads[0], known) {
		return errNotCaughtUp
	}
	caughtUp := false
	err = c.until(c.ctx, func() bool {
		caughtUp = f.Cursor != nil && f.Cursor.Seq >= reply.Heads[0].GetSeq() && c.reviews == 0
		return caughtUp || !f.Member
	})
	if err == nil && !caughtUp {
		return errNotCaughtUp
	} else if err == nil {
		c.releaseOvertaken(f)
	}
	return err
}

func (v forRebuild) Rebuilt(shared *tree.Folder, needRepair map[uint64]bool) {
	c, f := v.c, ownFolder(shared)
	c.locked(func() {
		f.Rebuilding = false
		c.saveFolder(f)
		c.mirror.Rebuilt(shared)
		c.outbox.Uploadable.Raise()
	})
	c.skimEntries(f, func(id uint64, _ entry.Plain) bool { return needRepair[id] }, func(e *file) {
		if c.revisit(e); e.Saved.GetPartial() && c.keepOf(e) != entry.Keep_ON_DEMAND {
			c.space.Reconsider()
		} else if needRepair[e.id] && e.Saved != nil {
			c.noteDamaged(e, errRebuilding)
		}
	})
}
