//go:build !race

package simulation

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/pack"
	"vouch/internal/blocks/placement"
	"vouch/internal/blocks/repair"
	"vouch/internal/collect"
	"vouch/internal/meta/folder"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

var quiet = slog.New(slog.DiscardHandler)

// server is a block server: the real store and repairer, without the network.
type server struct {
	name     string
	disk     *faultdisk.Disk
	index    *vfs.MemFS
	store    *pack.Store
	repairer *repair.Repairer
	layout   *placement.Layout // Its view of the map, which lags.
	upAt     int
}

// suspect is a counter that also makes the world check its promises.
type suspect struct {
	prometheus.Counter
	w *world
}

func (c suspect) Add(n float64) { c.w.changed = c.w.changed || n > 0 }
func (c suspect) Inc()          {}

func (w *world) boot(s *server) {
	var err error
	s.store, err = pack.Open(w.ctx, pack.Config{
		FS: s.disk.Boot(), IndexFS: s.index, Boot: w.random.Uint64(), Clock: w.now, Logger: quiet, PackSize: 2000,
	})
	require.NoError(w.t, err)
	s.layout = w.layout
	s.repairer, err = repair.New(repair.Config{
		Name: s.name, Store: s.store, Peers: blockNetwork{w}, Layout: func() *placement.Layout { return s.layout },
		ReplaceAfter: 3 * time.Second, Clock: w.now, Logger: quiet, Copied: suspect{w: w}, Dropped: suspect{w: w}, Collectable: w.collectable,
	})
	require.NoError(w.t, err)
	forever := func(rest int, work func()) {
		w.spawn(s.name, func() {
			for {
				if w.sleep(rest); w.step >= s.upAt {
					work()
				}
			}
		})
	}
	forever(100, func() { s.layout = w.layout })
	forever(30, func() {
		_, err := s.repairer.Work(w.ctx)
		require.NoError(w.t, err)
	})
	for _, peer := range w.layout.Servers {
		if peer.Name != s.name {
			forever(80, func() { s.repairer.Observe(w.ctx, peer) })
		}
	}
	forever(400, func() {
		_ = w.collector().Step(w.ctx, s.name, s.store, 0) // It fails when a message is lost.
		if w.diskLost {                                   // Otherwise Step alone has to find all the garbage.
			_ = w.collector().Patrol(w.ctx, s.name, s.store, 0, 20)
		}
		if w.vault != nil {
			_ = w.collector().Shed(w.ctx, s.name, s.store, 100)
		}
		_, _, err := s.store.Reclaim(w.ctx, 0.3, s.store.LastPack())
		require.NoError(w.t, err)
		require.NoError(w.t, s.store.TrimFeed())
	})
}

// restart cuts a server's power, and lets harm at its disks while it is off.
func (w *world) restart(s *server, harm func()) {
	w.kill(func(owner string) bool { return owner == s.name })
	s.index = s.index.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(w.t, s.disk.CutPower())
	require.NoError(w.t, s.store.Close())
	harm()
	s.upAt, w.changed = w.step+w.random.IntN(500), true
	w.boot(s)
}

func (w *world) collector() collect.Collector {
	return collect.Collector{Meta: metaNetwork{w}, Blocks: blockNetwork{w}}
}

// blockNetwork reaches the block servers.
type blockNetwork struct{ *world }

func on[Reply any](w *world, to *wire.Server, serve func(*server) (Reply, error)) (Reply, error) {
	return call(w.scheduler, func() (reply Reply, err error) {
		s := w.servers[slices.IndexFunc(w.servers, func(s *server) bool { return s.name == to.Name })]
		if w.step < s.upAt {
			return reply, errLost
		}
		return serve(s)
	})
}

func (n blockNetwork) put(to *wire.Server, block pack.Block) error {
	_, err := on(n.world, to, func(s *server) ([]wire.CopyState, error) { return s.store.Put([]pack.Block{block}) })
	return err
}

func (n blockNetwork) Probe(_ context.Context, to *wire.Server, request *wire.ProbeRequest) (*wire.ProbeReply, error) {
	reply, err := on(n.world, to, func(s *server) (*wire.ProbeReply, error) {
		return s.repairer.Answer(wire.SplitKeys(request.Keys), request.Stamps, request.Depth)
	})
	// The worst moment for a server to pause is just before it drops a copy.
	if handsOver := request.Depth == wire.ProbeRequest_REREAD && n.current.owner != "device"; handsOver && n.stormy && n.oneIn(3) {
		n.sleep(800)
	}
	return reply, err
}

func (n blockNetwork) Fetch(_ context.Context, to *wire.Server, request *wire.ProbeRequest) (*wire.ProbeReply, error) {
	keys := wire.SplitKeys(request.Keys)
	return on(n.world, to, func(s *server) (*wire.ProbeReply, error) {
		var blocks []pack.Block
		for i, key := range keys {
			for _, source := range n.servers {
				if data, err := source.store.Read(key); err == nil && n.step >= source.upAt {
					blocks = append(blocks, pack.Block{Key: key, Stamp: request.Stamps[i], Data: data})
					break
				}
			}
		}
		store := s.store
		if n.travel(); s.store != store {
			return nil, errLost
		}
		_, err := store.Put(blocks)
		require.NoError(n.t, err)
		return s.repairer.Answer(keys, request.Stamps, request.Depth)
	})
}

