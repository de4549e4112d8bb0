// Package store keeps every group's log and state in one Pebble database, so
// that one fsync serves them all.
//
// A Store fails as a whole, and for good: after any write error or any sign of
// damage, its owner closes it and opens another.
package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"runtime"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"vouch/internal/disk"
	"vouch/internal/meta/replica/consensus"
	"vouch/internal/wire"
)

const (
	formatVersion = "1"
	memTableBytes = 32 << 20
	openTables    = 8000
	// minimumFree keeps a nearly full disk from joining only to fail again.
	minimumFree = 8 << 20
)

var (
	// ErrDamaged means that stored bytes are wrong, and only peers can help.
	ErrDamaged = errors.New("the metadata on this disk is damaged")
	// ErrUnreadable means that a read failed. Disk.Reread tells whether that is damage.
	ErrUnreadable = errors.New("a read of the metadata on this disk failed")
	// ErrForeign means that another cluster, or another version of Vouch, wrote the database.
	ErrForeign = errors.New("this server cannot use the metadata on its disk")
)

// Store is an open database.
type Store struct {
	disk    *Disk
	db      *pebble.DB
	options *pebble.Options
	ctx     context.Context
	fail    context.CancelCauseFunc
	writes  uint64
	spools  atomic.Uint64
	applied atomic.Bool // Since the last SyncApplied.
	cache   *blockCache
	reads   reads
}

// Open opens the database, or makes an empty one.
func (d *Disk) Open(logger *slog.Logger) (s *Store, err error) {
	if err := d.prepare(); err != nil {
		return nil, err
	}
	if usage, err := d.fs.GetDiskUsage(d.dir); err == nil && usage.AvailBytes < minimumFree {
		return nil, fmt.Errorf("%s has only %d bytes free: %w", d.dir, usage.AvailBytes, syscall.ENOSPC)
	}
	s = &Store{disk: d, cache: newBlockCache()}
	s.ctx, s.fail = context.WithCancelCause(context.Background())
	s.reads.newest.Store(&cohort{})
	s.configure(logger)
	if err := s.open(); err != nil {
		s.fail(classify(err))
	}
	if err := s.Err(); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

func (s *Store) configure(logger *slog.Logger) {
	s.options = &pebble.Options{
		FS:                          &fusedFS{timedFS{paddedFS{s.disk.fs}, &s.reads}, func() bool { return s.ctx.Err() != nil }, s.fail},
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		Merger:                      chainMerger,
		Logger:                      pebbleLogger{logger},
		Cache:                       s.cache.Cache,
		MaxOpenFiles:                openTables,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		MaxManifestFileSize:         4 << 20, // A start reads all of it.
		L0CompactionThreshold:       8,
		L0StopWritesThreshold:       100,
		LBaseMaxBytes:               128 << 20,
		CompactionConcurrencyRange:  func() (int, int) { return 1, max(1, min(runtime.GOMAXPROCS(0)/2, 6)) },
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { s.fail(fmt.Errorf("%w: %w", ErrDamaged, info.Details)) },
			BackgroundError: func(err error) {
				if !errors.Is(err, pebble.ErrCancelledCompaction) { // A snapshot interrupts a flush, which Pebble then makes again.
					s.fail(classify(err))
				}
			},
		},
	}
	// Every lookup visits each layer of level 0, so a backlog there is cleared early.
	s.options.Experimental.L0CompactionConcurrency = 3
	s.options.Experimental.CompactionDebtConcurrency = 256 << 20
	s.options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	s.options.Levels[0].IndexBlockSize = 256 << 10 // One level of index, so one cache lookup fewer.
	// The last two levels hold 99% of the data. Their indexes come in small blocks, so a lookup reads little whatever the size.
	s.options.Levels[5].IndexBlockSize = 4 << 10
	s.options.Levels[6].FilterPolicy = bloom.FilterPolicy(lastFilterBits)
	s.options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	s.options.EnsureDefaults()
}

func (s *Store) open() (err error) {
	defer func() {
		if cause := recover(); cause != nil { // Pebble asserts things about its manifest.
			err = fmt.Errorf("open the database: %v", cause)
		}
	}()
	if s.db, err = pebble.Open(s.disk.path(databaseDir), s.options); err != nil {
		return err
	}
	s.FitCache()
	version, err := get(s.db, formatKey)
	if err != nil {
		return err
	}
	if version != nil && string(version) != formatVersion {
		return fmt.Errorf("%w: its format is %q, and this program reads %s", ErrForeign, version, formatVersion)
	}
	chain, err := readChain(s.db, writesKey)
	s.writes = chain.to
	return err
}

