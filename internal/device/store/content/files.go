package content

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"sync"

	"vouch/internal/device/store/record"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// What the store keeps in the state directory:
//
//	store/BODY          a plain file
//	drafts/journal      the write record of all that is in flight
//	drafts/ID.a, ID.b   the sides of a draft; a whole draft's side A is its body
//	drafts/ID.in        the side of a download that is an overlay
//	drafts/BODY.HASH    a block that the body no longer holds but a version needs
//	drafts/BODY.keeping such a block, while it is being written
//	index/records/BODY  the page sums of a large body, one slot for each block
const (
	bodiesDir   = "store"
	draftsDir   = "drafts"
	indexDir    = "index"
	recordsDir  = indexDir + "/records"
	journalName = draftsDir + "/journal"

	downloadSuffix = "in"
	keepingSuffix  = "keeping"
)

const (
	pageSize  = record.PageSize
	blockSize = wire.BlockSize
)

// Path returns the name of a body in the state directory. Its owner must keep
// the right to read and write it.
func Path(body ID) string { return bodiesDir + "/" + body.String() }

func draftPath(id ID, suffix string) string { return draftsDir + "/" + id.String() + "." + suffix }

func recordPath(body ID) string { return recordsDir + "/" + body.String() }

func parseID(text string) (ID, bool) {
	id, err := strconv.ParseUint(text, 16, 64)
	return ID(id), err == nil && len(text) == 16 && strings.ToLower(text) == text
}

// lazyFile opens on first use, so that a long queue of saves holds no descriptors.
type lazyFile struct {
	disk disk.FS
	name string

	mu   sync.Mutex
	file disk.File
}

func (f *lazyFile) open(flag int) (file disk.File, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file == nil {
		if file, err = f.disk.OpenFile(f.name, os.O_RDWR|flag, 0o600); err != nil {
			return nil, err
		}
		f.file = file
	}
	return f.file, nil
}

// read fills p, with zeros where the file has no bytes, and returns how many it had.
func (f *lazyFile) read(p []byte, offset int64) (n int, err error) {
	file, err := f.open(0)
	if err == nil {
		n, err = file.ReadAt(p, offset)
	}
	clear(p[n:])
	if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
		return n, nil
	}
	return n, err
}

func (f *lazyFile) write(p []byte, offset int64) error {
	file, err := f.open(os.O_CREATE)
	if err == nil {
		_, err = file.WriteAt(p, offset)
	}
	return err
}

func (f *lazyFile) sync() error {
	file, err := f.open(0)
	if err != nil {
		return err
	}
	return file.Sync()
}

// close ignores errors: only a sync promises anything.
func (f *lazyFile) close() {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.file != nil {
		_ = f.file.Close()
		f.file = nil
	}
}

func (s *Store) lazy(name string) *lazyFile { return &lazyFile{disk: s.files, name: name} }

func (s *Store) mkdirs(names ...string) error {
	for _, name := range names {
		if err := s.cfg.Disk.Mkdir(name, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	return nil
}

func (s *Store) removeFile(name string) error {
	if err := s.cfg.Disk.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// Buffers come in a few sizes, so that a small file never pins a block's worth of memory.
var (
	bufferSizes = [...]int{4 * pageSize, smallFile + 2*pageSize, blockSize/4 + 2*pageSize, blockSize}
	bufferPools [len(bufferSizes)]sync.Pool
)

// Buffers lends a buffer of at most a block, with any content, and a func that gives it back.
type Buffers func(size int) (_ []byte, giveBack func())

func (s *Store) borrow(size int) ([]byte, func()) {
	if s.cfg.Buffers != nil {
		return s.cfg.Buffers(size)
	}
	return Pooled(size)
}

// Pooled is the Buffers that all stores share.
func Pooled(size int) ([]byte, func()) {
	class := 0
	for size > bufferSizes[class] {
		class++
	}
	buffer, _ := bufferPools[class].Get().(*[]byte)
	if buffer == nil {
		buffer = new(make([]byte, bufferSizes[class]))
	}
	return (*buffer)[:size], func() { bufferPools[class].Put(buffer) }
}

// Recycle takes back a block that nothing refers to any more. A stream of fresh ones costs a page fault for each 4 KiB.
func Recycle(block []byte) {
	if cap(block) == blockSize {
		bufferPools[len(bufferSizes)-1].Put(&block)
	}
}

var zeroPage [pageSize]byte

func isZero(data []byte) bool {
	return len(data) == 0 || data[0] == 0 && bytes.Equal(data[1:], data[:len(data)-1])
}

// zeroBlock names a full block of zeros, which needs no disk and no network.
var zeroBlock = sync.OnceValue(func() wire.Hash { return wire.Sum(make([]byte, blockSize)) })

// IsHole reports whether a block is all zeros, and so takes no room.
func IsHole(content *wire.Content, block int) bool {
	return content.BlockLength(block) == blockSize && content.BlockHash(block) == zeroBlock()
}

func hasBlock(content *wire.Content, block int, hash wire.Hash) bool {
	return block < blockCount(content) && content.BlockHash(block) == hash
}

func blockCount(content *wire.Content) int { return wire.BlockCount(content.GetSize()) }

func blockStart(block int) int64 { return int64(block) * blockSize }

func pageFloor(offset int64) int64 { return offset - offset%pageSize }

func pageCeiling(offset int64) int64 { return record.PageCount(offset) * pageSize }

// offline is the context of reads that must not use the network.
var offline = func() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return ctx
}()
