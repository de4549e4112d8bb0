//go:build !race

package simulation

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/placement"
	"vouch/internal/meta/folder"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/vault/keeper"
	"vouch/internal/wire"
)

var (
	seeds     = flag.Uint64("seeds", 12, "how many seeds to simulate")
	firstSeed = flag.Uint64("first-seed", 0, "the first of them")
)

const (
	shardID    = 1
	stormSteps = 5000
	calmSteps  = 20_000 // At most.
	broken     = "promise broken"
)

var folderID = wire.FolderID(shardID, 1)

type world struct {
	*scheduler
	t        *testing.T
	ctx      context.Context
	shard    *folder.Memory
	servers  []*server
	layout   *placement.Layout
	devices  int // Those still at work.
	variety  int
	loseDisk func()
	vault    *keeper.Config // If blocks may leave the servers.

	// What the checker knows: only the revisions that the shard announced.
	revisions []*revision
	seasons   int                      // How many times 91 days have passed.
	diskLost  bool                     // From then on, one copy fewer is promised.
	floors    map[wire.BlockKey]uint64 // The highest that any delete has carried.
	reached   map[wire.BlockKey]int    // The most safe copies that a retained block has had.
	changed   bool
	seen      tally
}

// tally shows that a run exercised what it is meant to.
type tally struct{ commits, reconfirmed, deleted, spared, restarts, races, patched int }

type revision struct {
	file       uint64
	keys       []wire.BlockKey
	replaced   bool
	replacedIn int
}

func (w *world) witness(result *folder.Result) {
	for _, commit := range result.Commits {
		for _, added := range commit.Revisions {
			for _, r := range w.revisions {
				if r.file == added.File && !r.replaced {
					r.replaced, r.replacedIn = true, w.seasons
				}
			}
			r := &revision{file: added.File}
			for _, hash := range wire.SplitHashes(added.GetContent().GetHashes()) {
				r.keys = append(r.keys, wire.BlockKey{Folder: folderID, Hash: hash})
			}
			w.record("commit", added.Id)
			w.revisions, w.changed = append(w.revisions, r), true
			w.seen.commits++
		}
	}
}

// passSeason lets 91 days go by. What was replaced before the last season began may expire.
func (w *world) passSeason() {
	w.seasons++
	w.shard.Expire()
	w.changed = true
	w.revisions = slices.DeleteFunc(w.revisions, func(r *revision) bool { return r.replaced && r.replacedIn < w.seasons-1 })
}

// census returns the retained blocks that are not cold, and who has a good copy of any block.
// With onlySafe it leaves out copies that some delete would take if it came again.
func (w *world) census(onlySafe bool) (retained map[wire.BlockKey]bool, holders map[wire.BlockKey][]string) {
	retained, holders = map[wire.BlockKey]bool{}, map[wire.BlockKey][]string{}
	for _, key := range w.retainedKeys() {
		retained[key] = true
	}
	for _, key := range w.cold() {
		delete(retained, key)
	}
	for _, s := range w.servers {
		keys, err := s.store.List(wire.BlockKey{}, 1<<20)
		require.NoError(w.t, err)
		for _, key := range keys {
			if found, _ := s.store.Look(key); found.State == wire.CopyState_GOOD && (!onlySafe || found.Stamp >= w.floors[key]) {
				holders[key] = append(holders[key], s.name)
			}
		}
	}
	return retained, holders
}

// checkSafety holds a retained block to two safe copies, and to three once it has had them.
func (w *world) checkSafety() {
	if !w.changed {
		return
	}
	w.changed = false
	retained, holders := w.census(true)
	maps.DeleteFunc(w.reached, func(key wire.BlockKey, _ int) bool { return !retained[key] })
	for key := range retained {
		w.reached[key] = min(placement.Copies, max(placement.Quorum, w.reached[key], len(holders[key])))
		if lacks := w.reached[key] - len(holders[key]); lacks > 1 || lacks == 1 && !w.diskLost {
			w.t.Fatalf("%s at step %d: retained block %s is safe only on %v", broken, w.step, key, holders[key])
		}
	}
}

// unsettled says why the cluster is not yet holding exactly what it should.
func (w *world) unsettled() error {
	if w.devices > 0 {
		return fmt.Errorf("%d devices cannot finish their saves", w.devices)
	}
	if w.vault != nil && !w.allMoved() {
		return fmt.Errorf("blocks have yet to become cold, or warm: %v", w.vaultPage(&wire.VaultQuery{}).State)
	}
	retained, holders := w.census(false)
	for key := range holders {
		if !retained[key] {
			return fmt.Errorf("garbage %s stays on %v", key, holders[key])
		}
	}
	for key := range retained {
		homes := w.layout.Homes(placement.PartitionOf(key.Hash))
		if len(holders[key]) != len(homes) || slices.ContainsFunc(holders[key], func(name string) bool { return !placement.Has(homes, name) }) {
			return fmt.Errorf("block %s is on %v, and belongs on %v", key, holders[key], homes)
		}
	}
	return nil
}

