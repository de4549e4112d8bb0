package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"strconv"
	"sync/atomic"

	"vouch/internal/wire"
)

// sweptAtOnce is about how many of a store's keys are judged in one pass. Each needs 8 bytes of memory.
var sweptAtOnce uint64 = 8 << 20

// deadShare is how much of a pack must be spare before it is rewritten.
const deadShare = 0.1

// Drop removes backups, and then all that the others do not need, which includes what interrupted commands left.
// If it refuses, it has removed nothing.
func (a *Archive) Drop(ctx context.Context, numbers []int) (freed uint64, _ error) {
	all, err := a.Numbers()
	if err != nil {
		return 0, err
	}
	for _, number := range numbers {
		if !slices.Contains(all, number) {
			return 0, fmt.Errorf("%s has no backup %d", a.dir, number)
		}
	}
	var kept, dropped []*Manifest
	for _, number := range all {
		switch m, err := a.Manifest(number); {
		case slices.Contains(numbers, number) && err == nil:
			dropped = append(dropped, m)
		case slices.Contains(numbers, number):
		case err != nil:
			return 0, fmt.Errorf("cannot tell what backup %d needs, so drop that too: %w", number, err)
		default:
			kept = append(kept, m)
		}
	}
	if len(kept) == 0 {
		return 0, fmt.Errorf("that would leave no backup. If you mean it, delete %s", a.dir)
	}
	defer a.keepRoom(a.useRoom())
	if err := a.eachGroup(ctx, 0, len(kept[0].Groups), func(ctx context.Context, s store) error {
		_, err := s.needed(ctx, kept, func(wire.BlockKey) bool { return false })
		return cmp.Or(err, s.doubtErased(slices.Concat(kept, dropped), len(kept)+len(dropped) == len(all)))
	}); err != nil {
		return 0, err
	}
	if err := a.checkOneStaysWhole(ctx, kept, dropped); err != nil {
		return 0, err
	}
	if err := a.removeManifests(numbers); err != nil {
		return 0, err
	}
	var total atomic.Int64
	err = a.eachGroup(ctx, 0, len(kept[0].Groups), func(ctx context.Context, s store) error {
		if err := s.sweep(ctx, kept); err != nil {
			return err
		}
		for last, found := s.LastPack(), true; found; { // This comes first, since erasing needs room.
			freed, more, err := s.Reclaim(ctx, deadShare, last)
			if err != nil {
				return err
			}
			found = more
			total.Add(freed)
		}
		freed, err := s.erasePurged(ctx, kept)
		total.Add(freed)
		return err
	})
	return uint64(total.Load()), err
}

// checkOneStaysWhole refuses to drop the last whole backup. One that is kept is as good as
// those that go if all that it does not share with each is sound, so that is all it reads.
func (a *Archive) checkOneStaysWhole(ctx context.Context, kept, dropped []*Manifest) error {
	for _, heir := range kept {
		var damaged atomic.Uint64
		if err := a.eachGroup(ctx, 0, len(heir.Groups), func(ctx context.Context, s store) error {
			for _, m := range dropped {
				found, err := s.verify(ctx, heir.Groups[s.group], m.Groups[s.group], &Progress{})
				if damaged.Add(found.Damaged); err != nil {
					return err
				}
			}
			return nil
		}); err != nil || damaged.Load() == 0 {
			return err
		}
	}
	for _, m := range slices.Backward(dropped) {
		if verdicts, err := a.Verify(ctx, []int{m.Number}, &Progress{}); err != nil {
			return err
		} else if verdicts[0].Damaged == 0 {
			return fmt.Errorf("backup %d is whole, and all that would be left are damaged: back up again, or drop others by number", m.Number)
		}
	}
	return nil
}

func (a *Archive) removeManifests(numbers []int) error {
	dir, err := a.subdirectory(manifestDir)
	if err != nil {
		return err
	}
	defer dir.Close()
	for _, number := range slices.Compact(slices.Sorted(slices.Values(numbers))) {
		err = errors.Join(err, dir.Remove(strconv.Itoa(number)))
	}
	return errors.Join(err, dir.SyncDir("."))
}

// fingerprint stands for a key. Two keys that share one are both kept.
func fingerprint(key wire.BlockKey) uint64 { return binary.BigEndian.Uint64(key.Hash[8:]) ^ key.Folder }

// sweep deletes what no backup needs, a range of hashes at a time.
func (s store) sweep(ctx context.Context, kept []*Manifest) error {
	whole, err := s.isWhole(kept[len(kept)-1].Groups[s.group])
	doubted, failure := s.inDoubt()
	if err = cmp.Or(err, failure); err == nil && !whole && !doubted { // The note is of a state that is about to lose its blocks.
		err = s.noteWhole(Group{})
	}
	if err != nil {
		return err
	}
	passes := s.Usage().Copies/sweptAtOnce + 1
	passOf := func(key wire.BlockKey) uint64 { return uint64(binary.BigEndian.Uint32(key.Hash[:])) * passes >> 32 }
	var needed []uint64
	pass := uint64(math.MaxUint64)
	for after := (wire.BlockKey{}); ; {
		keys, err := s.List(after, wire.MaxBlockBatch)
		if err = cmp.Or(err, ctx.Err()); err != nil || len(keys) == 0 {
			return err
		}
		var spare []wire.BlockKey
		for _, after = range keys {
			if passOf(after) != pass {
				pass = passOf(after)
				if needed, err = s.needed(ctx, kept, func(key wire.BlockKey) bool { return passOf(key) == pass }); err != nil {
					return err
				}
			}
			if _, is := slices.BinarySearch(needed, fingerprint(after)); !is {
				spare = append(spare, after)
			}
		}
		if _, err := s.Delete(spare, slices.Repeat([]uint64{math.MaxUint64}, len(spare)), 0); err != nil {
			return err
		}
	}
}

// needed returns the sorted fingerprints of some of the keys that backups need.
func (s store) needed(ctx context.Context, kept []*Manifest, among func(wire.BlockKey) bool) (prints []uint64, _ error) {
	var earlier Group
	for _, m := range kept {
		r, g := &reader{store: s}, m.Groups[s.group]
		for _, keys := range []iter.Seq[wire.BlockKey]{r.pagesSince(g, earlier), r.blocksSince(g, earlier)} {
			for key := range keys {
				if among(key) {
					prints = append(prints, fingerprint(key))
				}
			}
		}
		if earlier = g; r.err != nil {
			return nil, fmt.Errorf("cannot tell what backup %d needs, so mend or drop it: %w", m.Number, r.err)
		} else if ctx.Err() != nil {
			return nil, ctx.Err()
		}
	}
	slices.Sort(prints)
	return prints, nil
}
