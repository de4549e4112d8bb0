package past

import (
	"context"
	"fmt"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"vouch/internal/device/rules/fetch"
	"vouch/internal/device/store/content"
	"vouch/internal/device/store/readahead"
	"vouch/internal/device/vfs"
	"vouch/internal/wire"
)

const (
	// blocksAhead is shared among the large files that are open, so that the cache keeps each until it is read.
	blocksAhead = blockBytes / wire.BlockSize / 2
	// A walk through a directory fetches up to so much of its small files, so many at a time.
	smallFile, walkBytes, walkFetches = 256 << 10, 16 << 20, 32
)

// file is an open one.
type file struct {
	*node
	mu    sync.Mutex
	reads readahead.Reads
}

func (n *node) isStream() bool { return n.attr.Size > wire.BlockSize }

// OpenFile implements vfs.Handles, as the next ones do.
func (f *FileSystem) OpenFile(p vfs.Process, number vfs.Node, flags int) (vfs.Handle, error) {
	if !number.IsPast() {
		return f.Core.OpenFile(p, number, flags)
	} else if flags&(os.O_WRONLY|os.O_RDWR|os.O_TRUNC) != 0 {
		return 0, syscall.EROFS
	}
	n, _, err := f.current(number)
	if err != nil {
		return 0, err
	} else if n.isStream() {
		f.streams.Add(1)
	}
	f.cfg.Opened(n.folder, n.revision)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.last++
	f.opened[vfs.Handle(f.last)] = &file{node: n}
	return vfs.Handle(f.last), nil
}

func (f *FileSystem) file(h vfs.Handle) (*file, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if open := f.opened[h]; open != nil {
		return open, nil
	}
	return nil, syscall.EBADF
}

// Release forgets the file.
func (f *FileSystem) Release(h vfs.Handle) {
	if !h.IsPast() {
		f.Core.Release(h)
		return
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if open := f.opened[h]; open != nil && open.isStream() {
		f.streams.Add(-1)
	}
	delete(f.opened, h)
}

// LineageOf lets a reader take locks.
func (f *FileSystem) LineageOf(h vfs.Handle) (vfs.Lineage, error) {
	if !h.IsPast() {
		return f.Core.LineageOf(h)
	}
	open, err := f.file(h)
	if err != nil {
		return 0, err
	}
	return vfs.Lineage(open.attr.Inode), nil
}

// Seek implements vfs.Nodes.
func (f *FileSystem) Seek(number vfs.Node, offset int64, hole bool) (int64, error) {
	if !number.IsPast() {
		return f.Core.Seek(number, offset, hole)
	}
	n, err := f.node(number)
	if err != nil {
		return 0, err
	}
	return content.Seek(n.revision.Content, true, n.attr.Size, offset, hole)
}

// ReadPages is no different from Read here.
func (f *FileSystem) ReadPages(ctx context.Context, h vfs.Handle, data []byte, offset int64) (int, error) {
	if !h.IsPast() {
		return f.Core.ReadPages(ctx, h, data, offset)
	}
	return f.Read(ctx, h, data, offset)
}

func (f *FileSystem) Read(ctx context.Context, h vfs.Handle, data []byte, offset int64) (int, error) {
	if !h.IsPast() {
		return f.Core.Read(ctx, h, data, offset)
	}
	open, err := f.file(h)
	if err != nil {
		return 0, err
	}
	data = data[:max(0, min(int64(len(data)), open.attr.Size-offset))]
	for rest := data; len(rest) > 0; {
		index, within := int(offset/wire.BlockSize), offset%wire.BlockSize
		part := rest[:min(int64(len(rest)), wire.BlockSize-within)]
		if f.readAhead(open, offset, len(part)); content.IsHole(open.revision.Content, index) {
			clear(part)
		} else if block, err := f.block(waiting(ctx), open.folder, open.revision, index, func() { f.noteMiss(open.node) }); err != nil {
			return 0, err
		} else {
			copy(part, block[within:])
		}
		rest, offset = rest[len(part):], offset+int64(len(part))
	}
	return len(data), nil
}

func (f *FileSystem) readAhead(open *file, offset int64, length int) {
	open.mu.Lock()
	plan := open.reads.Note(offset, int64(length), open.attr.Size)
	open.mu.Unlock()
	whole := open.revision.Content
	end := min(plan.End, offset/wire.BlockSize+1+blocksAhead/max(f.streams.Load(), 1), int64(wire.BlockCount(whole.GetSize())))
	for index := int(plan.First); index < int(end); index++ {
		if !content.IsHole(whole, index) {
			go func() { _, _ = f.block(waiting(f.ctx), open.folder, open.revision, index, func() {}) }() // Its read reports any failure.
		}
	}
}

// block returns checked bytes. missed is called if the servers are asked.
func (f *FileSystem) block(ctx context.Context, folder uint64, r *wire.Revision, index int, missed func()) ([]byte, error) {
	hash, length := r.Content.BlockHash(index), r.Content.BlockLength(index)
	data, err := f.blocks.get(wire.BlockKey{Folder: folder, Hash: hash}, func() ([]byte, error) {
		if data := f.cfg.Local(folder, r.File, hash); data != nil {
			return data, nil
		}
		missed()
		data, err := fetch.Block(ctx, f.cfg.Servers.Block, &wire.GetBlockRequest{Folder: folder, Hash: hash[:], Size: uint32(length)}, nil)
		if err == nil && wire.Sum(data) != hash {
			err = fmt.Errorf("something else came for block %s", hash)
		}
		return data, failure(err, syscall.EIO)
	})
	if err == nil && len(data) != length {
		return nil, fmt.Errorf("%w: block %s does not fit its file's size", syscall.EIO, hash)
	}
	return data, err
}

// noteMiss takes several small files of one directory for a walk, which would otherwise wait a round trip for each.
func (f *FileSystem) noteMiss(n *node) {
	directory, err := f.node(n.directory)
	if err != nil || n.attr.Size > smallFile || directory.fetched.Add(1) != singly+1 {
		return
	}
	go func() {
		purges, err := f.confirm(directory.moment)
		if err != nil {
			return
		}
		page, _ := f.ask(directory.page(purges, ""))
		var fetches errgroup.Group
		fetches.SetLimit(walkFetches)
		left := walkBytes
		for _, r := range page.GetRevisions() {
			if size := r.Content.GetSize(); size > 0 && size <= smallFile && left > 0 {
				left -= int(size)
				fetches.Go(func() error {
					_, _ = f.block(waiting(f.ctx), n.folder, r, 0, func() {}) // Its read reports any failure.
					return nil
				})
			}
		}
	}()
}
