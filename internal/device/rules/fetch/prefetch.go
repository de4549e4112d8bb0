package fetch

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/wire"
)

const (
	// maxPrefetches does not count those that a download has claimed.
	maxPrefetches = 4
	// prefetchWorkers blocks move at once, and up to prefetchWindow are wanted.
	prefetchWorkers, prefetchWindow = 8, 64
	prefetchQueue                   = 256
	// prefetchPatience gives up on a writer that has died or stalled.
	prefetchPatience = time.Minute
	prefetchRoom     = 256 << 20
)

// Stage keeps blocks that no revision names yet.
type Stage interface {
	Fetch(ctx context.Context, index int, hash wire.Hash, size int) error
}

// Staging is where a prefetch keeps its blocks.
type Staging[S Stage] struct {
	New     func() (S, error)
	Discard func(S)
	Room    func() int64 // Free bytes.
}

// Prefetcher downloads large files while other devices are still writing them. Nothing
// shows until a revision names the same blocks. The zero value is ready, and safe for concurrent use.
type Prefetcher[S Stage] struct {
	mu      sync.Mutex
	running []*prefetch[S]
}

type prefetch[S Stage] struct {
	folder, upload uint64
	announced      map[int]wire.Hash // Under Prefetcher.mu. Nil once claimed.
	queue          chan *wire.Incoming
	claimed        chan struct{}
	missed         *wire.Incoming // Once claimed: the file's first block, if nothing was heard of it.
	abandon        context.CancelFunc
	handover       chan S // Closed when the prefetch has nothing more to give.
}

// Announce hears of a block. If that begins a prefetch, which wanted
// may refuse, the caller must call run in a goroutine of its own.
func (ps *Prefetcher[S]) Announce(block *wire.Incoming, wanted func() bool) (run func(context.Context, Staging[S])) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	i := slices.IndexFunc(ps.running, func(p *prefetch[S]) bool { return p.folder == block.Folder && p.upload == block.Upload })
	if i < 0 {
		if i = len(ps.running); ps.unclaimed() == maxPrefetches || !wanted() {
			return nil
		}
		p := &prefetch[S]{
			folder: block.Folder, upload: block.Upload, announced: map[int]wire.Hash{},
			queue: make(chan *wire.Incoming, prefetchQueue), claimed: make(chan struct{}), handover: make(chan S),
		}
		kept, abandon := context.WithCancel(context.Background())
		ps.running, p.abandon = append(ps.running, p), abandon
		run = func(ctx context.Context, staging Staging[S]) {
			defer ps.end(p)
			ctx, cancel := context.WithCancel(ctx)
			context.AfterFunc(kept, cancel)
			defer abandon()
			p.run(ctx, staging)
		}
	}
	if p := ps.running[i]; p.announced != nil {
		p.announced[int(block.Index)] = wire.Hash(block.Hash)
		select {
		case p.queue <- block:
		default: // The download will get it.
		}
	}
	return run
}

func (ps *Prefetcher[S]) unclaimed() (count int) {
	for _, p := range ps.running {
		if p.announced != nil {
			count++
		}
	}
	return count
}

func (ps *Prefetcher[S]) end(p *prefetch[S]) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.running = slices.DeleteFunc(ps.running, func(other *prefetch[S]) bool { return other == p })
	close(p.handover)
}

func (p *prefetch[S]) run(ctx context.Context, staging Staging[S]) {
	stage, err := staging.New()
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A block that fails here is left to the download, which reports its own errors.
	get := func(ctx context.Context, block *wire.Incoming) error {
		return stage.Fetch(First(ctx, block.Index == 0), int(block.Index), wire.Hash(block.Hash), int(block.Size))
	}
	var fetches errgroup.Group
	fetches.SetLimit(1 + prefetchWindow)
	fetches.Go(func() error {
		select {
		case <-p.claimed:
			if p.missed != nil {
				return get(ctx, p.missed)
			}
		case <-ctx.Done():
		}
		return nil
	})
	moving := &places{freed: make(chan struct{}, 1)}
	claimed := p.feed(ctx, staging.Room, &moving.inSite, func(block *wire.Incoming) {
		moving.take()
		fetches.Go(func() error {
			defer moving.leave()
			return get(context.WithValue(ctx, placesKey{}, moving), block)
		})
	})
	if !claimed {
		cancel()
	}
	if _ = fetches.Wait(); claimed {
		p.handover <- stage
	} else {
		staging.Discard(stage)
	}
}

// feed starts each announced block, and reports whether a download claimed them.
func (p *prefetch[S]) feed(ctx context.Context, room func() int64, inSite *atomic.Bool, start func(*wire.Incoming)) (claimed bool) {
	for staged := int64(0); ; {
		select {
		case <-p.claimed:
			if !inSite.Load() || len(p.queue) == 0 { // In a site, the rest would start only once all before had spread.
				return true
			}
		default:
		}
		select {
		case <-p.claimed:
		case <-ctx.Done():
			return false
		case <-time.After(prefetchPatience):
			return false
		case block := <-p.queue:
			// The download will reserve room for the whole file, these blocks included.
			if room() > staged+prefetchRoom {
				staged += int64(block.Size)
				start(block)
			}
		}
	}
}

// Claim ends the prefetch that heard of the most of want's blocks, and says how many that was.
// It waits for the blocks under way. The stage, which is zero if there is none, is then the caller's.
func (ps *Prefetcher[S]) Claim(folder uint64, have, want *wire.Content) (stage S, matches int) {
	if want.GetSize() <= wire.MaxInlineBlockBytes {
		return stage, 0
	}
	var best *prefetch[S]
	ps.mu.Lock()
	for _, p := range ps.running {
		count := 0
		for block, hash := range p.announced {
			if p.folder == folder && block < wire.BlockCount(want.Size) && want.BlockHash(block) == hash {
				count++
			}
		}
		if count > matches {
			best, matches = p, count
		}
	}
	if best == nil {
		ps.mu.Unlock()
		return stage, 0
	}
	if first := want.BlockHash(0); have.GetSize() == 0 && best.announced[0] != first { // Otherwise the download may not need all of it.
		best.missed = &wire.Incoming{Hash: first[:], Size: uint32(want.BlockLength(0))}
	}
	best.announced = nil
	ps.mu.Unlock()
	close(best.claimed)
	return <-best.handover, matches
}

// Abandon ends every prefetch.
func (ps *Prefetcher[S]) Abandon() {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range ps.running {
		p.abandon()
	}
}
