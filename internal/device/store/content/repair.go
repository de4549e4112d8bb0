package content

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io/fs"
	"os"
	"sync"

	"vouch/internal/device/store/quarantine"
	"vouch/internal/device/store/record"
	"vouch/internal/device/store/verdict"
	"vouch/internal/disk"
	"vouch/internal/wire"
)

// maxWholeEvidence is the largest damaged file that goes to quarantine whole.
// Of a larger one, only the damaged blocks do, at their own offsets.
const maxWholeEvidence = 64 << 20

// incident gathers the damage found in one body into one quarantine item.
type incident struct {
	item   string
	ranges map[int64]bool // By offset. New damage to one of them is a new incident.
}

// repairs makes one fault of all that is mended in a body until a check of it ends, or a block fails again.
type repairs struct {
	mu     sync.Mutex
	blocks map[int]bool
}

// add reports whether a block's damage is part of a fault that is known.
func (r *repairs) add(block int) (further bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if further = r.blocks != nil && !r.blocks[block]; !further {
		r.blocks = map[int]bool{}
	}
	r.blocks[block] = true
	return further
}

// end reports whether there was one.
func (r *repairs) end() (had bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	had, r.blocks = r.blocks != nil, nil
	return had
}

// repair returns a good copy of a block that did not verify, and stores it.
func (v *Version) repair(ctx context.Context, block int) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	if supplied, locked := ctx.Value(suppliesKey{}).(*supplies); locked {
		return supplied.take(v, block)
	}
	s := v.store
	var good []byte
	var err error
	done := make(chan struct{})
	started := s.spawn(v, func() {
		defer close(done)
		good, err = v.fetchOnce(ctx, block)
	})
	if !started {
		return nil, fs.ErrClosed
	}
	select {
	case <-done:
		return good, err
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
	}
}

// fetchOnce has readers share one fetch, which therefore outlives any one of them.
func (v *Version) fetchOnce(ctx context.Context, block int) ([]byte, error) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(v.store.ctx, cancel)()
	if ctx.Value(NoFetchKey{}) != nil { // The fetch under way may be what is asking this device for the block.
		return v.fetchAndMend(ctx, block)
	}
	own := false
	key := fmt.Sprint(v.body.id, block, v.content.BlockHash(block))
	good, err, _ := v.store.repairs.Do(key, func() (any, error) {
		own = true
		return v.fetchAndMend(ctx, block)
	})
	if err != nil && !own { // The other reader's context may have forbidden what this one allows.
		return v.fetchAndMend(ctx, block)
	}
	return good.([]byte), err
}

type fillKey struct{}

// Filling tells Config.Fetch that its block fills a gap in a partial body, and so
// replaces nothing, and where in the file it belongs.
func Filling(ctx context.Context) (offset int64, ok bool) {
	offset, ok = ctx.Value(fillKey{}).(int64)
	return offset, ok
}

func (v *Version) fetchAndMend(ctx context.Context, block int) ([]byte, error) {
	name := v.currentName()
	if !v.isFlat() { // It is mended once it has been applied.
		good, _, err := v.store.fetch(ctx, name, v.content, block)
		if err != nil {
			if good = v.unflipEdit(block); good != nil {
				return good, nil
			}
		}
		return good, err
	}
	if v.body.partial.Load() {
		if stored := v.filledMeanwhile(block); stored != nil {
			return stored, nil
		}
		ctx = context.WithValue(ctx, fillKey{}, blockStart(block))
	}
	good, sums, err := v.store.fetch(ctx, name, v.content, block)
	if err != nil {
		var baseErr error
		good, baseErr = v.rebuildEdit(ctx, name, block)
		err = cmp.Or(baseErr, err) // The servers lack the block, but that is not the last word.
	}
	if good == nil {
		good = v.unflip(block)
	}
	if good == nil {
		stored, failure := v.readAgain(block)
		if stored != nil {
			return stored, nil // The first read met a passing error.
		} else if failure != nil {
			err = fmt.Errorf("%w: %w; %w", ErrUnreadable, failure, err)
		}
		err = fmt.Errorf("%q, block %d: %w", name.Path, block, err)
		if !v.body.partial.Load() && !inconclusive(failure) {
			v.store.report(Damage{Name: name, Err: err})
		}
		return nil, err
	}
	// The reader gets its bytes even if the disk will not take them.
	evictions := v.body.evictions.Load()
	item, damaged, err := v.mend(name, block, good)
	if damaged {
		v.store.report(Damage{Name: name, Quarantine: item, Err: err, Further: err == nil && v.body.repaired.add(block)})
	}
	if err == nil {
		v.notePresent(block, good, evictions)
		v.keepSums(block, sums)
	}
	return good, nil
}

