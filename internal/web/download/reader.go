// Package download sends files and zips to browsers. No byte leaves before its block has matched its
// hash and the download is in the activity log, and each download holds a few blocks whatever its size.
package download

import (
	"context"
	"io"
	"time"

	"vouch/internal/clock"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	patience   = 10 * time.Second
	aheadBytes = 6 * wire.BlockSize
	// leastWeight is what a small block counts for, which bounds how many are asked for at once.
	leastWeight = wire.BlockSize / 8
)

// Blocks returns them checked against their hashes.
type Blocks interface {
	Get(ctx context.Context, folder uint64, hash wire.Hash) ([]byte, error)
}

// stream gives the blocks of some contents in order. It fetches further ahead each time that it has
// to wait, so a seek wastes little, and a slow recipient holds little.
type stream struct {
	blocks   Blocks
	folder   uint64
	contents []*wire.Content
	index    int // Of the first content's next block to ask for.

	asked         []*fetch
	ahead, window int
}

type fetch struct {
	done   chan struct{}
	weight int
	data   []byte
	err    error
}

func (s *stream) next(ctx context.Context) ([]byte, error) {
	for len(s.contents) > 0 && s.ahead <= s.window {
		if content := s.contents[0]; s.index < wire.BlockCount(content.GetSize()) {
			s.ask(ctx, content.BlockHash(s.index), content.BlockLength(s.index))
			s.index++
		} else {
			s.contents, s.index = s.contents[1:], 0
		}
	}
	f := s.asked[0]
	s.asked[0] = nil
	s.asked, s.ahead = s.asked[1:], s.ahead-f.weight
	select {
	case <-f.done:
	default:
		s.window = min(s.window+f.weight, aheadBytes)
		<-f.done
	}
	return f.data, f.err
}

func (s *stream) ask(ctx context.Context, hash wire.Hash, length int) {
	f := &fetch{done: make(chan struct{}), weight: max(length, leastWeight)}
	s.asked, s.ahead = append(s.asked, f), s.ahead+f.weight
	go func() {
		defer close(f.done)
		f.data, f.err = s.get(ctx, hash, length)
	}()
}

// get outlasts a server's restart. It fails as an outage, since a lost block must not pass for a file that is not there.
func (s *stream) get(ctx context.Context, hash wire.Hash, length int) ([]byte, error) {
	for began := time.Now(); ; {
		switch data, err := s.blocks.Get(ctx, s.folder, hash); {
		case err == nil && len(data) == length:
			return data, nil
		case err == nil:
			return nil, rpc.Errorf(rpc.Corrupt, "block %s does not fit its file's size", hash)
		case !rpc.Retryable(err) || time.Since(began) > patience || !clock.Sleep(ctx, time.Second/4):
			return nil, rpc.Errorf(rpc.Unavailable, "no good copy of block %s can be read: %v", hash, err)
		}
	}
}

// reader reads one content. It is not for concurrent use.
type reader struct {
	ctx     context.Context
	blocks  Blocks
	folder  uint64
	content *wire.Content

	stream *stream
	index  int // Of block.
	block  []byte
}

// NewReader reads a content until ctx ends.
func NewReader(ctx context.Context, blocks Blocks, folder uint64, content *wire.Content) *io.SectionReader {
	return io.NewSectionReader(&reader{ctx: ctx, blocks: blocks, folder: folder, content: content}, 0, int64(content.GetSize()))
}

// ReadAt implements io.ReaderAt, within the content.
func (r *reader) ReadAt(into []byte, offset int64) (n int, _ error) {
	for n < len(into) {
		rest, err := r.from(offset + int64(n))
		if err != nil {
			return n, err
		}
		n += copy(into[n:], rest)
	}
	return n, nil
}

// from returns the rest of the block that an offset is in.
func (r *reader) from(offset int64) (_ []byte, err error) {
	if index := int(offset / wire.BlockSize); r.block == nil || index != r.index {
		if r.block == nil || index != r.index+1 {
			r.stream = &stream{blocks: r.blocks, folder: r.folder, contents: []*wire.Content{r.content}, index: index}
		}
		r.index = index
		if r.block, err = r.stream.next(r.ctx); err != nil {
			return nil, err
		}
	}
	return r.block[offset%wire.BlockSize:], nil
}
