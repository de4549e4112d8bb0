package content

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/singleflight"

	"vouch/internal/device/store/record"
	"vouch/internal/device/store/sectors"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

const (
	cachedBlocks = 512 // Whose page sums stay in memory: 2 MiB for 2 GiB of files.
	parallelism  = 4   // Blocks hashed, fetched or checked at once.
)

// Store is the bytes of one device.
//
// Locks are taken in this order: a version's applyMu, its mu, its base's, a body's mu, the store's.
type Store struct {
	cfg     Config
	files   disk.FS // For those that stay open while a version does.
	journal *record.Journal
	sums    *lru.Cache[wire.Hash, record.Sums]
	repairs singleflight.Group
	hashers chan struct{}
	spool   spool
	arrived sync.Map // An arrival, by wire.BlockKey.

	ctx        context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup

	names     bodyNames
	syncAllMu sync.Mutex
	failures  atomic.Uint64 // Failed syncs of the whole disk. Each may have dropped any unsynced page.

	tidyMu      sync.Mutex
	unexplained []string      // Sides on their way to quarantine.
	tidyFor     atomic.Uint64 // The failures that every applied page has been written again for.

	mu       sync.Mutex
	bodies   map[ID]*body          // Those with a version, a kept block or a pending removal.
	untidy   map[*Version]struct{} // Applied but not settled, or retired but not forgotten.
	swept    map[*body]struct{}    // With kept blocks, or doomed.
	torn     map[*Version]struct{} // Their bodies may hold only a part of them.
	spares   spares
	underWay []*progress
}

// Close stops background work and closes files. It syncs nothing.
func (s *Store) Close() error {
	s.mu.Lock()
	s.cancel()
	s.mu.Unlock()
	s.background.Wait()
	s.spool.removeIfIdle()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range s.bodies {
		b.file.close()
		for v := range b.versions {
			v.closeSides()
		}
	}
	return s.journal.Close()
}

// spawn runs work in the background, keeping v open, unless the store is closed.
func (s *Store) spawn(v *Version, work func()) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	v.retain()
	s.background.Go(func() {
		defer v.Close()
		work()
	})
	return true
}

// LastOrder is at least the Recovered.Order of every draft so far, and below that of the next.
// It goes back only if the journal is torn or damaged.
func (s *Store) LastOrder() uint64 { return s.journal.LastOrder() }

// Reached says how far the journal is durable.
func (s *Store) Reached() uint64 { return s.journal.Reached() }

// NewID draws an unused id for a body that holds a copy of something.
func (s *Store) NewID() ID { return s.newID(false) }

func (s *Store) newID(work bool) ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	var random [8]byte
	if _, err := io.ReadFull(s.cfg.Random, random[:]); err != nil {
		panic(fmt.Sprintf("the source of randomness failed: %v", err))
	}
	id := ID(max(2, binary.LittleEndian.Uint64(random[:]))) &^ workBit
	if work {
		id |= workBit
	}
	return id
}

// Open opens a version that was applied. If its body is missing, reads fetch it,
// so a file kept on demand needs only a NewID.
func (s *Store) Open(name Name, manifest Manifest) (*Version, error) {
	return s.open(name, manifest, false)
}

// Adopt is Open for a body that was found to hold other content than the index said.
func (s *Store) Adopt(name Name, manifest Manifest) (*Version, error) {
	return s.open(name, manifest, true)
}

func (s *Store) open(name Name, manifest Manifest, adopt bool) (*Version, error) {
	if manifest.Content == nil {
		manifest.Content = &wire.Content{}
	}
	if manifest.Body == 0 || len(manifest.Content.Hashes) != blockCount(manifest.Content)*wire.HashSize {
		return nil, fmt.Errorf("open %q: its manifest is malformed", name.Path)
	}
	s.mu.Lock()
	v := s.flatVersion(name, manifest)
	v.retain()
	s.mu.Unlock()

	b := v.body
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.current == nil || adopt || v.alone() {
		b.current = manifest.Content
		b.partial.Store(manifest.Partial)
	} else if manifest.Partial {
		b.partial.Store(true)
	}
	return v, nil
}