// unflip returns a block whose only damage is a flipped bit or two in some of its pages, or nil.
func (v *Version) unflip(block int) []byte {
	sums, length := v.blockSums(block), v.content.BlockLength(block)
	if sums == nil {
		sums = record.DecodeSums(v.sums, v.content.BlockHash(block), length)
	}
	if sums == nil && (length > pageSize || v.body.partial.Load()) {
		return nil
	}
	data := make([]byte, length)
	if _, err := v.readStored(block, data, 0); err != nil || sums == nil && isZero(data) || !sums.Unflip(data, v.content.BlockHash(block)) {
		return nil
	}
	return data
}

// unflipEdit is unflip for the pages that an edit has written, before it is applied.
func (v *Version) unflipEdit(block int) []byte {
	v.mu.RLock()
	defer v.mu.RUnlock()
	data := make([]byte, v.content.BlockLength(block))
	if v.readUnverified(data, blockStart(block)) != nil {
		return nil
	}
	sums := record.SumPages(data)
	for i := range sums {
		if source, sum := v.state.GetCurrent().Page(blockStart(block)/pageSize + int64(i)); source >= record.SideA {
			sums[i] = sum
		}
	}
	if !sums.Unflip(data, v.content.BlockHash(block)) {
		return nil
	}
	return data
}

// readAgain returns a block if it is good after all, or else the disk's error, if any.
func (v *Version) readAgain(block int) ([]byte, error) {
	data, giveBack := v.store.borrow(v.content.BlockLength(block))
	defer giveBack()
	if sound, err := v.readWhole(block, data); !sound {
		return nil, err
	}
	return bytes.Clone(data), nil
}

func (s *Store) report(damage Damage) {
	if s.cfg.Damaged != nil {
		s.cfg.Damaged(damage)
	}
}

// fetch returns a block and, unless it is a hole, its page sums.
func (s *Store) fetch(ctx context.Context, name Name, content *wire.Content, block int) ([]byte, record.Sums, error) {
	if IsHole(content, block) {
		return make([]byte, blockSize), nil, nil
	}
	if _, filling := Filling(ctx); filling && ctx.Value(NoFetchKey{}) == nil {
		data := s.fromDownload(content, block)
		if sums := sumsOfBlock(data, content, block); sums != nil {
			return data, sums, nil
		}
	}
	hash := content.BlockHash(block)
	data, err := s.cfg.Fetch(ctx, name, hash, content.BlockLength(block))
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	sums := sumsOfBlock(data, content, block)
	if sums == nil {
		return nil, nil, fmt.Errorf("%w: what arrived for block %s is something else", ErrUnavailable, hash)
	}
	return data, sums, nil
}

// rebuildEdit saves an edit that the servers have not seen from rot in pages
// that it did not change, which the block it started from still has.
// It returns nil if that does not help, with an error if the old block was not to be had.
func (v *Version) rebuildEdit(ctx context.Context, name Name, block int) ([]byte, error) {
	sums, hash, base := v.blockSums(block), v.content.BlockHash(block), v.edited()
	if block >= blockCount(base) || base.BlockHash(block) == hash || sums == nil && !v.state.Overlay {
		return nil, nil
	}
	old, _, err := v.store.fetch(ctx, name, base, block)
	if err != nil {
		return nil, err
	}
	data := make([]byte, v.content.BlockLength(block))
	_, unreadable := v.readStored(block, data, 0)
	for i := range int(record.PageCount(int64(min(len(data), len(old))))) {
		source, _ := v.state.Current.Page(blockStart(block)/pageSize + int64(i))
		if page := record.PageOf(data, i); source == record.Base || sums != nil && record.Sum(page) != sums[i] {
			copy(page, record.PageOf(old, i))
		}
	}
	switch {
	case wire.Sum(data) == hash:
		return data, nil
	case unreadable != nil:
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, unreadable)
	}
	return nil, nil
}

