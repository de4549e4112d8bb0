package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/blocks/pack"
	"vouch/internal/wire"
)

// A backup holds nothing back in the cluster, so collection may take a block between the export of
// a state and the copying of its blocks. That state is then given up, and a newer one exported. All
// that has been copied still counts, so the next round needs only what was saved during this one.

// maxRounds is reached only if history is dropped again and again.
const maxRounds = 10

// Progress counts what a command has copied or checked. It may be read at any time.
type Progress struct{ Blocks, Bytes, Keys atomic.Uint64 }

type run struct {
	Cluster
	progress *Progress
}

// Take adds a backup of a running cluster.
func (a *Archive) Take(ctx context.Context, cluster Cluster, progress *Progress) (*Manifest, error) {
	numbers, err := a.Numbers()
	if err != nil {
		return nil, err
	}
	m := &Manifest{Number: slices.Max(append(numbers, 0)) + 1, Cluster: cluster.Dialer.Credentials.Cluster(), Began: time.Now().UTC()}
	clusterMap, err := ask(ctx, cluster.Meta.FetchMap)
	if err != nil {
		return nil, err
	}
	m.Groups = make([]Group, len(clusterMap.Groups))
	earlier, lost := slices.Clone(m.Groups), make([]uint64, len(m.Groups))
	for _, number := range slices.Backward(numbers) {
		last, err := a.Manifest(number)
		if err != nil { // Verify names it.
			continue
		} else if !bytes.Equal(last.Cluster, m.Cluster) {
			return nil, fmt.Errorf("the backups in %s are of another cluster", a.dir)
		}
		copy(earlier, last.Groups)
		break
	}
	r := &run{cluster, progress}
	take := func(ctx context.Context, s store) (err error) {
		m.Groups[s.group], lost[s.group], err = r.takeGroup(ctx, s, earlier[s.group])
		return err
	}
	// The control group comes last, so that it knows every folder and device that the shards name.
	if err = a.eachGroup(ctx, 1, len(m.Groups), take); err == nil {
		err = a.eachGroup(ctx, 0, 1, take)
	}
	if err != nil {
		return nil, err
	}
	for _, count := range lost {
		m.Lost += count
	}
	m.Ended, m.Added = time.Now().UTC(), progress.Bytes.Load()
	defer a.keepRoom(false)
	return m, a.saveManifest(m)
}

func (r *run) takeGroup(ctx context.Context, s store, earlier Group) (state Group, lost uint64, _ error) {
	if whole, err := s.isWhole(earlier); err != nil {
		return state, 0, err
	} else if !whole {
		earlier = Group{}
	}
	for range maxRounds {
		var err error
		if s.rereads, err = s.inDoubt(); err != nil {
			return state, 0, err
		}
		if state, err = r.export(ctx, s, earlier); err != nil {
			return state, 0, err
		}
		var gaps gaps
		pages := &reader{store: s}
		err = eachBatch(ctx, pages.blocksSince(state, earlier), func(ctx context.Context, keys []wire.BlockKey) error {
			return r.copyBlocks(ctx, s, keys, &gaps)
		})
		switch {
		case err == nil && isDamage(pages.err): // Now that it is known, that page is sent again.
			earlier = Group{}
		case err != nil || pages.err != nil:
			return state, 0, cmp.Or(err, pages.err)
		case gaps.collected.Load() > 0:
		case gaps.lost.Load() > 0:
			return state, gaps.lost.Load(), s.noteWhole(Group{})
		default:
			return state, 0, s.noteWhole(state)
		}
	}
	return state, 0, fmt.Errorf("history was dropped during each of %d tries to copy it", maxRounds)
}

// gaps counts the blocks of a state that no server has.
type gaps struct{ collected, lost atomic.Uint64 }

func (r *run) copyBlocks(ctx context.Context, s store, keys []wire.BlockKey, gaps *gaps) error {
	var blocks []pack.Block
	size := 0
	for _, key := range keys {
		if has, err := s.has(key); err != nil {
			return err
		} else if has {
			continue
		}
		data, err := r.fetch(ctx, key)
		switch {
		case errors.Is(err, errExpired):
			gaps.collected.Add(1)
		case errors.Is(err, blockclient.ErrNotFound):
			gaps.lost.Add(1)
		case err != nil:
			return err
		default:
			blocks, size = append(blocks, pack.Block{Key: key, Data: data}), size+len(data)
			r.progress.Blocks.Add(1)
		}
		if size >= wire.BlockSize {
			if err := r.add(s, blocks); err != nil {
				return err
			}
			blocks, size = nil, 0
		}
	}
	return r.add(s, blocks)
}

var errExpired = permanent{errors.New("the block is no longer retained")}

func (r *run) fetch(ctx context.Context, key wire.BlockKey) (data []byte, _ error) {
	err := persist(ctx, func() (err error) {
		if data, err = r.Blocks.Get(ctx, key.Folder, key.Hash); err == nil {
			return nil
		}
		expired, err := ask(ctx, func(ctx context.Context) ([]wire.BlockKey, error) {
			return r.Meta.Unreferenced(ctx, wire.ShardOf(key.Folder), []wire.BlockKey{key})
		})
		if err != nil {
			return err
		} else if len(expired) > 0 {
			return errExpired
		}
		data, err = r.Blocks.Get(ctx, key.Folder, key.Hash) // It may have been collected, and saved again since.
		return err
	})
	return data, err
}

func (r *run) add(s store, blocks []pack.Block) error {
	if err := s.put(blocks); err != nil {
		return err
	}
	for _, block := range blocks {
		r.progress.Bytes.Add(uint64(len(block.Data)))
	}
	return nil
}