// alone reports whether nothing else needs v's body, so that the caller knows best what it holds.
func (v *Version) alone() bool {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	for other := range v.body.versions {
		if other != v && (other.opens > 0 || other.queued()) {
			return false
		}
	}
	return true
}

func (s *Store) flatVersion(name Name, manifest Manifest) *Version {
	v := &Version{store: s, name: name, manifest: manifest, content: manifest.Content, sums: manifest.Record, flat: true}
	v.durable.Store(true)
	v.join(s.body(manifest.Body))
	return v
}

// body finds or makes the state that a body's versions share. The caller holds s.mu.
func (s *Store) body(id ID) *body {
	b := s.bodies[id]
	if b == nil {
		b = &body{id: id, file: s.lazy(Path(id)), versions: map[*Version]struct{}{}}
		s.bodies[id] = b
	}
	return b
}

// Remove deletes a body and its record, in the first Tidy after its drafts and
// versions have all ended. A restart forgets the request.
func (s *Store) Remove(body ID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	b := s.body(body)
	b.doomed.Store(true)
	s.swept[b] = struct{}{}
}

// List returns the bodies that no draft or usable version needs, to find leftovers.
func (s *Store) List() ([]ID, error) {
	ids, err := s.All()
	return s.Unneeded(ids), err
}

// All returns every body on the disk.
func (s *Store) All() ([]ID, error) {
	entries, err := s.cfg.Disk.List(bodiesDir)
	ids := make([]ID, 0, len(entries))
	for _, entry := range entries {
		if id, ok := parseID(entry.Name); ok {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// Unneeded removes from ids the bodies that a draft or a usable version needs.
func (s *Store) Unneeded(ids []ID) []ID {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(ids, func(id ID) bool {
		b := s.bodies[id]
		return b != nil && (len(b.versions) == 0 || b.inUse()) // With no version yet it is a spare, or being filled by an Apply.
	})
}

// Forgotten reports whether the store has no version of a body, and no plan to remove it.
func (s *Store) Forgotten(body ID) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.bodies[body] == nil
}

// Inodes returns the inode number of every body, as disk.FS lists them.
func (s *Store) Inodes() (map[ID]uint64, error) {
	entries, err := s.cfg.Disk.List(bodiesDir)
	inodes := make(map[ID]uint64, len(entries))
	for _, entry := range entries {
		if id, ok := parseID(entry.Name); ok {
			inodes[id] = entry.Inode
		}
	}
	return inodes, err
}

// Identify hashes a file in the state directory, to compare with revisions that
// the index forgot. To adopt a file that is no body yet, link it to Path(NewID()).
// Bad sectors count as zeros, so no error but absence says anything about the file.
func (s *Store) Identify(name string) (Manifest, error) {
	file, err := sectors.Open(s.cfg.Disk, name)
	if err != nil {
		return Manifest{}, err
	}
	defer file.Close()
	return manifestFrom(file, file.Size())
}

func manifestFrom(file io.ReaderAt, size int64) (Manifest, error) {
	manifest := Manifest{Content: &wire.Content{Size: uint64(size)}}
	buffer, giveBack := Pooled(int(min(blockSize, size)))
	defer giveBack()
	for block := range blockCount(manifest.Content) {
		data := buffer[:manifest.Content.BlockLength(block)]
		if n, err := file.ReadAt(data, blockStart(block)); n < len(data) {
			return Manifest{}, err
		}
		var sums record.Sums
		if carriesSums(size) {
			sums = record.SumPages(data)
		}
		hash := wire.Sum(data)
		if manifest.Content.Hashes = append(manifest.Content.Hashes, hash[:]...); sums != nil {
			manifest.Record = sums.Encode(hash)
		}
	}
	return manifest, nil
}
