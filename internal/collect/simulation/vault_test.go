//go:build !race

package simulation

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/changes"
	"vouch/internal/meta/kv"
	"vouch/internal/vault"
	"vouch/internal/vault/bucket"
	"vouch/internal/vault/bucket/buckettest"
	"vouch/internal/wire"
)

// The vault's world has the real keepers, objects and shard. Its block servers are one map, from which garbage goes at once.

const vaultStormSteps = 12_000

// shardCopy is a shard, and what the checker knows of its history. It can be copied, and gone back to.
type shardCopy struct {
	keys   *kv.Memory
	reign  uint64
	index  uint64
	heads  map[uint64]*wire.Revision  // By file.
	had    map[uint64][]wire.BlockKey // Each file's own blocks, retained or not.
	purged map[wire.BlockKey]int      // And in which step.
	// The stored blocks that each file is now made of: its own, or a base and layers.
	sources map[uint64][]wire.BlockKey
}

func (s shardCopy) clone() shardCopy {
	s.keys, s.heads, s.had, s.purged = s.keys.Clone(), maps.Clone(s.heads), maps.Clone(s.had), maps.Clone(s.purged)
	s.sources = maps.Clone(s.sources)
	return s
}

// site is one cluster: a shard and a control group. Each restore adds one, and the old ones run on.
type site struct {
	*vaultWorld
	shardCopy
	owner   uint64
	control *kv.Memory
	decided uint64          // The control group's index.
	logs    [2]*changes.Log // By group.
	rivals  int
	files   []uint64
	stamps  map[wire.BlockKey]uint64 // Of the block servers' copies.
	floors  map[wire.BlockKey]uint64 // The highest that a delete of a cold block has carried.
	deletes map[*lateDelete]bool

	shelvings  []*wire.VaultCommand
	lately     shardCopy // As a keeper's last command left it.
	latelyStep int
}

type vaultWorld struct {
	*scheduler
	sites   []*site
	states  map[[2]uint64]shardCopy // Each that a group has had, by its mark.
	owners  uint64                  // The last to have begun its claim.
	t       *testing.T
	ctx     context.Context
	key     *vault.Key
	vault   *vault.Vault // Reaches the bucket at once, for the checker.
	bucket  *buckettest.Memory
	content map[wire.BlockKey][]byte
	lost    map[wire.BlockKey]bool // By every server.
	away    bool                   // The bucket is an empty mount point.
	days    int

	steered, goesBack, spoils, restores bool

	landed   map[string]int  // The step in which each object did.
	doomed   map[string]bool // Some delete has been sent for it.
	spoilt   map[string]bool
	verified map[string]bool       // It has been read back whole, and was sound.
	died     map[wire.BlockKey]int // The last step in which a block stopped being retained.
	held     map[string][]wire.BlockKey
	wentBack bool
	flickers int
	changed  bool
	seen     struct{ shelved, fenced, deleted, purges, erased, recalled, spoilt, points, restores, gaps, shed, returned, patched, offs int }
}

func (w *vaultWorld) last() *site { return w.sites[len(w.sites)-1] }

func (w *vaultWorld) must(err error) { require.NoError(w.t, err) }

func (w *vaultWorld) breaks(format string, args ...any) {
	w.t.Fatalf("%s at step %d: %s", broken, w.step, fmt.Sprintf(format, args...))
}

// time runs ten times as fast as the scheduler's.
func (w *vaultWorld) time() int64 {
	return w.now().Add(time.Duration(w.step)*9*stepTime + time.Duration(w.days)*24*time.Hour).UnixNano()
}

func simulateVault(t *testing.T, seed uint64) {
	w := &vaultWorld{
		scheduler: newScheduler(seed), t: t, ctx: t.Context(), key: vault.NewKey(bucket.Address{Place: "/"}), bucket: buckettest.NewMemory(),
		states:  map[[2]uint64]shardCopy{},
		content: map[wire.BlockKey][]byte{}, lost: map[wire.BlockKey]bool{}, held: map[string][]wire.BlockKey{},
		landed: map[string]int{}, doomed: map[string]bool{}, spoilt: map[string]bool{}, verified: map[string]bool{}, died: map[wire.BlockKey]int{},
	}
	defer w.kill(func(string) bool { return true }) // A cleanup would keep each world until the last seed has ended.
	first := w.newSite(0, shardCopy{keys: kv.NewMemory(), heads: map[uint64]*wire.Revision{}, had: map[uint64][]wire.BlockKey{}, purged: map[wire.BlockKey]int{}, sources: map[uint64][]wire.BlockKey{}}, kv.NewMemory())
	w.sites, w.vault = []*site{first}, first.config().Vault
	w.vault.Bucket = w.bucket
	w.must(w.vault.Claim(w.ctx, vault.Owner{}))
	for file := range uint64(w.random.IntN(6)) { // From before the vault.
		first.save(10 + file)
	}
	first.apply(&wire.ShardCommand{Vault: &wire.VaultCommand{Vault: w.vault.ID(), Attach: &w.vault.Place}})
	first.setLocalFor(time.Duration(w.random.IntN(2)) * time.Second)
	w.goesBack, w.spoils, w.restores, w.steered = seed%4 == 1, seed%4 == 2, seed%4 == 3, seed%8 >= 4
	w.storm()
	w.await("late requests go on", func() bool {
		return w.step > vaultStormSteps+5000 && !slices.ContainsFunc(w.actors, func(a *actor) bool { return a.owner == "administrator" || a.owner == "reader" })
	})
	if !w.last().owns() {
		w.spawn("administrator", w.restore)
		w.await("no restore succeeds", func() bool { return w.last().owns() })
	}
	w.last().calm()
	require.Positive(t, w.seen.shelved)
	t.Logf("%d steps: %+v", w.step, w.seen)
}

func TestTheVaultKeepsEveryRetainedBlockAndNoPurgedOne(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			simulateVault(t, seed)
		})
	}
}
