package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"vouch/internal/blocks/pack"
	"vouch/internal/meta/folder"
	"vouch/internal/meta/pages"
	"vouch/internal/wire"
)

const (
	// groupsAtOnce and batchesAtOnce bound memory: each group has an index open, and each batch holds up to two blocks' worth.
	groupsAtOnce  = 4
	batchesAtOnce = 16
	batchKeys     = 32
)

// store is one group's pages and blocks.
type store struct {
	*pack.Store
	group uint32
	// rereads has the store read a copy back before it counts.
	rereads bool
}

// withStore gives up on a disk that has no room for the index, whose writes would wait for ever.
// The store then stays locked until the process ends, which costs it no more than a crash.
func (a *Archive) withStore(ctx context.Context, group uint32, use func(store) error) error {
	ended := make(chan error, 2)
	full := sync.OnceFunc(func() {
		ended <- fmt.Errorf("%s: the disk is full, and its index needs a few MiB of room", filepath.Join(a.dir, groupDir, strconv.Itoa(int(group))))
	})
	go func() { ended <- a.useStore(ctx, group, full, use) }()
	return <-ended
}

func (a *Archive) useStore(ctx context.Context, group uint32, full func(), use func(store) error) error {
	dir, err := a.subdirectory(groupDir, strconv.Itoa(int(group)))
	if err != nil {
		return err
	}
	defer dir.Close()
	for again := true; ; again = false {
		packs, err := pack.Open(ctx, pack.Config{FS: dir, IndexFS: vfs.Default, Boot: rand.Uint64(), Clock: time.Now, Logger: slog.With("group", group), OnFull: full})
		if err == nil {
			err = cmp.Or(use(store{Store: packs, group: group}), passFeed(packs))
			select {
			case <-packs.Damaged(): // The next Open rebuilds the index.
			default:
				again = false
			}
			if err = cmp.Or(err, packs.Close()); again {
				continue
			}
		}
		if err != nil {
			return fmt.Errorf("%s: %w", dir.Path(""), err)
		}
		return nil
	}
}

// passFeed drops what the store has noted for repair and collection, since neither runs here.
func passFeed(packs *pack.Store) error {
	return cmp.Or(packs.Pass(pack.Repair, packs.FeedEnd()), packs.Pass(pack.Collection, packs.FeedEnd()), packs.TrimFeed())
}

// eachGroup calls use for the groups in [from, to), a few at a time.
func (a *Archive) eachGroup(ctx context.Context, from, to int, use func(context.Context, store) error) error {
	groups, ctx := errgroup.WithContext(ctx)
	groups.SetLimit(groupsAtOnce)
	for id := from; id < to; id++ {
		groups.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			return a.withStore(ctx, uint32(id), func(s store) error { return use(ctx, s) })
		})
	}
	return groups.Wait()
}

// eachBatch calls use for a few batches of keys at a time.
func eachBatch(ctx context.Context, keys iter.Seq[wire.BlockKey], use func(context.Context, []wire.BlockKey) error) error {
	batches, running := errgroup.WithContext(ctx)
	batches.SetLimit(batchesAtOnce)
	var batch []wire.BlockKey
	start := func() {
		full := batch
		batch = nil
		batches.Go(func() error { return use(running, full) })
	}
	for key := range keys {
		if running.Err() != nil {
			break
		} else if len(batch) == batchKeys || len(batch) > 0 && batch[0].Folder != key.Folder {
			start()
		}
		batch = append(batch, key)
	}
	if len(batch) > 0 {
		start()
	}
	return cmp.Or(batches.Wait(), ctx.Err())
}

func (s store) has(key wire.BlockKey) (bool, error) {
	depth := wire.ProbeRequest_INDEX
	if s.rereads {
		depth = wire.ProbeRequest_MEDIUM
	}
	states, err := s.Probe([]wire.BlockKey{key}, nil, depth)
	return slices.Contains(states, wire.CopyState_GOOD), err
}

func (s store) put(blocks []pack.Block) error {
	states, err := s.Put(blocks)
	if err == nil && slices.Contains(states, wire.CopyState_BAD) {
		return errors.New("data changed in this machine's memory")
	}
	return err
}

