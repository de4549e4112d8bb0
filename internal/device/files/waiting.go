package files

import (
	"slices"
	"time"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/tree"
	"vouch/internal/device/upkeep/unsentlog"
	"vouch/internal/wire"
)

// forWaiting is the core as a waiting.Core.
type forWaiting struct{ view }

func (c *Core) newWaiting() *unsentlog.Keeper {
	return &unsentlog.Keeper{Core: forWaiting{view{c}}, Disk: c.cfg.Disk, Index: c.index, Noted: tree.Table(notedTable), Clock: c.cfg.Clock, Logger: c.cfg.Logger}
}

func (v forWaiting) CountOps(f *tree.Folder, upTo uint64) int { return ownFolder(f).opsUpTo(upTo) }
func (v forWaiting) IsHeldUp(o tree.Op) bool {
	return ownFolder(o.Folder).queue.Waiting.Blocks(o.Position)
}

func (v forWaiting) IsOnItsWay(o tree.Op, within time.Duration) bool {
	return v.Connected() && !v.c.closed && time.Since(ownOp(o).saved) < within
}

// disownQueuedSaves runs when the state has gone back under running programs. What they did
// meanwhile is unknown, so they must read a save that it brings back, as they would a colleague's.
func (c *Core) disownQueuedSaves() {
	for k, ops := range c.queued {
		if e := c.get(k); e.exists() && e.Kind == wire.Kind_FILE && e.Saved != nil && slices.ContainsFunc(ops, (*op).savesContent) {
			e.Saved.BuiltOn = uint64(entry.SumOf(e.Saved.Content))
			c.saveQuietly(e)
		}
	}
}
