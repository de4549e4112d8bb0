package content

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"vouch/internal/device/store/record"
	"vouch/internal/wire"
)

// earlyHash is a block's hash, found while the application is still writing.
type earlyHash struct {
	unneeded atomic.Bool
	hash     wire.Hash
	sum      uint32 // Of the hash, which may wait in memory for hours.
	ok       bool
}

func (d *Draft) hashEarly(block int) {
	v, s := d.v, d.v.store
	early, layout := &earlyHash{}, v.state.Current.Only(int64(block))
	d.hashing.Add(1)
	started := s.spawn(v, func() {
		s.hashers <- struct{}{}
		if !early.unneeded.Load() && s.ctx.Err() == nil {
			var err error
			early.hash, err = v.hashBlock(offline, layout, block)
			early.ok, early.sum = err == nil, record.Sum(early.hash[:])
		}
		<-s.hashers
		d.hashing.Done()
		if !early.ok {
			return
		}
		var inherited int64
		for run := range layout.Runs(blockStart(block), blockStart(block+1)) {
			if run.Source == record.Base {
				inherited += run.End - run.Offset
			}
		}
		if s.cfg.Hashed != nil && 2*inherited < blockSize { // One that an append only completes goes as a patch.
			s.cfg.Hashed(d, block, early.hash)
		}
		v.writeOutSoon(block)
	})
	if !started {
		d.hashing.Done()
		return
	}
	if d.hashes == nil {
		d.hashes = map[int]*earlyHash{}
	}
	d.hashes[block] = early
}

// forgetHashes drops the early hashes of the bytes from offset to end.
func (d *Draft) forgetHashes(offset, end int64) {
	for block := int(offset / blockSize); len(d.hashes) > 0 && blockStart(block) < end; block++ {
		if early := d.hashes[block]; early != nil {
			early.unneeded.Store(true)
			delete(d.hashes, block)
		}
	}
}

// hashBlock hashes bytes that it checks, before and after, against the sums taken when they were written.
func (v *Version) hashBlock(ctx context.Context, layout *record.Layout, block int) (hash wire.Hash, err error) {
	start := blockStart(block)
	end := min(start+blockSize, layout.Size)
	for run := range layout.Runs(start, end) {
		switch {
		case run.End < end:
		case run.Source == record.Base && v.base != nil:
			if base := v.base.Manifest().Content; end-start == int64(base.BlockLength(block)) && !awaited(base.BlockHash(block)) {
				return base.BlockHash(block), nil
			}
		case run.Source == record.Zero && end-start == blockSize:
			return zeroBlock(), nil
		}
		break
	}
	data, giveBack := v.store.borrow(int(end - start))
	defer giveBack()
	err = despiteFlips(func() error {
		if err := v.readLayered(ctx, layout, data, start); err != nil {
			return err
		}
		hash = wire.Sum(data)
		return v.recheck(ctx, layout, data, start)
	})
	return hash, err
}

// ReadBlock returns a block that Config.Hashed announced, or an error if it has changed since.
// The caller may Recycle it.
func (d *Draft) ReadBlock(ctx context.Context, block int, hash wire.Hash) ([]byte, error) {
	v := d.v
	if !v.retainIfNeeded() {
		return nil, ErrEnded
	}
	defer v.Close()
	data, _ := Pooled(blockSize)
	var err error
	if v.state.Overlay {
		_, err = d.ReadAt(ctx, data, blockStart(block))
	} else { // Without the lock, so that the writer never waits for an upload.
		v.mu.RLock()
		layout := v.state.Current.Only(int64(block))
		v.mu.RUnlock()
		err = v.readLayered(ctx, layout, data, blockStart(block))
	}
	if err != nil {
		return nil, err
	}
	if wire.Sum(data) != hash {
		return nil, fmt.Errorf("block %d was written again", block)
	}
	return data, nil
}

func (v *Version) retainIfNeeded() bool {
	v.store.mu.Lock()
	defer v.store.mu.Unlock()
	if !v.needed() {
		return false
	}
	v.retain()
	return true
}

// Seal ends the draft and returns it as an open version, without any fsync or the
// network: if a block that it edited cannot be read now, the version is Unhashed.
// It fails only with ErrDamaged or ErrEnded, and the draft is then unchanged.
func (d *Draft) Seal() (*Version, error) { return d.seal(nil) }

// SealAgain is Seal for a recovered draft whose seal only the caller remembers. It fails unless it
// holds just that, with an error that MayBeDamage unless that could not be told.
func (d *Draft) SealAgain(sealed *wire.Content) (*Version, error) {
	if Unhashed(sealed) || d.Size() != int64(sealed.GetSize()) {
		return nil, ErrDamaged
	}
	return d.seal(cmp.Or(sealed, &wire.Content{}))
}