func isDamage(err error) bool {
	return errors.Is(err, pack.ErrNotFound) || errors.Is(err, pack.ErrCorrupt)
}

// wholeNote names the state that was last known to have all its pages and blocks
// in the store. It goes when damage is found, and when the index is rebuilt. The store is then in
// doubt: a damaged page hides what it names, so more may be bad than the index knows.
const wholeNote = "whole state"

func (s store) isWhole(g Group) (bool, error) {
	note, err := s.Note(wholeNote)
	sum := wire.Sum(g.Lists)
	return bytes.Equal(note, sum[:]), err
}

func (s store) noteWhole(g Group) error {
	sum := wire.Sum(g.Lists)
	return s.SetNote(wholeNote, sum[:])
}

func (s store) doubt() error { return s.SetNote(wholeNote, nil) }

func (s store) inDoubt() (bool, error) {
	note, err := s.Note(wholeNote)
	return len(note) == 0, err
}

// reader walks states on one goroutine. It steps over a page that it cannot read, so check err afterwards.
type reader struct {
	store
	err     error
	damaged func(page wire.Hash, err error) // If set, it hears of damage instead of err.
}

func (r *reader) page(hash wire.Hash) []pages.Entry {
	data, err := r.Read(wire.BlockKey{Hash: hash})
	if isDamage(err) {
		if r.err = cmp.Or(r.err, r.doubt()); r.damaged != nil {
			r.damaged(hash, err)
			return nil
		}
	}
	entries, malformed := pages.Decode(data)
	if err = cmp.Or(err, malformed); err != nil && r.err == nil {
		r.err = fmt.Errorf("page %s of metadata: %w", hash, err)
	}
	return entries
}

func (r *reader) refs(g Group) iter.Seq[pages.Ref] {
	return func(yield func(pages.Ref) bool) {
		for _, list := range wire.SplitHashes(g.Lists) {
			for _, e := range r.page(list) {
				if !yield(pages.Ref{First: e.Key, Hash: wire.Hash(e.Value)}) {
					return
				}
			}
		}
	}
}

// pastKeys is above every key, since no tag is 0xff.
var pastKeys = []byte{math.MaxUint8}

// entries returns what some pages hold in [lower, upper).
func (r *reader) entries(refs iter.Seq[pages.Ref], lower, upper []byte) iter.Seq[pages.Entry] {
	return pages.Join(func(yield func(pages.Entry) bool) {
		for ref := range refs {
			for _, e := range r.page(ref.Hash) {
				if bytes.Compare(e.Key, lower) >= 0 && bytes.Compare(e.Key, upper) < 0 && !yield(e) {
					return
				}
			}
		}
	})
}

func (r *reader) scan(g Group, lower, upper []byte) iter.Seq[pages.Entry] {
	return r.entries(pages.Covering(r.refs(g), lower, upper), lower, upper)
}

func (r *reader) get(g Group, key []byte) []byte {
	for e := range r.scan(g, key, append(slices.Clip(key), 0)) {
		return e.Value
	}
	return nil
}

// blocksSince returns the blocks that a state retains and an earlier one, which may be empty, does
// not. It reads only the pages in which they differ. What cannot be read of the earlier counts as absent.
func (r *reader) blocksSince(g, earlier Group) iter.Seq[wire.BlockKey] {
	lower, upper := folder.BlockKeys()
	lenient := &reader{store: r.store}
	only := func(r, others *reader, g, other Group) iter.Seq[pages.Entry] {
		return r.entries(pages.Without(pages.Covering(r.refs(g), lower, upper), pages.Covering(others.refs(other), lower, upper)), lower, upper)
	}
	compare := func(a, b pages.Entry) int { return bytes.Compare(a.Key, b.Key) }
	return func(yield func(wire.BlockKey) bool) {
		if r.group == wire.ControlGroup {
			return
		}
		for e := range pages.Subtract(only(r, lenient, g, earlier), only(lenient, lenient, earlier, g), compare, func(a, b pages.Entry) bool { return compare(a, b) == 0 }) {
			if !yield(wire.ReadKey(e.Key[1:])) {
				return
			}
		}
	}
}
