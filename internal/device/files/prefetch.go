package files

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/device/content"
	"vouch/internal/device/entry"
	"vouch/internal/wire"
)

const (
	maxPrefetches   = 4
	prefetchWorkers = 8
	prefetchQueue   = 256
	// prefetchPatience gives up on a writer that has died or stalled.
	prefetchPatience = time.Minute
	prefetchRoom     = 256 << 20
)

// prefetch downloads a large file while another device is still writing it.
// Nothing shows until a revision names the same blocks.
type prefetch struct {
	folder    *folder
	upload    uint64
	announced map[int]wire.Hash // Under the core's lock. Nil once claimed.
	queue     chan *wire.Incoming
	claimed   chan struct{}
	handover  chan *content.Stage // Closed when the prefetch has nothing more to give.
}

// Prefetch hears of a block that a commit will probably name soon.
func (c *Core) Prefetch(incoming *wire.Incoming) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.folderWithID(incoming.Folder)
	i := slices.IndexFunc(c.prefetches, func(p *prefetch) bool { return p.folder == f && p.upload == incoming.Upload })
	if i < 0 {
		if i = len(c.prefetches); i == maxPrefetches || !c.wantsEverything(f) {
			return
		}
		p := &prefetch{
			folder: f, upload: incoming.Upload, announced: map[int]wire.Hash{}, queue: make(chan *wire.Incoming, prefetchQueue),
			claimed: make(chan struct{}), handover: make(chan *content.Stage),
		}
		c.prefetches = append(c.prefetches, p)
		name := content.Name{Folder: f.Id, Path: f.Name}
		c.spawn(func() { c.runPrefetch(p, name) })
	}
	if p := c.prefetches[i]; p.announced != nil {
		p.announced[int(incoming.Index)] = wire.Hash(incoming.Hash)
		select {
		case p.queue <- incoming:
		default: // The download will get it.
		}
	}
}

// wantsEverything holds if a new file would be downloaded wherever in the folder it lands.
func (c *Core) wantsEverything(f *folder) bool {
	return f != nil && !c.closed && !f.Rebuilding && c.budget <= 0 && !c.starved() && c.index.Get(evictedTable.in(f)) == nil &&
		c.keepOf(c.get(key{f, wire.RootDirectory})) != entry.Keep_ON_DEMAND
}

func (c *Core) runPrefetch(p *prefetch, name content.Name) {
	defer close(p.handover)
	defer c.locked(func() {
		c.prefetches = slices.DeleteFunc(c.prefetches, func(other *prefetch) bool { return other == p })
	})
	stage, err := c.store.Stage(name)
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	var fetches errgroup.Group
	fetches.SetLimit(prefetchWorkers)
	claimed := c.feedPrefetch(p, func(block *wire.Incoming) {
		// A block that fails here is left to the download, which reports its own errors.
		fetches.Go(func() error { return stage.Fetch(ctx, int(block.Index), wire.Hash(block.Hash), int(block.Size)) })
	})
	if !claimed {
		cancel()
	}
	if _ = fetches.Wait(); claimed {
		p.handover <- stage
	} else {
		c.discardStage(stage)
	}
}

func (c *Core) discardStage(stage *content.Stage) {
	stage.Discard()
	c.unsettled.raise()
}

// feedPrefetch starts each announced block, and reports whether a download claimed them.
func (c *Core) feedPrefetch(p *prefetch, start func(*wire.Incoming)) (claimed bool) {
	for staged := int64(0); ; {
		select {
		case <-p.claimed:
			return true
		default:
		}
		select {
		case <-p.claimed:
		case <-c.ctx.Done():
			return false
		case <-time.After(prefetchPatience):
			return false
		case block := <-p.queue:
			// The download will reserve room for the whole file, these blocks included.
			if c.diskRoom() > staged+prefetchRoom {
				staged += int64(block.Size)
				start(block)
			}
		}
	}
}

// claimPrefetch finds the prefetch that heard of the most of want's blocks. The caller must take its handover.
func (c *Core) claimPrefetch(f *folder, want *wire.Content) (best *prefetch, matches int) {
	for _, p := range c.prefetches {
		count := 0
		for block, hash := range p.announced {
			if p.folder == f && block < wire.BlockCount(want.GetSize()) && want.BlockHash(block) == hash {
				count++
			}
		}
		if count > matches {
			best, matches = p, count
		}
	}
	if best != nil {
		best.announced = nil
		close(best.claimed)
	}
	return best, matches
}

// downloadRevision builds on a prefetch if it has most of the file. Otherwise
// the base may be the better start, and the prefetch only lends its blocks.
func (c *Core) downloadRevision(ctx context.Context, k key, t *transfer) (*content.Version, error) {
	var p *prefetch
	var matches int
	if t.want.GetSize() > wire.MaxCarriedBytes && t.inline == nil {
		c.locked(func() { p, matches = c.claimPrefetch(k.folder, t.want) })
	}
	if p != nil {
		t.stage = <-p.handover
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