// classify tells damage from trouble that passes. When Pebble cannot make sense
// of its files, it does not always call that corruption.
func classify(err error) error {
	_, fromSystem := errors.AsType[syscall.Errno](err)
	switch {
	case errors.Is(err, ErrDamaged), errors.Is(err, ErrUnreadable), errors.Is(err, ErrForeign):
		return err
	case disk.IsUnreadable(err):
		return fmt.Errorf("%w: %w", ErrUnreadable, err)
	case fromSystem && !errors.Is(err, fs.ErrNotExist):
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// check fails the store if a read failed, and returns the store's failure.
func (s *Store) check(err error) error {
	if err != nil {
		s.fail(classify(err))
	}
	return s.Err()
}

// Failed is closed once the store has failed.
func (s *Store) Failed() <-chan struct{} { return s.ctx.Done() }

// Err says why the store failed, or returns nil.
func (s *Store) Err() error { return context.Cause(s.ctx) }

// Close releases the database. Nothing may be using it.
func (s *Store) Close() {
	if s.db != nil {
		_ = s.db.Close() // Whatever was acknowledged is already durable.
	}
	s.cache.Unref()
}

// CopyAside keeps the database as it is now, in a directory that it returns. The two share their tables.
func (s *Store) CopyAside() (string, error) {
	dir := s.disk.newAside()
	if err := makeDirDurably(s.disk.fs, dir); err != nil { // Pebble would let other users in.
		return dir, err
	}
	err := cmp.Or(s.db.Checkpoint(s.disk.fs.PathJoin(dir, databaseDir), pebble.WithFlushedWAL()), s.Err())
	if err != nil {
		err = errors.Join(err, s.disk.fs.RemoveAll(dir))
	}
	return dir, err
}

// SyncApplied makes durable what has been applied, and so the knowledge that it was committed.
func (s *Store) SyncApplied() {
	if s.applied.Swap(false) {
		_ = s.check(s.db.LogData(nil, pebble.Sync)) // The store has failed.
	}
}

// Fresh reports whether nothing was ever written.
func (s *Store) Fresh() bool { return s.writes == 0 }

// CheckCluster refuses a store that another cluster founded. Its log could win
// an election, and replace this cluster's.
func (s *Store) CheckCluster(cluster []byte) error {
	owner, err := get(s.db, clusterKey)
	if err == nil && !bytes.Equal(owner, cluster) {
		return fmt.Errorf("%w: %s belongs to another cluster; use that cluster's settings, or give this server an empty directory", ErrForeign, s.disk.dir)
	}
	return s.check(err)
}

// CheckPresent fails the store if its files have been deleted, which open ones do not show.
func (s *Store) CheckPresent() {
	if names, err := s.disk.fs.List(s.disk.path(databaseDir)); errors.Is(err, fs.ErrNotExist) || err == nil && len(names) == 0 {
		s.fail(fmt.Errorf("%s has been emptied", s.disk.dir))
	}
}

// Found gives a fresh store its cluster and its first groups.
func (s *Store) Found(cluster []byte, groups map[uint32]consensus.Stored) error {
	batch := s.db.NewBatch()
	_ = batch.Set(clusterKey, cluster, nil)
	_ = batch.Set(formatKey, []byte(formatVersion), nil) // Batches fail only when committed.
	for group, stored := range groups {
		put(batch, groupKey(recordKind, group), stored.Record)
		put(batch, membersKey(group), stored.Members)
		_ = batch.Set(appliedKey(group), link{0, stored.Applied.Index, stored.Applied.Term}.encode(), nil)
	}
	return s.commitDurably(batch)
}

// HasState reports whether a group has been founded or installed.
func (s *Store) HasState(group uint32) (bool, error) {
	chain, err := readChain(s.db, appliedKey(group))
	return chain.to != 0, s.check(err)
}

// Load returns every group that has a record or a state.
func (s *Store) Load() (map[uint32]consensus.Stored, error) {
	groups := map[uint32]consensus.Stored{}
	var ids []uint32
	err := scan(s.db, []byte{recordKind}, []byte{recordKind + 1}, false, func(key, _ []byte) bool {
		ids = append(ids, groupOf(key))
		return true
	})
	for _, group := range ids {
		if err == nil {
			groups[group], err = load(s.db, group)
		}
	}
	return groups, s.check(err)
}

func load(from pebble.Reader, group uint32) (consensus.Stored, error) {
	chain, err := readChain(from, appliedKey(group))
	stored := consensus.Stored{Record: &wire.RaftRecord{}, Applied: consensus.Position{Term: chain.term, Index: chain.to}}
	err = errors.Join(err, getMessage(from, groupKey(recordKind, group), stored.Record))
	if chain.to != 0 {
		stored.Members = &wire.RaftMembers{}
		err = errors.Join(err, getMessage(from, membersKey(group), stored.Members))
	}
	return stored, err
}

type pebbleLogger struct{ *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any)  { l.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLogger) Errorf(format string, args ...any) { l.Warn(fmt.Sprintf(format, args...)) }

// Fatalf reports a broken invariant, since fusedFS hides write errors.
func (l pebbleLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }
