// Package pack keeps one server's blocks in append-only files.
//
// The packs are the truth, and the only thing that a write waits for. The
// index is a cache of them: it is replayed after a crash and rebuilt after
// damage. A deletion leaves no record, so a rebuild may bring garbage back,
// which collection then finds again.
package pack

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/blockcodec"
	"vouch/internal/clock"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

var (
	// ErrNotFound means that the store has no copy.
	ErrNotFound = errors.New("no copy is stored here")
	// ErrCorrupt means that the store's copy is bad.
	ErrCorrupt = errors.New("the stored copy is damaged")
	// ErrFull means that what room is left is kept for rewriting packs.
	ErrFull = errors.New("the disk is full")
)

// Store is safe for concurrent use, except that nothing may overlap Close.
type Store struct {
	fs       disk.FS
	now      clock.Clock
	log      *slog.Logger
	boot     uint64
	packSize int64
	giveWay  func(context.Context, int)
	gather   time.Duration
	index    *index
	trees    trees
	lanes    [lanes]lane
	writers  sync.WaitGroup // The lanes' goroutines.
	space    atomic.Pointer[measured]
	rewrites chan struct{} // Held by whoever is emptying a pack.
	putting  atomic.Int64  // The bytes that Put is writing.

	// changes counts the changes to entries, by a few bits of their hash. It
	// spares a new block a second look at the index while others wait for mu.
	changes [1 << 14]atomic.Uint64

	// mu makes each change to the index atomic with the reads that decided it.
	mu       sync.Mutex
	packs    map[uint32]*packInfo
	lastPack uint32
	mark     mark
	lastFeed uint64
	rotFound uint64
}

// Block is a block as it is stored.
type Block struct {
	Key   wire.BlockKey
	Stamp uint64
	Data  []byte
	// Compressed says that Data is zstd. The hash is still that of the plain bytes.
	Compressed bool
	// Spare says that nobody waits for it, so it keeps out of the fsyncs of small saves.
	Spare bool
}

// Put returns once the blocks and their stamps are durable. The state of each
// is GOOD, or BAD if it does not match its hash and so was not stored.
func (s *Store) Put(blocks []Block) (states []wire.CopyState, err error) {
	done := make(chan struct{})
	s.StartPut(blocks, func(result []wire.CopyState, failure error) {
		states, err = result, failure
		close(done)
	})
	<-done
	return states, err
}

// StartPut is Put for a caller that does not wait for the write. done is called once, perhaps
// before StartPut returns, and must not block. The blocks' data is in use until then.
func (s *Store) StartPut(blocks []Block, done func([]wire.CopyState, error)) {
	states, records, err := s.check(blocks)
	if err != nil || len(records) == 0 {
		done(states, err)
		return
	}
	s.submitIfRoom(records, func(err error) { done(states, err) })
}

// check returns the state that each block will have, and the records that this takes.
func (s *Store) check(blocks []Block) (states []wire.CopyState, records []record, err error) {
	states = make([]wire.CopyState, len(blocks))
	onDisk := backing{Store: s, lengths: map[uint32]int64{}}
	for i, block := range blocks {
		if !s.isSound(block) {
			states[i] = wire.CopyState_BAD
			continue
		}
		states[i] = wire.CopyState_GOOD
		changes := s.changesTo(block.Key).Load()
		e, err := s.verify(block.Key)
		if err == nil && e.stamp >= block.Stamp {
			e, err = onDisk.check(block.Key, e)
		}
		if err != nil {
			return nil, nil, err
		}
		// A higher stamp is written with the data: a stamp alone could lose a
		// race with a delete, and Put must not fail for that.
		if e.state() != wire.CopyState_GOOD || e.stamp < block.Stamp {
			r := dataRecord(block)
			r.isNew, r.changes, r.mends = !e.exists(), changes, e.state() == wire.CopyState_BAD
			records = append(records, r)
		}
	}
	return states, records, nil
}

func (s *Store) changesTo(key wire.BlockKey) *atomic.Uint64 {
	return &s.changes[int(binary.BigEndian.Uint16(key.Hash[2:]))%len(s.changes)]
}

