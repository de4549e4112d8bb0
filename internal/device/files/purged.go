package files

import (
	"slices"

	"vouch/internal/device/rules/outbox"
	"vouch/internal/device/sync/purged"
	"vouch/internal/device/tree"
	"vouch/internal/wire"
)

// forPurges is the core as a purged.Core.
type forPurges struct{ view }

func (c *Core) purger() purged.Purger {
	return purged.Purger{Core: forPurges{view{c}}, Index: c.index, Quarantine: c.quarantine, Heard: tree.Table(doubtTable)}
}

func (v forPurges) Drop(k tree.Key)      { v.c.dropPurged(v.file(k)) }
func (v forPurges) FinishErrands() error { return v.c.errands.Run() }

func (c *Core) takePurges(folder uint64, purges []*wire.Purge) {
	if len(purges) > 0 {
		defer c.locked(func() { c.space.Stock.Purge(folder) })
	}
	if err := c.purger().Take(folder, purges); err != nil {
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
	c.dropEntry(e)
}

// dropEntry removes one with all its unsent work, and tells no server.
func (c *Core) dropEntry(e *file) {
	c.moves().Purge(e.shared())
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