// seal takes any content if expected is nil.
func (d *Draft) seal(expected *wire.Content) (*Version, error) {
	if err := d.Stored(); err != nil {
		return nil, err
	}
	d.v.mu.Lock()
	defer d.v.mu.Unlock()
	if d.ended {
		return nil, ErrEnded
	}
	d.hashing.Wait()
	content, err := d.hashAll(expected == nil)
	if err != nil {
		return nil, err
	}
	if err := d.v.checkLayout(); err != nil {
		return nil, err
	}
	if expected != nil && !bytes.Equal(content.Hashes, expected.Hashes) {
		return nil, ErrDamaged
	}
	manifest := d.v.describe(content)
	if 0 < content.Size && content.Size <= pageSize { // It may be the only copy, and its sum helps to mend it.
		manifest.Record = d.v.recordOf(content)
	}
	return d.sealAs(manifest), nil
}

func (d *Draft) hashAll(mayStandIn bool) (*wire.Content, error) {
	layout := d.v.state.Current
	content := &wire.Content{Size: uint64(layout.Size)}
	content.Hashes = make([]byte, blockCount(content)*wire.HashSize)
	err := eachBlock(offline, blockCount(content), parallelism, func(ctx context.Context, block int) (err error) {
		var hash wire.Hash
		if early := d.hashes[block]; early != nil && early.ok && early.sum == record.Sum(early.hash[:]) {
			hash = early.hash
		} else if hash, err = d.v.hashBlock(ctx, layout, block); err != nil && mayStandIn && !errors.Is(err, ErrDamaged) {
			hash, err = standIn(d.ID(), block, notYetMark), nil
		}
		copy(content.Hashes[block*wire.HashSize:], hash[:])
		return err
	})
	return content, err
}

// eachBlock calls do for every block, on a few goroutines, until one fails.
func eachBlock(ctx context.Context, count, workers int, do func(ctx context.Context, block int) error) error {
	if count == 1 {
		return do(ctx, 0)
	}
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range min(count, workers) {
		group.Go(func() error {
			for block := int(next.Add(1) - 1); block < count; block = int(next.Add(1) - 1) {
				if err := do(ctx, block); err != nil {
					next.Store(int64(count))
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// describe returns the manifest of a layered version that has the given content.
func (v *Version) describe(content *wire.Content) Manifest {
	manifest := Manifest{Content: content, Body: v.body.id, Partial: v.state.Overlay && v.state.Base.Partial}
	if carriesSums(int64(content.Size)) {
		manifest.Record = v.recordOf(content)
	}
	return manifest
}

func (v *Version) recordOf(small *wire.Content) []byte {
	if sums := v.layeredSums(0); sums != nil {
		return sums.Encode(small.BlockHash(0))
	}
	return nil
}

func (d *Draft) sealAs(manifest Manifest) *Version {
	v, s, content := d.v, d.v.store, manifest.Content
	plain := !d.scattered && !Unhashed(content)
	// A finished save must not wait for the disk, or the next one could overtake it.
	s.journal.Insist(&record.Entry{Id: v.state.Id, Sealed: manifest.frozen(), Apply: plain, Settle: plain})
	d.ended, d.hashes = true, nil
	if plain {
		v.body.mu.Lock()
		v.body.current = content
		v.body.mu.Unlock()
		v.saveSums(v.body, content)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	v.setManifest(manifest)
	v.flat = plain
	return v
}

// layeredSums returns a block's page sums from the record alone, or nil if the base's are lost.
func (v *Version) layeredSums(block int) record.Sums {
	layout, start := v.state.Current, blockStart(block)
	end := min(start+blockSize, layout.Size)
	sums := make(record.Sums, record.PageCount(end-start))
	var inherited record.Sums
	for i := range sums {
		offset := start + int64(i)*pageSize
		switch source, sum := layout.Page(offset / pageSize); source {
		case record.Zero:
			sums[i] = record.Sum(zeroPage[:min(pageSize, end-offset)])
		case record.Base:
			if inherited == nil {
				if inherited = v.base.recordedSums(block); inherited == nil {
					return nil
				}
			}
			sums[i] = inherited[i]
		default:
			sums[i] = sum
		}
	}
	return sums
}

func (v *Version) recordedSums(block int) record.Sums {
	if v == nil {
		return nil
	}
	v.mu.RLock()
	defer v.mu.RUnlock()
	if v.flat {
		return v.blockSums(block)
	}
	return v.layeredSums(block)
}

// saveSums stores the page sums of the blocks that this version brings to a large body.
func (v *Version) saveSums(b *body, content *wire.Content) {
	if content.Size <= smallFile {
		return
	}
	file := v.store.lazy(recordPath(b.id))
	defer file.close()
	for block := range blockCount(content) {
		hash := content.BlockHash(block)
		if IsHole(content, block) || v.base != nil && v.base.body == b && hasBlock(v.base.content, block, hash) {
			continue
		}
		if sums := v.layeredSums(block); sums != nil {
			v.store.writeSums(file, block, hash, sums)
		}
	}
}
