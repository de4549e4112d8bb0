package files

import (
	"fmt"
	"slices"

	"vouch/internal/device/content"
	"vouch/internal/device/entry"
)

// tracked is a version that the content store's journal still holds.
type tracked struct {
	version   *content.Version
	holders   []key // The entries that name it.
	ops       int
	overlay   bool // It came without a body of its own.
	recovered bool // An earlier run made it.
	synced    bool // For a reader, with the index, ahead of its round.
	applied   bool
	retired   bool
	unhashed  error // Why it still has stand-ins for hashes.
}

// track takes in a new version, and describes it for an entry.
func (c *Core) track(version *content.Version) *entry.Stored {
	manifest := version.Manifest()
	t := &tracked{version: version, overlay: manifest.Body != version.ID()}
	c.tracked[uint64(version.ID())] = t
	c.unapplied = append(c.unapplied, t)
	if t.overlay && !version.OnRemovedBody() {
		c.joinBody(uint64(manifest.Body))
	}
	c.unsettled.raise()
	if content.Unhashed(manifest.Content) {
		c.awaitHashes(t)
	}
	return &entry.Stored{
		Content: manifest.Content, Body: uint64(manifest.Body), Record: manifest.Record, Partial: manifest.Partial,
		Version: uint64(version.ID()), Fresh: true,
	}
}

func (c *Core) trackVersions(e *file, old *entry.Entry) {
	for _, stored := range old.Copies() {
		if t := c.tracked[stored.Version]; t != nil {
			t.holders = slices.DeleteFunc(t.holders, func(k key) bool { return k == e.key })
		}
	}
	for _, stored := range e.Copies() {
		if t := c.tracked[stored.Version]; t != nil && !slices.Contains(t.holders, e.key) {
			t.holders = append(t.holders, e.key)
		}
	}
	if e.Place == nil || old.Place.EqualVT(e.Place) && old.Saved.GetVersion() == e.Saved.GetVersion() || old.Draft.GetId() == e.Saved.GetVersion() {
		return
	}
	// Keep the name that quarantine would show in step with a rename.
	if n := c.byEntry[e.key]; n != nil && n.work != nil && n.work.draft != nil && old.Place != nil {
		n.work.draft.Rename(c.nameOf(e))
	} else if t := c.tracked[e.Saved.GetVersion()]; t != nil && !t.retired && e.Saved.CtimeNs != 0 {
		t.version.Rename(c.nameOf(e))
	}
}

func (c *Core) reviewVersion(t *tracked) {
	if t.applied && t.ops == 0 && !t.retired {
		c.spent[t] = struct{}{}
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
	if t := c.tracked[saved.Version]; t != nil && !t.retired {
		return t.version.Retain(), nil
	}
	return c.store.Open(c.nameOf(e), content.Manifest{Content: saved.Content, Body: content.ID(saved.Body), Record: saved.Record, Partial: saved.Partial})
}

func (c *Core) noteApplied(t *tracked) {
	t.applied = true
	manifest := t.version.Manifest()
	if t.overlay && manifest.Body == t.version.ID() {
		c.useBodies([]uint64{uint64(manifest.Body)}, nil) // So that its new body is garbage if no entry keeps it.
	}
	c.editHolders(t, func(stored *entry.Stored) {
		stored.Fresh, stored.Content, stored.Body, stored.Record = false, manifest.Content, uint64(manifest.Body), manifest.Record
	})
	c.reviewVersion(t)
}

func (c *Core) editHolders(t *tracked, edit func(*entry.Stored)) {
	for _, k := range t.holders {
		e := c.get(k)
		for _, stored := range e.Copies() {
			if stored.Version == uint64(t.version.ID()) {
				edit(stored)
			}
		}
		c.save(e)
	}
}