func dataRecord(b Block) record {
	r := record{header: header{kind: kindData, key: b.Key, stamp: b.Stamp, length: uint32(len(b.Data))}, data: b.Data, spare: b.Spare}
	if b.Compressed {
		r.kind = kindCompressed
	}
	return r
}

func stampRecord(key wire.BlockKey, stamp uint64) record {
	return record{header: header{kind: kindStamp, key: key, stamp: stamp}}
}

// Probe reports on copies. With stamps, which has one for each key, a copy is
// GOOD only if the disk backs it and it durably has at least that stamp, so that a delete
// under an earlier floor either came first or will be refused.
func (s *Store) Probe(keys []wire.BlockKey, stamps []uint64, depth wire.ProbeRequest_Depth) ([]wire.CopyState, error) {
	look := s.verify
	switch depth {
	case wire.ProbeRequest_INDEX:
		look = s.index.entry
	case wire.ProbeRequest_MEDIUM:
		if err := s.dropCaches(keys); err != nil {
			return nil, err
		}
	}
	states := make([]wire.CopyState, len(keys))
	var records []record
	var stamped []int
	onDisk := backing{Store: s, lengths: map[uint32]int64{}}
	for i, key := range keys {
		e, err := look(key)
		if err == nil && stamps != nil && depth != wire.ProbeRequest_MEDIUM {
			e, err = onDisk.check(key, e)
		}
		if err != nil {
			return nil, err
		}
		if states[i] = e.state(); states[i] == wire.CopyState_GOOD && stamps != nil && e.stamp < stamps[i] {
			records, stamped = append(records, stampRecord(key, stamps[i])), append(stamped, i)
		}
	}
	if err := s.write(smallLane, records); err != nil {
		return nil, err
	}
	for _, i := range stamped {
		e, err := s.index.entry(keys[i])
		if err != nil {
			return nil, err
		}
		if states[i] = e.state(); e.stamp < stamps[i] {
			states[i] = wire.CopyState_ABSENT
		}
	}
	return states, nil
}

// Copy is what the index says of a block.
type Copy struct {
	State  wire.CopyState
	Stamp  uint64
	Length int // As stored.
}

// Look consults only the index.
func (s *Store) Look(key wire.BlockKey) (Copy, error) {
	e, err := s.index.entry(key)
	return Copy{State: e.state(), Stamp: e.stamp, Length: int(e.length)}, err
}

// Read returns a block's bytes once they match its hash.
func (s *Store) Read(key wire.BlockKey) ([]byte, error) {
	block, err := s.ReadStored(key)
	if block.Compressed {
		return blockcodec.Decompress(block.Data, nil)
	}
	return block.Data, err
}

// ReadStored is Read without decompressing the result.
func (s *Store) ReadStored(key wire.BlockKey) (Block, error) {
	data, e, err := s.read(key, nil)
	switch {
	case err != nil:
		return Block{}, err
	case e.state() == wire.CopyState_ABSENT:
		return Block{}, ErrNotFound
	case e.state() == wire.CopyState_BAD:
		return Block{}, ErrCorrupt
	}
	return Block{Key: key, Stamp: e.stamp, Data: data, Compressed: e.compressed}, nil
}

// verify returns a block's entry, having just checked its data.
func (s *Store) verify(key wire.BlockKey) (entry, error) {
	e, err := s.index.entry(key)
	if e.pack == 0 {
		return e, err
	}
	var buffer []byte
	if e.length > wire.MaxSmallBytes {
		pooled := blockBuffers.Get().(*[wire.BlockSize]byte)
		defer blockBuffers.Put(pooled)
		buffer = pooled[:]
	}
	_, e, err = s.read(key, buffer)
	return e, err
}

// read checks a copy and records the finding. A copy marked rotten is tried
// again, because some read errors pass.
func (s *Store) read(key wire.BlockKey, buffer []byte) ([]byte, entry, error) {
	for {
		e, err := s.index.entry(key)
		if e.pack == 0 {
			return nil, e, err
		}
		data, err := s.readAt(key, e, buffer)
		if err != nil && !isDamage(err) {
			return nil, e, err
		}
		if err != nil && !e.rotten {
			// The file may be gone or cut short, so the new copy goes elsewhere.
			s.stopWriting(s.info(e.pack).id)
		}
		if rotten := err != nil; !rotten && !e.rotten {
			return data, e, nil
		} else if e, current, err := s.judge(key, e, rotten); current || err != nil {
			return data, e, err
		}
	}
}

