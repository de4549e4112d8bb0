package content

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"vouch/internal/clock"
	"vouch/internal/device/store/record"
	"vouch/internal/wire"
)

// smallFile is the largest file whose page sums travel in its manifest, and
// that is copied rather than overlaid when edited.
const smallFile = 256 << 10

// body is what the versions of one plain file share.
type body struct {
	id      ID
	file    *lazyFile
	partial atomic.Bool
	doomed  atomic.Bool
	number  atomic.Uint64 // Among bodyNames, or zero if this run did not make it so.
	// evictions changes under mu. A check that it changes beneath has not seen the file whole.
	evictions atomic.Uint64
	present   sync.Map // A found for each block that has been hashed or written.

	mending  clock.Mutex // One repair at a time. Taken before mu.
	incident *incident
	repaired repairs

	// The core takes mu under its own lock, so a repair frees it while it copies to quarantine or syncs.
	mu      sync.RWMutex
	current *wire.Content          // What the file should hold. Nil if not known yet.
	kept    map[wire.Hash]struct{} // Blocks copied out for older versions.
	hollow  bool                   // The file was missing, so its holes are not rot.

	// Under the store's lock.
	versions map[*Version]struct{}
	opens    int
}

// unlocked frees b.mu for slow work. What that guards may have changed by the end.
func (b *body) unlocked(work func()) {
	b.mu.Unlock()
	defer b.mu.Lock()
	work()
}

func (b *body) release() {
	if b.opens--; b.opens == 0 {
		b.file.close()
	}
}

// abandoned reports whether b was removed and will never be read again, so that
// even an Apply that was cut short need not be finished. The store is locked.
func (b *body) abandoned() bool {
	if !b.doomed.Load() {
		return false
	}
	for v := range b.versions {
		if v.mayBeRead() {
			return false
		}
	}
	return true
}

func (v *Version) mayBeRead() bool {
	for child := range v.children {
		if child.mayBeRead() {
			return true
		}
	}
	return v.opens > 0 || v.queued()
}

// inUse reports whether a draft or a usable version stands on b. The store is locked.
func (b *body) inUse() bool {
	for v := range b.versions {
		if v.opens > 0 || v.queued() {
			return true
		}
	}
	return false
}

func (b *body) keptPath(hash wire.Hash) string { return draftPath(b.id, hash.String()) }

// IsEditedInPlace reports whether an edit of a healthy file of that size is applied to its body.
func IsEditedInPlace(size uint64) bool { return size > smallFile }

// carriesSums is false for a single page, which its hash checks as narrowly.
func carriesSums(size int64) bool { return pageSize < size && size <= smallFile }

// readFlat fills pages, which lie within one block, with verified bytes.
func (v *Version) readFlat(ctx context.Context, pages []byte, offset int64) error {
	block, within := int(offset/blockSize), int(offset%blockSize)
	if v.body.partial.Load() && ctx.Err() == nil && v.readOnDemand(ctx, pages, offset) {
		return nil
	}
	if IsHole(v.content, block) {
		clear(pages)
		return nil
	}
	sound, failure := v.readVerified(block, pages, within)
	if sound {
		return nil
	}
	good, err := v.repair(ctx, block)
	if err == nil {
		copy(pages, good[within:])
	} else if inconclusive(failure) && ctx.Err() != nil { // A repair that is let run reads again for itself.
		err = fmt.Errorf("%w: %w; %w", ErrUnreadable, failure, err)
	}
	return err
}

func (v *Version) readVerified(block int, pages []byte, within int) (sound bool, _ error) {
	sums, evictions := v.blockSums(block), v.body.evictions.Load()
	if isPresent, showsGaps := v.presence(block, evictions); sums != nil && (isPresent || v.isWhole(block)) {
		n, err := v.readStored(block, pages, within)
		sound = err == nil && n == len(pages) && v.body.evictions.Load() == evictions && sums.Match(within/pageSize, pages)
		if !sound || showsGaps || !anyPage(pages, isZero) { // Damage can leave a gap in a whole body too.
			return sound, err
		}
	}
	data, giveBack := v.store.borrow(v.content.BlockLength(block))
	defer giveBack()
	if sound, err := v.readWhole(block, data); !sound {
		return false, err
	}
	copy(pages, data[within:])
	if v.notePresent(block, data, evictions); sums == nil {
		v.learnSums(block, data)
	}
	return true, nil
}

