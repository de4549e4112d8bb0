package files

import (
	"context"

	"vouch/internal/device/content"
	"vouch/internal/device/fetch"
	"vouch/internal/wire"
)

// Prefetch hears of a block that a commit will probably name soon.
func (c *Core) Prefetch(incoming *wire.Incoming) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.folderWithID(incoming.Folder)
	run := c.prefetches.Announce(incoming, func() bool { return c.wantsEverything(f) })
	if run == nil {
		return
	}
	name := content.Name{Folder: f.Id, Path: f.Name}
	stage := func() (*content.Stage, error) { return c.store.Stage(name) }
	c.spawn(func() {
		downloading := context.WithValue(c.ctx, sourcesKey{}, &sources{}) // Any other fetch is taken for a program's read.
		run(downloading, fetch.Staging[*content.Stage]{New: stage, Discard: c.discardStage, Room: c.space.DiskRoom})
	})
}

// wantsEverything holds if a new file would be downloaded wherever in the folder it lands.
func (c *Core) wantsEverything(f *folder) bool {
	return f != nil && !c.closed && !f.Rebuilding && c.space.WantsEverything(f.shared())
}

func (c *Core) discardStage(stage *content.Stage) {
	stage.Discard()
	c.unsettled.raise()
}

// downloadRevision builds on a prefetch if it has most of the file. Otherwise
// the base may be the better start, and the prefetch only lends its blocks.
func (c *Core) downloadRevision(ctx context.Context, k key, t *transfer) (*content.Version, error) {
	var matches int
	if t.inline == nil {
		t.stage, matches = c.prefetches.Claim(k.folder.Id, t.want)
	}
	if stage := t.stage; stage != nil {
		defer c.discardStage(stage)
		if 2*matches > wire.BlockCount(t.want.Size) {
			if t.stage = nil; t.base != nil {
				t.donors, t.base, t.have = append(t.donors, t.base), nil, nil
			}
			return stage.Finish(ctx, t.name, t.want, nil)
		}
	}
	return c.store.Download(ctx, t.name, t.want, t.base, t.inline)
}