func (n blockNetwork) Status(_ context.Context, to *wire.Server, request *wire.BlockStatusRequest) (*wire.BlockStatusReply, error) {
	return on(n.world, to, func(s *server) (*wire.BlockStatusReply, error) { return s.repairer.Status(request) })
}

func (n blockNetwork) Delete(_ context.Context, to *wire.Server, request *wire.DeleteBlocksRequest) (*wire.DeleteBlocksReply, error) {
	for _, key := range wire.SplitKeys(request.Keys) {
		if request.Floor > n.floors[key] {
			n.floors[key], n.changed = request.Floor, true
			delete(n.reached, key)
		}
	}
	return on(n.world, to, func(s *server) (*wire.DeleteBlocksReply, error) {
		keys := wire.SplitKeys(request.Keys)
		deleted, err := s.store.Delete(keys, slices.Repeat([]uint64{request.Floor}, len(keys)), time.Duration(request.GraceNs))
		require.NoError(n.t, err)
		n.record("delete", s.name, deleted)
		n.changed, n.seen.deleted, n.seen.spared = true, n.seen.deleted+deleted, n.seen.spared+len(keys)-deleted
		return &wire.DeleteBlocksReply{Copies: uint64(deleted)}, s.store.Flush(n.ctx)
	})
}

func (n blockNetwork) List(_ context.Context, to *wire.Server, request *wire.ListBlocksRequest) (*wire.ListBlocksReply, error) {
	return on(n.world, to, func(s *server) (*wire.ListBlocksReply, error) {
		keys, err := s.store.List(append(wire.SplitKeys(request.After), wire.BlockKey{})[0], 64)
		return &wire.ListBlocksReply{Keys: wire.JoinKeys(keys)}, err
	})
}

func (n blockNetwork) Reclaim(_ context.Context, to *wire.Server, _ *wire.ReclaimRequest) (*wire.ReclaimReply, error) {
	return on(n.world, to, func(s *server) (*wire.ReclaimReply, error) {
		_, _, err := s.store.Reclaim(n.ctx, 0.02, s.store.LastPack())
		return &wire.ReclaimReply{}, err
	})
}

// metaNetwork reaches the shard.
type metaNetwork struct{ *world }

func (n metaNetwork) apply(command *wire.ShardCommand) (*folder.Result, error) {
	return call(n.scheduler, func() (*folder.Result, error) {
		result := n.shard.Apply(command)
		n.witness(result)
		return result, nil
	})
}

func (n metaNetwork) FetchMap(context.Context) (*wire.ClusterMap, error) {
	return call(n.scheduler, func() (*wire.ClusterMap, error) { return n.layout.Map, nil })
}

func (n metaNetwork) Epoch(context.Context, uint32) (uint64, error) {
	state, err := call(n.scheduler, func() (*wire.ShardState, error) { return folder.State(n.shard.View()) })
	return state.GetEpoch(), err
}

func (n metaNetwork) RaiseFloor(context.Context, uint32) (uint64, error) {
	result, err := n.apply(&wire.ShardCommand{RaiseFloor: true})
	if err != nil {
		return 0, err
	}
	return result.State.Epoch, nil
}

func (n metaNetwork) Mark(context.Context, uint32) (*wire.HistoryMark, error) {
	return &wire.HistoryMark{}, nil
}

// Expire does nothing: time passes by an actor of its own.
func (n metaNetwork) Expire(context.Context, uint32) error { return nil }

func (n metaNetwork) Unreferenced(_ context.Context, _ uint32, keys []wire.BlockKey) ([]wire.BlockKey, error) {
	return call(n.scheduler, func() ([]wire.BlockKey, error) { return folder.Unreferenced(n.shard.View(), keys) })
}

func (n metaNetwork) Retained(_ context.Context, _ uint32, after wire.BlockKey) ([]wire.BlockKey, bool, error) {
	reply, err := call(n.scheduler, func() (*wire.KeysReply, error) { return folder.Retained(n.shard.View(), after) })
	return wire.SplitKeys(reply.GetKeys()), reply.GetMore(), err
}

func (n metaNetwork) Released(context.Context, uint32) ([]wire.BlockKey, uint64, error) {
	reply, err := call(n.scheduler, func() (*wire.KeysReply, error) { return folder.Released(n.shard.View()) })
	return wire.SplitKeys(reply.GetKeys()), reply.GetThrough(), err
}

func (n metaNetwork) ForgetReleased(_ context.Context, _ uint32, through uint64) error {
	_, err := n.apply(&wire.ShardCommand{ForgetReleased: through})
	return err
}
