package files

import (
	"context"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/report"
	"vouch/internal/device/upkeep/space"
)

// Pin downloads a file or a tree and keeps it. If that cannot be done now, it stays pinned and arrives later.
func (c *Core) Pin(ctx context.Context, path string, progress report.Progress) error {
	return c.listing.Pin(ctx, path, func() error { return c.space.Pin(ctx, path, progress) })
}

// Unpin lets the budget evict a file or a tree.
func (c *Core) Unpin(path string) error { return c.space.Unpin(path) }

// RecordPin follows either, and makes the choice outlast the index.
func (c *Core) RecordPin(path string) error { return c.space.RecordPin(path) }

// Evict frees a file or a tree, apart from what is unsaved or pinned, and keeps it on demand.
func (c *Core) Evict(path string, progress report.Progress) (freed int64, _ error) {
	return c.space.Evict(path, progress)
}

// Usage adds up the saved files at a path.
func (c *Core) Usage(path string) (space.Usage, error) { return c.space.Usage(path) }

// SetBudget sets the most bytes of content to keep. Zero means as many as fit.
func (c *Core) SetBudget(bytes int64) { c.space.SetBudget(bytes); c.locked(c.listing.Rescan) }

func (c *Core) keepOf(e *file) entry.Keep { return c.space.KeepOf(e.view()) }

// onDemand reports whether a remote revision is kept on demand. If not, the room for it is taken.
func (c *Core) onDemand(e *file) bool {
	return !isRulesFile(e.Remote.Place) && (c.listing.IsBystander(e.view()) || c.space.OnDemand(e.view()))
}
