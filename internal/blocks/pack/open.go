package pack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"vouch/internal/clock"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

const (
	maxPackSize = 256 << 20
	closeTime   = 5 * time.Second
)

// Config says where a Store lives.
type Config struct {
	FS      disk.FS
	IndexFS vfs.FS // Holds the index, at FS.Path("index").
	// Boot must be random, and new for every Open.
	Boot   uint64
	Clock  clock.Clock
	Logger *slog.Logger
	// PackSize is where a pack ends. Zero means 256 MiB, or less on a small disk.
	PackSize int64
	// Gather is the time between two fsyncs of small blocks while callers overlap. Such groups
	// are also written in whole pages, past the page cache. With zero, neither happens.
	Gather time.Duration
	// OnFull, if set, hears that the index has begun to wait for room.
	OnFull func()
	// GiveWay, if set, may pause the rewriting of a pack after some bytes.
	GiveWay func(ctx context.Context, bytes int)
}

// Open recovers a store from whatever its disk holds. That costs what was
// written since the index was last flushed, unless the index has to be rebuilt.
func Open(ctx context.Context, cfg Config) (*Store, error) {
	space, err := cfg.FS.Space()
	if err != nil {
		return nil, err
	}
	if err := cfg.FS.Mkdir(packDir, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return nil, err
	}
	// A crash may have left names that are visible but not yet durable.
	if err := errors.Join(cfg.FS.SyncDir("."), cfg.FS.SyncDir(packDir)); err != nil {
		return nil, err
	}
	s := &Store{
		fs: cfg.FS, now: cfg.Clock, log: cfg.Logger, boot: cfg.Boot, gather: cfg.Gather, giveWay: cfg.GiveWay, rewrites: make(chan struct{}, 1),
		packSize: cmp.Or(cfg.PackSize, int64(min(maxPackSize, space.Total/32))), trees: newTrees(),
	}
	for i := range s.lanes {
		s.lanes[i].turn = make(chan struct{}, 1)
	}
	if s.index, err = lockIndex(cfg.IndexFS, cfg.FS.Path("index"), cfg.Logger); err != nil {
		return nil, err
	}
	s.index.onFull = cfg.OnFull
	if err := s.recover(ctx); err != nil {
		return nil, errors.Join(err, s.closeIndex())
	}
	return s, nil
}

func (s *Store) recover(ctx context.Context) error {
	files, err := s.listPacks()
	if err != nil {
		return err
	}
	if err = s.loadIndex(files); err == nil {
		if err = s.catchUp(ctx, files); !s.index.isDamaged() {
			return err
		}
	}
	s.log.Warn("rebuilding the block index from the packs", "cause", err)
	if err := s.index.erase(); err != nil {
		return err
	}
	s.index = &index{lock: s.index.lock, fs: s.index.fs, dir: s.index.dir, log: s.log, onFull: s.index.onFull, damaged: make(chan struct{})}
	if err := s.loadIndex(files); err != nil {
		return err
	}
	return s.catchUp(ctx, files)
}

// catchUp replays what the index lacks, and records this boot.
func (s *Store) catchUp(ctx context.Context, files map[uint32]packFile) error {
	type laneOfBoot struct {
		boot uint64
		lane int
	}
	broken := map[laneOfBoot]bool{}
	for _, number := range slices.Sorted(maps.Keys(files)) {
		file := files[number]
		if s.packs[number] == nil {
			s.packs[number] = &packInfo{id: file.id}
		}
		if s.packs[number].size == file.size {
			continue
		}
		lane := laneOfBoot{file.id.boot, file.id.lane}
		whole, err := s.replay(file, !broken[lane])
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return fmt.Errorf("replay %s: %w", s.fs.Path(file.id.path()), err)
		}
		broken[lane] = broken[lane] || !whole
	}
	for number := range s.packs {
		s.lastPack = max(s.lastPack, number)
	}
	s.mark = mark{boot: s.boot}
	return cmp.Or(s.index.db.Set(numberedRow(bootTable, s.boot), s.mark.encode(), pebble.NoSync), s.Flush(ctx))
}

type packFile struct {
	id   packID
	size int64
}

func (s *Store) listPacks() (map[uint32]packFile, error) {
	entries, err := s.fs.ReadDir(packDir)
	if err != nil {
		return nil, err
	}
	files := map[uint32]packFile{}
	for _, entry := range entries {
		id, err := parseName(entry.Name())
		if err != nil {
			return nil, err
		} else if id.number == 0 {
			continue
		}
		info, err := s.fs.Lstat(id.path())
		if err != nil {
			return nil, err
		}
		// As after a run by another user. The store would look whole, and serve nothing.
		if file, err := s.fs.OpenFile(id.path(), os.O_RDONLY, 0); err == nil {
			_ = file.Close()
		} else if errors.Is(err, fs.ErrPermission) {
			return nil, err
		}
		// An old disk copied over a newer one can bring a second pack of one number.
		if other, taken := files[id.number]; taken && other.size >= info.Size() {
			continue
		}
		files[id.number] = packFile{id, min(info.Size(), maxPackFile)}
	}
	return files, nil
}