func (s *Store) readAt(key wire.BlockKey, e entry, buffer []byte) ([]byte, error) {
	file, _, err := s.open(e.pack)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return readData(file, key, e, buffer)
}

func (s *Store) open(number uint32) (disk.File, packID, error) {
	s.mu.Lock()
	info := s.packs[number]
	s.mu.Unlock()
	if info == nil {
		return nil, packID{}, fs.ErrNotExist
	}
	file, err := s.fs.OpenFile(info.id.path(), os.O_RDONLY, 0)
	return file, info.id, err
}

// isDamage tells a fault of the medium from one of the moment, such as running out of descriptors.
func isDamage(err error) bool {
	return errors.Is(err, errMismatch) || errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) || disk.IsUnreadable(err)
}

// judge records what a read found, unless the block has moved since.
func (s *Store) judge(key wire.BlockKey, read entry, rotten bool) (e entry, current bool, err error) {
	err = s.update(func(c *change) error {
		if e, err = c.get(key); err != nil {
			return err
		}
		if current = e.pack == read.pack && e.offset == read.offset; !current || e.rotten == rotten {
			return nil
		}
		e.rotten = rotten
		c.set(key, e)
		c.announce(key)
		if rotten {
			s.rotFound++
			s.log.Warn("a stored block is damaged", "block", key, "pack", e.pack, "offset", e.offset)
		} else if info := s.packs[e.pack]; info != nil {
			info.stranded = 0
		}
		return nil
	})
	return e, current, err
}

func (s *Store) dropCaches(keys []wire.BlockKey) error {
	dropped := map[uint32]bool{0: true}
	for _, key := range keys {
		e, err := s.index.entry(key)
		if err != nil {
			return err
		}
		if dropped[e.pack] {
			continue
		}
		dropped[e.pack] = true
		if file, _, err := s.open(e.pack); err == nil { // The read reports a missing pack.
			if err := errors.Join(file.DropCache(), file.Close()); err != nil {
				return fmt.Errorf("bypass the page cache: %w", err)
			}
		}
	}
	return nil
}

// keysAtOnce is how many entries one step of the index changes. Writers wait for each step.
const keysAtOnce = 256

// Delete removes each copy whose stamp is below its floor, and which has not
// been stored, stamped or kept within grace. The copies that stay are announced
// again, so that they are looked at once more, but repair is not told of
// garbage, which it would copy back to the others. A crash before the next Flush
// may undo it.
func (s *Store) Delete(keys []wire.BlockKey, floors []uint64, grace time.Duration) (deleted int, err error) {
	for from := 0; from < len(keys) && err == nil; from += keysAtOnce {
		err = s.update(func(c *change) error {
			for i := from; i < min(from+keysAtOnce, len(keys)); i++ {
				e, err := c.get(keys[i])
				switch {
				case err != nil:
					return err
				case !e.exists():
				case e.stamp < floors[i] && e.aged(s.now(), grace):
					c.set(keys[i], entry{})
					deleted++
				case e.stamp < floors[i]:
					c.garbage = append(c.garbage, keys[i])
				default:
					c.announce(keys[i])
				}
			}
			return nil
		})
	}
	return deleted, err
}

// Flush makes the index durable, which also shortens the next start.
func (s *Store) Flush(ctx context.Context) error { return s.index.flush(ctx) }

// Usage is how much a store holds.
type Usage struct {
	Copies, LiveBytes, StoredBytes, FreeBytes uint64
	RotFound                                  uint64 // Since it was opened.
}

// Usage adds up the packs.
func (s *Store) Usage() Usage {
	space, _ := s.fs.Space() // Unknown shows as none.
	s.mu.Lock()
	defer s.mu.Unlock()
	usage := Usage{FreeBytes: space.Free, RotFound: s.rotFound}
	for _, info := range s.packs {
		usage.Copies += uint64(info.copies)
		usage.LiveBytes += uint64(info.live)
		usage.StoredBytes += uint64(info.size)
	}
	return usage
}
