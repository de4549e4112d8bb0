package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/meta/control"
	"vouch/internal/meta/folder"
	"vouch/internal/meta/kv"
	"vouch/internal/meta/metaclient"
	"vouch/internal/meta/pages"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

const (
	chunkBytes = 1 << 20
	mapTime    = 3 * time.Second
	// unseen is more maps, and more folders, than a cluster makes between a backup and its loss.
	unseen = 1 << 20
)

var errNotLoaded = errors.New("the metadata servers are running without the backup, and take none now. Begin again with 'vouch admin restore init', in new directories")

// NewRestore numbers a restore. The time and chance keep it apart from other restores of the same backup.
// Time counts in microseconds, so that it soon passes the margin that an earlier restore added.
func NewRestore(m About, lost *wire.ClusterMap, now time.Time) *wire.Restore {
	return &wire.Restore{
		Number:     max(lost.Version+unseen, uint64(max(now.UnixMicro(), 0))),
		Backup:     m.Hash[:],
		BeganNs:    m.Began.UnixNano(),
		LostKeys:   lost.KeysSoFar(),
		FromVault:  m.FromVault,
		Authority:  lost.Trust.Authority(),
		FolderBase: lost.Restore.GetFolderBase() + unseen + rand.Uint32N(16*unseen),
	}
}

// Load copies a source into the cluster that was founded for it, and counts what the source lacks.
// It may be repeated. The metadata goes first, so collection takes no block for an abandoned upload.
func Load(ctx context.Context, source Source, cluster Cluster, founding *wire.ClusterMap, progress *Progress) (lacking uint64, _ error) {
	about := source.About()
	if !bytes.Equal(founding.Restore.GetBackup(), about.Hash[:]) {
		return 0, fmt.Errorf("%s is not the one that this cluster was set up for", about.Name)
	}
	groups, loading := errgroup.WithContext(ctx)
	groups.SetLimit(groupsAtOnce)
	for group := uint32(0); int(group) < about.Groups && loading.Err() == nil; group++ {
		groups.Go(func() error { return loadGroup(loading, source, group, cluster, founding, progress) })
	}
	if err := cmp.Or(groups.Wait(), ctx.Err()); err != nil {
		return 0, err
	} else if _, err := ask(ctx, cluster.Meta.FetchMap); err != nil {
		return 0, err
	}
	for _, shard := range metaclient.Shards(founding) {
		if epoch, err := ask(ctx, func(ctx context.Context) (uint64, error) { return cluster.Meta.Epoch(ctx, shard) }); err != nil {
			return 0, err
		} else if epoch < folder.RestoredEpoch(founding.Restore) {
			return 0, errNotLoaded
		}
	}
	return source.Finish(ctx, cluster, progress)
}