// reshuffle publishes a map in which only some servers are not draining.
func (w *world) reshuffle() {
	cluster := &wire.ClusterMap{Version: w.layout.Map.GetVersion() + 1, Groups: []*wire.Group{{Id: shardID}}}
	order, active := w.random.Perm(len(w.servers)), placement.Copies+w.random.IntN(2)
	for i, s := range w.servers {
		cluster.Servers = append(cluster.Servers, &wire.Server{Name: s.name, Role: "block"})
		if order[i] >= active {
			cluster.Servers[i].State = wire.Server_DRAINING
		}
	}
	w.layout = placement.New(cluster)
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{scheduler: newScheduler(seed), t: t, ctx: t.Context(), shard: folder.NewMemory(), layout: placement.New(nil)}
	w.shard.Clock = func() time.Time { return w.now().Add(time.Duration(w.seasons) * 91 * 24 * time.Hour) }
	w.floors, w.reached = map[wire.BlockKey]uint64{}, map[wire.BlockKey]int{}
	w.variety = 10 + w.random.IntN(30)
	for i := range 4 + w.random.IntN(3) {
		w.servers = append(w.servers, &server{
			name: fmt.Sprint("block", i), disk: faultdisk.New(faultdisk.Memory(), w.random.Uint64()), index: vfs.NewCrashableMem(),
		})
	}
	w.reshuffle()
	for _, s := range w.servers {
		w.boot(s)
	}
	t.Cleanup(func() {
		w.kill(func(string) bool { return true })
		for _, s := range w.servers {
			require.NoError(t, s.store.Close())
		}
		*w = world{} // This function is kept until the last seed has ended.
	})
	return w
}

// storm runs the devices and collectors under faults. Any number of power cuts
// may come, but only one disk is lost: the promises assume no more.
func (w *world) storm(withRace bool) {
	w.stormy = true
	for file := range uint64(6) {
		w.spawnDevice(func() { w.edit(100 + file) })
	}
	for file := range uint64(2) {
		w.spawnDevice(func() { w.patch(200 + file) })
	}
	w.spawnDevice(w.archive)
	if withRace {
		w.spawnDevice(func() { w.race(2) })
	}
	for range 2 {
		w.spawn("administrator", func() {
			for ; w.stormy; w.sleep(200) {
				_, _ = w.collector().Whole(w.ctx, 0) // It fails when a message is lost.
			}
		})
	}
	losesAt := stormSteps/2 + w.random.IntN(stormSteps)
	reshuffles := []int{300, 700, 5000}[w.random.IntN(3)]
	for w.step < stormSteps {
		w.tick(w.checkSafety)
		s := w.servers[w.random.IntN(len(w.servers))]
		switch {
		case w.step == stormSteps/4:
			w.loseDisk = w.prepareLoss(w.servers[0])
		case w.step == losesAt:
			w.loseDisk()
		case w.oneIn(150):
			w.passSeason()
		case w.oneIn(reshuffles):
			w.reshuffle()
		case w.oneIn(800):
			w.seen.restarts++
			w.restart(s, func() {
				if w.oneIn(4) {
					s.index = vfs.NewCrashableMem()
				}
			})
		case w.oneIn(5000):
			for _, s := range w.servers {
				w.restart(s, func() {})
			}
		}
		w.checkSafety()
	}
	w.stormy = false
}

// prepareLoss returns a function that brings a server back with its disk empty, or as it is now.
func (w *world) prepareLoss(s *server) func() {
	oldDisk, err := s.disk.Snapshot(".")
	require.NoError(w.t, err)
	oldIndex := s.index.CrashClone(vfs.CrashCloneCfg{})
	return func() {
		w.diskLost = true
		w.restart(s, func() {
			if s.index = oldIndex; w.oneIn(2) {
				require.NoError(w.t, s.disk.Restore(oldDisk))
			} else {
				s.disk, s.index = faultdisk.New(faultdisk.Memory(), 1), vfs.NewCrashableMem()
			}
		})
	}
}

// calm leaves the servers to themselves: nobody asks for a collection or a repair.
func (w *world) calm() {
	for range calmSteps {
		if w.tick(w.checkSafety); w.step%500 == 0 && w.unsettled() == nil {
			return
		}
	}
	w.t.Fatalf("%s: the cluster never settles: %v", broken, w.unsettled())
}

func simulate(t *testing.T, seed uint64) *world {
	w, withRace := newWorld(t, seed), seed%3 == 0
	w.storm(withRace)
	if w.calm(); !w.diskLost {
		w.loseDisk()
		w.calm()
	}
	require.Equal(t, withRace, w.seen.races == 1)
	require.Positive(t, w.seen.commits)
	require.Positive(t, w.seen.deleted)
	t.Logf("%d steps: %+v", w.step, w.seen)
	return w
}

func TestCollectionNeverTakesARetainedBlock(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			simulate(t, seed)
		})
	}
}

func TestASeedReplays(t *testing.T) {
	t.Parallel()
	require.Equal(t, simulate(t, 1).trace.Sum64(), simulate(t, 1).trace.Sum64())
}
