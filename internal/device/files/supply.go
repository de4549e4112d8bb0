package files

import (
	"time"

	"vouch/internal/device/store/content"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/supply"
	"vouch/internal/wire"
)

// forSupply is the core as a supply.Core.
type forSupply struct{ view }

func (c *Core) newSupply() *supply.Supply {
	return supply.New(forSupply{view{c}}, c.cfg.Remote, c.cfg.Disk, tree.Table(blockTable))
}

func (v forSupply) AwaitRounds()                     { v.c.rounds.AwaitRoom(v.c.ctx) }
func (v forSupply) IsClosed() bool                   { return v.c.closed }
func (v forSupply) MayHearSoon(since time.Time) bool { return v.c.mayHearSoon(since) }

var withoutFetch = supply.WithoutFetch

// openWhole opens the revision that an entry has whole, or returns nil.
func (c *Core) openWhole(e *file) *content.Version {
	if e == nil || e.Kind != wire.Kind_FILE || e.LastWhole() == nil || e.folder.Rebuilding {
		return nil
	}
	version, _ := c.openStored(e, e.LastWhole())
	return version
}

// Prefetch hears of a block that a commit will probably name soon.
func (c *Core) Prefetch(incoming *wire.Incoming) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.supply.Prefetch(incoming)
}