func (v *Version) readWhole(block int, data []byte) (sound bool, _ error) {
	n, err := v.readStored(block, data, 0)
	if err == nil && n == blockSize && isZero(data) { // As an absent block is.
		return IsHole(v.content, block), nil
	}
	return err == nil && n == len(data) && wire.Sum(data) == v.content.BlockHash(block), err
}

func (v *Version) readStored(block int, p []byte, within int) (int, error) {
	b, hash := v.body, v.content.BlockHash(block)
	b.mu.RLock()
	defer b.mu.RUnlock()
	file, offset := b.file, blockStart(block)
	if _, kept := b.kept[hash]; kept && !hasBlock(b.current, block, hash) {
		file, offset = v.store.lazy(b.keptPath(hash)), 0
		defer file.close()
	}
	return file.read(p, offset+int64(within))
}

// blockSums returns a block's page sums, or nil if they must be found from its hash.
func (v *Version) blockSums(block int) record.Sums {
	hash, length := v.content.BlockHash(block), v.content.BlockLength(block)
	if sums := record.DecodeSums(v.sums, hash, length); sums != nil && length > pageSize { // One page is checked by its hash.
		return sums
	}
	sums, cached := v.store.sums.Get(hash)
	if cached || v.content.Size <= smallFile {
		return sums
	}
	file := v.store.lazy(recordPath(v.body.id))
	defer file.close()
	slot, giveBack := v.store.borrow(record.MaxSumsSize)
	defer giveBack()
	_, _ = file.read(slot, int64(block)*record.MaxSumsSize) // An unreadable slot does not decode.
	if sums = record.DecodeSums(slot, hash, length); sums != nil {
		v.store.sums.Add(hash, sums)
	}
	return sums
}

// learnSums finds a block's sums again.
func (v *Version) learnSums(block int, data []byte) {
	if len(data) > pageSize {
		v.keepSums(block, sumsOfBlock(data, v.content, block))
	}
}

func (v *Version) keepSums(block int, sums record.Sums) {
	if len(sums) <= 1 {
		return
	}
	b, hash := v.body, v.content.BlockHash(block)
	v.store.sums.Add(hash, sums)
	b.mu.RLock()
	defer b.mu.RUnlock()
	if v.content.Size > smallFile && hasBlock(b.current, block, hash) {
		file := v.store.lazy(recordPath(b.id))
		defer file.close()
		v.store.writeSums(file, block, hash, sums)
	}
}

// writeSums may fail: the sums can be found again from the block's hash.
func (s *Store) writeSums(file *lazyFile, block int, hash wire.Hash, sums record.Sums) {
	slot, offset := sums.Encode(hash), int64(block)*record.MaxSumsSize
	if errors.Is(file.write(slot, offset), fs.ErrNotExist) && s.mkdirs(indexDir, recordsDir) == nil {
		_ = file.write(slot, offset)
	}
}

// Evict frees the space of a version that the servers hold. It becomes partial.
func (v *Version) Evict() error {
	defer v.Retain().Close()
	if !v.isFlat() {
		return errInUse
	}
	s, b := v.store, v.body
	b.mu.Lock()
	defer b.mu.Unlock()
	if !v.becomePartial() {
		return errInUse
	}
	b.evictions.Add(1)
	file, err := b.file.open(0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(file.Truncate(0), s.removeFile(recordPath(b.id)))
}

var errInUse = errors.New("the file has changes that the servers do not hold yet")

func (v *Version) becomePartial() bool {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	for other := range v.body.versions {
		if other.queued() {
			return false
		}
	}
	v.manifest.Partial = true
	v.body.partial.Store(true)
	return true
}