// mend puts a good block in place, once whatever it replaces is in quarantine.
func (v *Version) mend(name Name, block int, good []byte) (item string, damaged bool, err error) {
	if v.fill(block, good) {
		return "", false, nil
	}
	s, b, hash := v.store, v.body, v.content.BlockHash(block)
	b.mending.Lock()
	defer b.mending.Unlock()
	b.mu.Lock()
	defer b.mu.Unlock()
	if !hasBlock(b.current, block, hash) {
		return "", false, s.keep(b, hash, good, true)
	}
	partial := b.partial.Load()
	bad, giveBack := s.borrow(len(good))
	defer giveBack()
	n, unreadable := b.file.read(bad, blockStart(block))
	if n == len(good) && bytes.Equal(bad, good) {
		return "", false, nil // Another reader got here first.
	} else if inconclusive(unreadable) {
		return "", false, unreadable
	}
	file, size, err := b.openToMend()
	if err != nil {
		return "", !partial, err
	}
	rotten := unreadable == nil && (!partial && !b.hollow || !merelyAbsent(bad, good))
	if rotten {
		b.unlocked(func() { item, err = s.keepEvidence(name, b, size, blockStart(block), blockStart(block)+int64(n)) })
		if err == nil && !hasBlock(b.current, block, hash) {
			return item, true, s.keep(b, hash, good, true)
		}
	}
	if err == nil && isZero(good) && unreadable == nil && n == len(good) {
		err = file.PunchHole(blockStart(block), int64(len(good)))
	} else if err == nil {
		_, err = file.WriteAt(good, blockStart(block))
	}
	if err == nil && !partial {
		b.unlocked(func() { err = s.syncBody(file, size == 0) })
	}
	return item, rotten || !partial, err
}

func (s *Store) syncBody(file disk.File, andName bool) error {
	if err := file.Sync(); err != nil || !andName {
		return err
	}
	return s.cfg.Disk.SyncDir(bodiesDir)
}

func (b *body) openToMend() (disk.File, int64, error) {
	file, err := b.file.open(os.O_CREATE)
	if err != nil {
		return nil, 0, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, 0, err
	}
	b.hollow = b.hollow || info.Size() == 0
	return file, info.Size(), nil
}

// merelyAbsent reports whether bad is good with holes in it.
func merelyAbsent(bad, good []byte) bool {
	if isZero(bad) {
		return true
	}
	for i := range bad {
		if bad[i] != 0 && bad[i] != good[i] {
			return false
		}
	}
	return true
}

// keepEvidence copies a range of a body to quarantine, with the rest of the file if that is modest.
func (s *Store) keepEvidence(name Name, b *body, size, offset, end int64) (string, error) {
	justRange := func(to disk.File) error { return s.copyRange(to, b.file, offset, end) }
	if open := b.incident; open != nil && !open.ranges[offset] && s.cfg.Quarantine.Amend(open.item, justRange) == nil {
		open.ranges[offset] = true
		return open.item, nil
	}
	reason := string(verdict.Rot) + ": the stored file changed, and no application wrote to it"
	fill := func(to disk.File) error { return s.copyRange(to, b.file, 0, size) }
	if size > maxWholeEvidence {
		reason, fill = reason+quarantine.OnlyChangedBlocks, justRange
	}
	item, err := s.quarantineFor(name).Keep(name.Path, reason, fill)
	if err == nil {
		b.incident = &incident{item.ID, map[int64]bool{offset: true}}
	}
	return item.ID, err
}

// copyRange copies all but bad sectors. Evidence with a gap is better than none.
func (s *Store) copyRange(to disk.File, from *lazyFile, offset, end int64) error {
	buffer, giveBack := s.borrow(smallFile)
	defer giveBack()
	for ; offset < end; offset += smallFile {
		part := buffer[:min(smallFile, end-offset)]
		if err := salvage(part, func(p []byte, at int) (int, error) { return from.read(p, offset+int64(at)) }); inconclusive(err) {
			return err
		}
		if _, err := to.WriteAt(part, offset); err != nil {
			return err
		}
	}
	return nil
}