// maxPackFile is as far as a record's offset reaches.
const maxPackFile = 1<<32 - 1

// loadIndex opens the index, and says why if it cannot be believed.
func (s *Store) loadIndex(files map[uint32]packFile) error {
	err := s.index.open(s.awaitRoom)
	if err != nil {
		return err
	}
	version, err := s.number(versionNote)
	if err != nil {
		return err
	} else if version > formatVersion {
		return fmt.Errorf("the index has format %d", version)
	}
	s.packs = map[uint32]*packInfo{}
	err = s.index.each([]byte{packTable}, nil, func(key, value []byte) bool {
		info := parsePackInfo(key, value)
		s.packs[info.id.number] = info
		return true
	})
	if err != nil {
		return err
	}
	for number, info := range s.packs {
		// A pack that is gone and not needed was being removed.
		if file, found := files[number]; (found || info.live > 0) && (file.id != info.id || file.size < info.size) {
			return fmt.Errorf("%s is missing or cut short", info.id.path())
		}
	}
	s.lastFeed, err = s.number(lastFeedNote)
	return cmp.Or(err, s.SetNote(versionNote, appendNumbers(nil, formatVersion)))
}

// replay indexes the end of a pack, and reports whether all of it was there.
// It extends the mark of the pack's boot only as far as nothing is missing.
func (s *Store) replay(pack packFile, extend bool) (whole bool, err error) {
	file, _, err := s.open(pack.id.number)
	if err != nil {
		return false, err
	}
	defer file.Close()
	// What is about to be promised must be on the medium, and be read from there.
	if err := cmp.Or(file.Sync(), file.DropCache()); err != nil {
		return false, err
	}
	from := s.packs[pack.id.number].size
	found, err := scan(file, pack.id.boot, from, pack.size)
	if err != nil {
		return false, err
	}
	if s.packs[pack.id.number].unread += found.unread; found.unread > 0 {
		s.log.Warn("the disk cannot read part of a pack, which will be tried again", "pack", pack.id.path(), "bytes", found.unread)
	} else if found.rotten() {
		s.log.Warn("a pack has rotted", "pack", pack.id.path(), "offset", found.firstGap)
	}
	var known bool
	if s.mark, known, err = s.loadMark(pack.id.boot); err != nil {
		return false, err
	}
	buffer := blockBuffers.Get().(*[wire.BlockSize]byte)
	defer blockBuffers.Put(buffer)
	for headers := range slices.Chunk(found.headers, 1024) {
		records := make([]record, 0, len(headers))
		for _, h := range headers {
			e, err := s.index.entry(h.key)
			if err != nil {
				return false, err
			}
			unread := false
			// Data is read only where it may be torn, or would displace another copy.
			if h.kind.holdsBlock() && (h.end() > found.synced || e.pack != 0) {
				where := entry{offset: h.offset, length: h.length, compressed: h.kind == kindCompressed}
				if _, err := readData(file, h.key, where, buffer[:]); isDamage(err) {
					found.firstGap = min(found.firstGap, int64(h.offset))
					if unread = disk.IsUnreadable(err) && e.state() != wire.CopyState_GOOD; !unread {
						h.kind = kindStamp
					}
				} else if err != nil {
					return false, err
				}
			}
			records = append(records, record{header: h, replayed: true, unread: unread})
		}
		end, reach := headers[len(headers)-1].end(), int64(0)
		if known && extend {
			reach = min(end, found.firstGap)
		}
		if err := s.update(func(c *change) error { return c.index(pack.id, records, end, reach) }); err != nil {
			return false, err
		}
	}
	return found.firstGap == pack.size, s.update(func(c *change) error { return c.index(pack.id, nil, pack.size, 0) })
}

// Damaged is closed once the index has proved rotten. Close the store then and
// open it again, which rebuilds the index.
func (s *Store) Damaged() <-chan struct{} { return s.index.damaged }

// Close flushes the index, so that the next Open has nothing to replay.
func (s *Store) Close() error {
	s.writers.Wait()
	for i := range s.lanes {
		s.seal(&s.lanes[i])
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeTime)
	defer cancel()
	if s.index.isDamaged() {
		return s.closeIndex()
	} else if err := s.Flush(ctx); err != nil {
		return err // Closing would wait for the same flush.
	}
	return s.closeIndex()
}

func (s *Store) closeIndex() (err error) {
	if s.index.isDamaged() {
		err = s.index.erase()
	} else if s.index.db != nil {
		err = s.index.db.Close()
	}
	return errors.Join(err, s.index.lock.Close())
}
