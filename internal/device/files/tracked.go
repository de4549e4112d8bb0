package files

import (
	"fmt"
	"iter"
	"maps"
	"slices"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/bodies"
)

// renameBytes keeps the name that quarantine would show in step with a rename.
func (c *Core) renameBytes(e *file, old *entry.Entry) {
	if e.Place == nil || old.Place.EqualVT(e.Place) && old.Saved.GetVersion() == e.Saved.GetVersion() || old.Draft.GetId() == e.Saved.GetVersion() {
		return
	}
	if n := c.byEntry[e.key]; n != nil && n.work != nil && n.work.draft != nil && old.Place != nil {
		n.work.draft.RenameSoon(c.nameOf(e))
		c.afterwards(c.store.Flush)
	} else if t := c.rounds.Live(e.Saved.GetVersion()); t != nil && e.Saved.CtimeNs != 0 {
		t.Version.RenameSoon(c.nameOf(e))
		c.afterwards(c.store.Flush)
	}
}

func (c *Core) nameOf(e *file) content.Name {
	return content.Name{Folder: e.folder.Id, File: e.id, Path: c.path(e)}
}

// openSaved opens an entry's last finished save.
func (c *Core) openSaved(e *file) (*content.Version, error) { return c.openStored(e, e.Saved) }

func (c *Core) openStored(e *file, saved *entry.Stored) (*content.Version, error) {
	if saved == nil {
		return nil, fmt.Errorf("%s has no finished save", c.path(e))
	}
	if t := c.rounds.Live(saved.Version); t != nil {
		return t.Version.Retain(), nil
	}
	return c.store.Open(c.nameOf(e), content.Manifest{Content: saved.Content, Body: content.ID(saved.Body), Record: saved.Record, Partial: saved.Partial})
}

func (c *Core) newBodies() *bodies.Count {
	return bodies.New(view{c}, c.index, c.store, bodies.Tables{Shared: tree.Table(sharedTable), Garbage: tree.Table(garbageTable)})
}

func (v view) Borrowed() iter.Seq[uint64] {
	return slices.Values(slices.AppendSeq(v.c.postponed.Bodies(), maps.Keys(v.c.borrowers)))
}
