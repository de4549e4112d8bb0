package pack

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"vouch/internal/wire"
)

// The index's tables, by the first byte of the key.
const (
	blockTable = 'b' // Hash and folder, so that a partition is one range: an entry.
	feedTable  = 'f' // Position: a time, and the keys announced then.
	bootTable  = 'h' // Boot: its mark.
	noteTable  = 'n' // Name: a small value.
	owedTable  = 'o' // Server, a zero byte, hash and folder: nothing.
	packTable  = 'p' // Number: a packInfo.
)

const (
	versionNote  = "version"
	lastFeedNote = "last feed"
	cacheBytes   = 128 << 20
	// memTableBytes bounds the replay after a crash, to about 100,000 records.
	memTableBytes = 16 << 20
	// roomToResume lets a flush finish once a full disk has been given space.
	roomToResume = 4 << 20
)

// index is a Pebble database without a log: the packs are its log, and
// whatever a crash leaves of it is an earlier state.
type index struct {
	db      *pebble.DB
	lock    *pebble.Lock
	fs      vfs.FS
	dir     string
	damaged chan struct{}
	damage  sync.Once
	log     *slog.Logger
	onFull  func()
	recent  recent
	filter  atomic.Pointer[filter]
	// nextFilter is the one being made. Store.mu guards it.
	nextFilter *filter
}

func lockIndex(files vfs.FS, dir string, log *slog.Logger) (*index, error) {
	if err := files.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	// The data directory may be new too. One above it that cannot be opened was not made here.
	for _, name := range []string{files.PathDir(dir), files.PathDir(files.PathDir(dir))} {
		if parent, err := files.OpenDir(name); err == nil {
			if err := errors.Join(parent.Sync(), parent.Close()); err != nil {
				return nil, err
			}
		}
	}
	lock, err := pebble.LockDirectory(dir, files)
	if err != nil {
		return nil, fmt.Errorf("lock %s, which another block server may be using: %w", dir, err)
	}
	return &index{lock: lock, fs: files, dir: dir, log: log, damaged: make(chan struct{})}, nil
}

// open starts the database, whose writes wait while the disk has no room:
// Pebble treats some failed writes as fatal, and reads should go on.
func (x *index) open(awaitRoom func()) (err error) {
	complaints := &rate.Sometimes{Interval: 10 * time.Second}
	options := &pebble.Options{
		FS:                          vfs.OnDiskFull(x.fs, awaitRoom),
		Lock:                        x.lock,
		DisableWAL:                  true,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		CacheSize:                   cacheBytes,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       64,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 4 },
		MaxOpenFiles:                4000,
		Logger:                      pebbleLog{x.log},
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { x.markDamaged(info.Details) },
			BackgroundError: func(err error) {
				complaints.Do(func() { x.log.Warn("the block index cannot write", "error", x.check(err)) })
			},
		},
	}
	for level := range options.Levels {
		options.Levels[level].FilterPolicy = bloom.FilterPolicy(10)
		options.Levels[level].IndexBlockSize = 16 << 10
		// A table's filter is read whole, so tables stay small.
		options.TargetFileSizes[level] = min(int64(2<<20)<<level, 8<<20)
	}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	x.db, err = pebble.Open(x.dir, options)
	return err
}

// erase closes the database and deletes it.
func (x *index) erase() error {
	if x.db != nil {
		_ = x.db.Close() // It is being thrown away.
		x.db = nil
	}
	names, err := x.fs.List(x.dir)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if name != "LOCK" {
			err = errors.Join(err, x.fs.RemoveAll(x.fs.PathJoin(x.dir, name)))
		}
	}
	return err
}

func (x *index) markDamaged(cause error) {
	x.damage.Do(func() {
		x.log.Error("the block index is damaged", "error", cause)
		close(x.damaged)
	})
}

func (x *index) isDamaged() bool {
	select {
	case <-x.damaged:
		return true
	default:
		return false
	}
}

func (x *index) check(err error) error {
	if err != nil && (pebble.IsCorruptionError(err) || isDamage(err)) {
		x.markDamaged(err)
	}
	return err
}

func (x *index) flush(ctx context.Context) error {
	flushed, err := x.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-x.damaged:
		return errors.New("the block index is damaged")
	case <-ctx.Done():
		return fmt.Errorf("write the block index: %w", ctx.Err())
	}
}

// get returns nil for a row that is not there.
func (x *index) get(row []byte) ([]byte, error) {
	value, closer, err := x.db.Get(row)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, x.check(err)
	}
	defer closer.Close()
	return append([]byte{}, value...), nil
}

func (x *index) entry(key wire.BlockKey) (entry, error) {
	if x.filter.Load().excludes(key) {
		return entry{}, nil
	}
	if e, found := x.recent.get(key); found {
		return e, nil
	}
	raw, err := x.get(blockRow(key))
	if len(raw) != entrySize {
		return entry{}, err
	}
	return parseEntry(raw), nil
}

// each visits the rows that start with prefix, from the row `from` on, until
// visit returns false. The keys that it passes lack the prefix.
func (x *index) each(prefix, from []byte, visit func(key, value []byte) bool) error {
	upper := bytes.Clone(prefix)
	upper[len(upper)-1]++
	rows, err := x.db.NewIter(&pebble.IterOptions{LowerBound: prefix, UpperBound: upper})
	if err != nil {
		return x.check(err)
	}
	for ok := rows.SeekGE(from); ok && visit(rows.Key()[len(prefix):], rows.Value()); {
		ok = rows.Next()
	}
	return x.check(rows.Close())
}

func appendKey(to []byte, key wire.BlockKey) []byte {
	return binary.BigEndian.AppendUint64(append(to, key.Hash[:]...), key.Folder)
}

func parseKey(raw []byte) wire.BlockKey {
	return wire.BlockKey{Hash: wire.Hash(raw), Folder: binary.BigEndian.Uint64(raw[wire.HashSize:])}
}

func blockRow(key wire.BlockKey) []byte {
	return appendKey(append(make([]byte, 0, 1+wire.BlockKeySize), blockTable), key)
}

func numberedRow(table byte, n uint64) []byte { return appendNumbers([]byte{table}, n) }

func noteRow(name string) []byte { return append([]byte{noteTable}, name...) }

func appendNumbers(to []byte, values ...uint64) []byte {
	for _, value := range values {
		to = binary.BigEndian.AppendUint64(to, value)
	}
	return to
}

// numbers reads what appendNumbers wrote. Those that are missing are zero.
func numbers(raw []byte, count int) []uint64 {
	values := make([]uint64, count)
	for i := range min(count, len(raw)/8) {
		values[i] = binary.BigEndian.Uint64(raw[8*i:])
	}
	return values
}

type pebbleLog struct{ log *slog.Logger }

func (l pebbleLog) Infof(format string, args ...any)  { l.log.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Errorf(format string, args ...any) { l.log.Warn(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
