package files

import (
	"errors"
	"slices"
	"time"

	"vouch/internal/device/outbox"
	"vouch/internal/wire"
)

// takePurges drops purged files before the cursor passes them, so that a crash only has it done again. The core is not locked.
func (c *Core) takePurges(folder uint64, purges []*wire.Purge) {
	if len(purges) == 0 {
		return
	}
	// A device that no longer has the file may have set a later one aside under its path.
	until := map[string]time.Time{}
	inChunks(c, purges, func(p *wire.Purge) {
		f := c.folderWithID(folder)
		if f == nil {
			return
		}
		at := time.Unix(0, p.TimeNs)
		if e := c.get(key{f, p.File}); e != nil && !e.isDir() {
			at = c.cfg.Clock().AddDate(100, 0, 0)
			until[c.path(e)] = at
			c.dropPurged(e)
		}
		for _, within := range p.Paths {
			if path := f.Name + "/" + string(within); at.After(until[path]) {
				until[path] = at
			}
		}
	})
	if err := errors.Join(c.runErrands(), c.quarantine.DropUntil(until)); err != nil {
		c.locked(func() {
			c.notify("", "the quarantine may still have a file that an administrator has purged: "+err.Error())
		})
	}
}

// dropPurged keeps nothing of a file, not even work that builds on it.
func (c *Core) dropPurged(e *file) {
	if e.Draft != nil || e.Unsent != nil || slices.ContainsFunc(c.queued[e.key], func(o *op) bool { return o.Bytes != nil }) {
		c.notify(c.path(e), wire.WasPurged+", so its unsent changes here were dropped with it")
	}
	for _, o := range slices.Clone(c.queued[e.key]) {
		if o.State < outbox.Sent {
			c.drop(o)
			c.uncompacted[e.folder] = max(c.uncompacted[e.folder], o.Position)
		}
	}
	if e.Alive() {
		e.Remote = &wire.Revision{Seq: e.Remote.Seq, Id: e.Remote.Id, File: e.id, Kind: e.Kind, Place: e.Remote.Place, Deleted: true}
	}
	if e.Place != nil {
		e.OnlyCopy = false
		c.endCopy(e)
		c.leaveCompanions(e)
		c.noteSynced(e.folder, e.Place)
	}
	c.supersede(e)
	e.Earlier, e.Unsent, e.AttributesUnsent = nil, nil, false
	c.withdraw(e)
}

func purgesIn(revisions []*wire.Revision) (purges []*wire.Purge) {
	for _, r := range revisions {
		if r.Purge != nil {
			purges = append(purges, r.Purge)
		}
	}
	return purges
}