func loadGroup(ctx context.Context, source Source, group uint32, cluster Cluster, founding *wire.ClusterMap, progress *Progress) error {
	for _, server := range founding.Groups[group].Servers {
		if err := persist(ctx, func() error {
			if hasLeft(cluster.Meta.Map(), founding, server) {
				return nil
			}
			var sent error
			err := source.Scan(ctx, group, nil, pastKeys, func(entries iter.Seq[pages.Entry], failure func() error) error {
				sent = loadState(ctx, group, entries, failure, cluster, founding, server, progress)
				return sent
			})
			if sent == nil && err != nil {
				return permanent{err}
			} else if err != nil && hasLeft(presentMap(ctx, cluster), founding, server) {
				return nil
			}
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// Finish copies the blocks.
func (a archived) Finish(ctx context.Context, cluster Cluster, progress *Progress) (uint64, error) {
	m := a.m
	var gaps atomic.Uint64
	err := a.eachGroup(ctx, 1, len(m.Groups), func(ctx context.Context, s store) error {
		epoch, err := ask(ctx, func(ctx context.Context) (uint64, error) { return cluster.Meta.Epoch(ctx, s.group) })
		if err != nil {
			return err
		}
		r := &reader{store: s}
		err = eachBatch(ctx, r.blocksSince(m.Groups[s.group], Group{}), func(ctx context.Context, keys []wire.BlockKey) error {
			return persist(ctx, func() error {
				// An earlier load may have repeated a purge, whose bytes must not come back.
				ended, err := ask(ctx, func(ctx context.Context) ([]wire.BlockKey, error) {
					return cluster.Meta.Unreferenced(ctx, s.group, keys)
				})
				if keys = slices.DeleteFunc(keys, func(key wire.BlockKey) bool { return slices.Contains(ended, key) }); err != nil || len(keys) == 0 {
					return err
				}
				lacking, err := s.loadBlocks(ctx, cluster, keys, epoch, progress)
				gaps.Add(lacking)
				return err
			})
		})
		return cmp.Or(err, r.err)
	})
	return gaps.Load(), err
}

// presentMap returns nil unless the cluster is running.
func presentMap(ctx context.Context, cluster Cluster) *wire.ClusterMap {
	ctx, cancel := context.WithTimeout(ctx, mapTime)
	defer cancel()
	present, _ := cluster.Meta.FetchMap(ctx)
	return present
}

// hasLeft reports a founding server that has been removed since an earlier load. The others fill its successor.
func hasLeft(present, founding *wire.ClusterMap, server string) bool {
	return present.GetVersion() > founding.Version && !bytes.Equal(present.Server(server).GetPublicKey(), founding.Server(server).GetPublicKey())
}

func loadState(ctx context.Context, group uint32, entries iter.Seq[pages.Entry], unread func() error, cluster Cluster, founding *wire.ClusterMap, server string, progress *Progress) error {
	restored := folder.Restored
	if group == wire.ControlGroup {
		restored = control.Restored
	}
	next, stop := iter.Pull(restored(entries, founding.Restore))
	var mu sync.Mutex
	var mux rpc.Mux
	var failure error
	wire.NextLoadChunk.Handle(&mux, func(context.Context, *rpc.Conn, *wire.Empty) (*wire.RaftSnapshotChunk, error) {
		mu.Lock()
		defer mu.Unlock()
		chunk, err := nextChunk(next)
		failure = cmp.Or(failure, err, unread())
		progress.Keys.Add(uint64(len(chunk.GetKeys())))
		return chunk, failure
	})
	_, err := callBack(ctx, cluster, founding, server, &mux, wire.MetaLoad, &wire.LoadRequest{Group: group, Backup: founding.Restore.Backup})
	mu.Lock()
	defer mu.Unlock()
	if stop(); failure != nil {
		return permanent{failure}
	}
	failure = errors.New("the load has ended") // A late call must not pass for the end of the state.
	return err
}

func nextChunk(next func() (pages.Entry, bool)) (_ *wire.RaftSnapshotChunk, err error) {
	defer kv.Catch(&err)
	chunk := &wire.RaftSnapshotChunk{}
	for size := 0; size < chunkBytes && !chunk.Last; {
		e, more := next()
		if chunk.Last = !more; more {
			chunk.Keys, chunk.Values, size = append(chunk.Keys, e.Key), append(chunk.Values, e.Value), size+len(e.Key)+len(e.Value)
		}
	}
	return chunk, nil
}

// namedGaps is how many of a batch's missing blocks the servers hear of.
const namedGaps = 16

// loadBlocks sends those of one folder's blocks that the servers lack.
func (s store) loadBlocks(ctx context.Context, cluster Cluster, keys []wire.BlockKey, epoch uint64, progress *Progress) (lacking uint64, _ error) {
	id, hashes := keys[0].Folder, make([]wire.Hash, len(keys))
	for i, key := range keys {
		hashes[i] = key.Hash
	}
	missing, err := cluster.Blocks.Confirm(ctx, id, epoch, hashes)
	if err != nil {
		return 0, err
	}
	var blocks []blockclient.Block
	size := 0
	for i, hash := range missing {
		switch data, err := s.Read(wire.BlockKey{Folder: id, Hash: hash}); {
		case isDamage(err):
			if lacking++; lacking <= namedGaps {
				_, _ = cluster.Blocks.Get(ctx, id, hash) // A block that a read has missed counts as lost.
			}
		case err != nil:
			return 0, permanent{err}
		default:
			blocks, size = append(blocks, blockclient.Block{Hash: hash, Data: data}), size+len(data)
		}
		if size >= wire.BlockSize || i == len(missing)-1 && len(blocks) > 0 {
			if err := cluster.Blocks.Put(ctx, id, epoch, blocks...); err != nil {
				return 0, err
			}
			progress.Bytes.Add(uint64(size))
			blocks, size = nil, 0
		}
	}
	if progress.Blocks.Add(uint64(len(keys)) - lacking); lacking > 0 {
		return lacking, s.doubt()
	}
	return 0, nil
}
