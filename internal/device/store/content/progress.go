package content

import (
	"context"
	"slices"
	"sync"

	"vouch/internal/wire"
)

// progress lets a read that lacks a block have a download get it next, so that it crosses the link once.
type progress struct {
	*download
	blocks  []func() error  // Each puts its block in the draft, once.
	wanted  []chan struct{} // Each is closed, under the store's lock, when a read waits for its block.
	readers sync.WaitGroup
}

type wantedKey struct{}

// Wanted gives Config.Fetch a channel that is closed once a read waits for the block that a download is fetching. It is nil for any other.
func Wanted(ctx context.Context) <-chan struct{} {
	wanted, _ := ctx.Value(wantedKey{}).(chan struct{})
	return wanted
}

// eachBlock is the download's own pass over its blocks.
func (dl *download) eachBlock(ctx context.Context, get func(ctx context.Context, block int) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	s, p := dl.v.store, &progress{download: dl, blocks: make([]func() error, blockCount(dl.want))}
	for block := range p.blocks {
		wanted := make(chan struct{})
		p.wanted = append(p.wanted, wanted)
		p.blocks[block] = once(func() error { return get(context.WithValue(ctx, wantedKey{}, wanted), block) })
	}
	s.mu.Lock()
	s.underWay = append(s.underWay, p)
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		s.underWay = slices.DeleteFunc(s.underWay, func(other *progress) bool { return other == p })
		s.mu.Unlock()
		fail(nil)
		p.readers.Wait()
	}()
	return eachBlock(ctx, len(p.blocks), DownloadWorkers, func(_ context.Context, block int) error {
		if err := p.blocks[block](); err != nil {
			fail(err)
		}
		return context.Cause(ctx)
	})
}

// once is sync.OnceValue, except that those who wait do so on a channel, which a simulated clock can see.
func once(do func() error) func() error {
	var err error
	first := make(chan bool, 1)
	first <- true
	return func() error {
		if <-first {
			err = do()
			close(first)
		}
		return err
	}
}

// fromDownload returns a block, unchecked, from a download that wants it in the same place, or nil.
func (s *Store) fromDownload(content *wire.Content, block int) []byte {
	s.mu.Lock()
	i := slices.IndexFunc(s.underWay, func(p *progress) bool { return hasBlock(p.want, block, content.BlockHash(block)) })
	if i < 0 {
		s.mu.Unlock()
		return nil
	}
	p := s.underWay[i]
	p.readers.Add(1)
	select {
	case <-p.wanted[block]:
	default:
		close(p.wanted[block])
	}
	s.mu.Unlock()
	defer p.readers.Done()
	data := make([]byte, content.BlockLength(block))
	if p.blocks[block]() != nil {
		return nil
	}
	_, _ = p.ReadAt(offline, data, blockStart(block)) // What fails does not pass the check.
	return data
}
