package keeper

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/blocks/pack"
	"vouch/internal/meta/folder"
	"vouch/internal/vault"
	"vouch/internal/vault/bucket"
	"vouch/internal/vault/bucket/buckettest"
	"vouch/internal/vault/points"
	"vouch/internal/wire"
)

var folderID = wire.FolderID(1, 1)

// rig is a real shard and keeper, with nothing between them. collect/simulation has the races.
type rig struct {
	Keeper
	t       *testing.T
	shard   *shard
	bucket  *buckettest.Memory
	now     time.Time
	content map[wire.Hash][]byte
	lost    map[wire.Hash]bool
	files   uint64
	copied  uint64 // The last command whose changes have been asked for.
	full    bool   // The servers store nothing.
	// meanwhile, if set, comes before each of the keeper's commands.
	meanwhile func(*wire.VaultCommand)
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t, now: time.Now(), content: map[wire.Hash][]byte{}, lost: map[wire.Hash]bool{}, files: 10}
	r.shard = newShard(t, func() time.Time { return r.now })
	r.attach()
	return r
}

// attach gives the shard a new vault.
func (r *rig) attach() {
	v, err := vault.Open(vault.NewKey(bucket.Address{Place: "/"}))
	require.NoError(r.t, err)
	r.bucket = buckettest.NewMemory()
	v.Bucket = r.bucket
	require.NoError(r.t, v.Claim(r.t.Context(), vault.Owner{}))
	r.Keeper = Keeper{Shard: 1, Config: Config{Vault: v, Owner: func() vault.Owner { return vault.Owner{} }, Shards: r, Blocks: r, Slots: make(chan struct{}, 4)}}
	r.command(&wire.VaultCommand{Vault: v.ID(), Attach: &v.Place})
}

func (r *rig) command(command *wire.VaultCommand) *wire.VaultState {
	for {
		if result := r.shard.apply(&wire.ShardCommand{Vault: command}); !result.More {
			return result.State.Vault
		}
	}
}

func (r *rig) ChangeVault(_ context.Context, command *wire.VaultCommand) (*wire.VaultState, error) {
	if r.meanwhile != nil {
		r.meanwhile(command)
	}
	return r.command(command), nil
}

func (r *rig) QueryVault(_ context.Context, q *wire.VaultQuery) (*wire.VaultPage, error) {
	page, err := folder.QueryVault(r.shard.keys, q)
	page.NowNs = r.now.UnixNano()
	return page, err
}

func (r *rig) GetBlock(ctx context.Context, folder uint64, hash wire.Hash) (blockclient.Block, error) {
	if !r.lost[hash] {
		return blockclient.Block{Hash: hash, Data: r.content[hash]}, nil
	}
	block, err := r.Recall(ctx, &wire.RecallRequest{Key: wire.BlockKey{Folder: folder, Hash: hash}.Append(nil)}, func(pack.Block) {})
	if errors.Is(err, ErrNoCopy) {
		err = blockclient.ErrNotFound
	}
	return blockclient.Block{Hash: hash, Data: block.Data}, err
}

func (r *rig) Put(_ context.Context, _, _ uint64, blocks ...blockclient.Block) error {
	for _, block := range blocks {
		if r.full {
			return blockclient.ErrInReserve
		}
		delete(r.lost, wire.Sum(block.Data))
	}
	return nil
}

func (r *rig) status() *wire.VaultPage {
	page, err := r.QueryVault(r.t.Context(), &wire.VaultQuery{})
	require.NoError(r.t, err)
	return page
}

// save adds files, each with content of its own.
func (r *rig) save(files int) (revisions []*wire.Revision) {
	for range files {
		r.files++
		data := fmt.Appendf(nil, "file %06d", r.files)
		hash := wire.Sum(data)
		r.content[hash] = data
		added := r.shard.commit(&wire.Op{
			Id: hash[:wire.IDSize], File: r.files, Place: &wire.Place{Directory: wire.RootDirectory, Name: data}, Content: &wire.Content{Size: uint64(len(data)), Hashes: hash[:]},
		})
		revisions = append(revisions, added...)
	}
	return revisions
}

func (r *rig) drop(revisions []*wire.Revision) {
	for _, old := range revisions {
		r.shard.commit(&wire.Op{Id: binary.BigEndian.AppendUint64(make([]byte, 8), old.File), Verb: wire.Op_DELETE, File: old.File, Parent: old.Id, Place: old.Place})
	}
	for r.shard.apply(&wire.ShardCommand{Usage: &wire.UsageCommand{Folder: folderID, DropThrough: 1 << 60}}).More {
	}
}

// work lets some time pass, and the keeper do all that is due.
func (r *rig) work(after time.Duration) {
	r.now = r.now.Add(after)
	for idle, steps := 0, 0; idle < 3; idle, steps = idle+1, steps+1 {
		require.Less(r.t, steps, 5000, "it never rests")
		r.now = r.now.Add(time.Microsecond)
		more, err := r.Step(r.t.Context())
		if require.NoError(r.t, err); more {
			idle = -1
		}
	}
}

// settle goes on until there is a restore point with all that the keeper has done.
func (r *rig) settle() {
	for range 3 {
		r.work(Gather)
	}
}

func (r *rig) names() (names []string) {
	listed, err := r.bucket.List(r.t.Context(), "blocks", "", 1<<20)
	require.NoError(r.t, err)
	for _, o := range listed {
		names = append(names, o.Name)
	}
	return names
}

// unrecallable also requires that no recall gives a wrong byte.
func (r *rig) unrecallable(revisions []*wire.Revision) (hashes []wire.Hash) {
	for _, revision := range revisions {
		hash := revision.Content.BlockHash(0)
		if block, err := r.Recall(r.t.Context(), &wire.RecallRequest{Key: wire.BlockKey{Folder: folderID, Hash: hash}.Append(nil)}, func(pack.Block) {}); err != nil {
			require.ErrorIs(r.t, err, ErrNoCopy)
			hashes = append(hashes, hash)
		} else {
			require.Equal(r.t, r.content[hash], block.Data)
		}
	}
	return hashes
}

func TestBlocksWaitToShareAnObjectUnlessSomeoneWaitsForThem(t *testing.T) {
	r := newRig(t)
	r.save(3)
	r.work(Gather / 2)
	require.Equal(t, Gather/2, r.status().Lag().Round(time.Second))
	r.save(3)
	r.work(Gather / 2)
	require.Len(t, r.names(), 1)
	r.work(Gather)
	require.Zero(t, r.status().Lag())

	r.save(1)
	r.command(&wire.VaultCommand{Vault: r.Vault.ID(), Hurry: true})
	r.work(0)
	require.Len(t, r.names(), 2)
}

func TestAThousandDamagedObjectsAreHealedOrNamed(t *testing.T) {
	r, random := newRig(t), rand.New(rand.NewPCG(1, 2))
	r.Page = 1
	saved := r.save(1200)
	r.work(Gather)
	r.Page = 0
	names := r.names()
	require.Len(t, names, len(saved))
	var doomed []wire.Hash
	for n, i := range random.Perm(len(names))[:1000] {
		raw := r.bucket.Bytes(names[i])
		switch n % 4 {
		case 0:
			raw[random.IntN(11)] ^= 1 << random.IntN(8)
		case 1:
			raw = raw[:random.IntN(11)]
		case 2:
			raw = r.bucket.Bytes(names[(i+1)%len(names)])
		}
		require.NoError(t, r.bucket.Put(t.Context(), names[i], raw))
		if n%4 == 3 {
			require.NoError(t, r.bucket.Delete(t.Context(), names[i]))
		}
		if hash := saved[i].Content.BlockHash(0); n < 40 {
			r.lost[hash], doomed = true, append(doomed, hash)
		}
	}
	require.NotEmpty(t, r.unrecallable(saved[:100]))
	r.command(&wire.VaultCommand{Vault: r.Vault.ID(), Audit: &wire.VaultAudit{ReadAll: true}})
	r.work(0)
	require.ElementsMatch(t, doomed, r.unrecallable(saved))
	state := r.status().State
	require.Equal(t, []uint64{40, 40}, []uint64{state.Damaged, state.Unread})

	later := r.save(5)
	r.work(time.Hour)
	require.Empty(t, r.unrecallable(later), "a lost block holds up no other")
	require.Equal(t, time.Hour, r.status().Lag().Round(time.Second))
	clear(r.lost)
	r.work(Gather)
	require.Empty(t, r.unrecallable(saved))
	r.settle()
	require.Zero(t, r.status().Lag())
	require.Zero(t, r.status().State.Damaged)
}

func TestTheSoundRecordsOfADamagedObjectOutlastIt(t *testing.T) {
	r := newRig(t)
	saved := r.save(10)
	r.work(Gather)
	for hash := range r.content {
		r.lost[hash] = true
	}
	name := r.names()[0]
	require.NoError(t, r.bucket.Put(t.Context(), name, r.bucket.Bytes(name)[:9*28+5]))
	r.work(auditEvery + time.Second)
	require.Len(t, r.names(), 2)
	require.Equal(t, []wire.Hash{saved[9].Content.BlockHash(0)}, r.unrecallable(saved))
}

func TestDeadBytesLeave(t *testing.T) {
	r := newRig(t)
	saved := r.save(2 * wire.MaxObjectRecords)
	r.work(Gather)
	full := r.names()
	r.drop(saved[:wire.MaxObjectRecords/2])
	r.work(0)
	require.Equal(t, full, r.names(), "half is live")
	r.drop(saved[wire.MaxObjectRecords/2 : len(saved)-10])
	r.settle()
	require.Less(t, r.status().State.Bytes, uint64(1000))
	require.Subset(t, r.names(), full, "restore points need them")
	r.work(points.Kept + time.Hour)
	require.Len(t, r.names(), 1)
	require.Empty(t, r.unrecallable(saved[len(saved)-10:]))
}

func TestANewVaultOwesNothingToTheLast(t *testing.T) {
	r := newRig(t)
	r.Page = 1
	saved := r.save(2100) // More rows than one command deletes.
	r.work(Gather)
	former := r.Keeper
	r.attach()
	_, err := former.Step(t.Context())
	require.ErrorIs(t, err, ErrOtherVault)
	r.drop(saved[:10])
	require.Len(t, r.unrecallable(saved[10:20]), 10)
	require.Positive(t, r.status().Lag())
	r.work(0)
	require.Empty(t, r.unrecallable(saved[10:]))
	rows, err := r.QueryVault(t.Context(), &wire.VaultQuery{Kind: wire.VaultQuery_OBJECTS})
	require.NoError(t, err)
	require.Len(t, rows.Objects, 5)
	require.Len(t, r.names(), 5)
}

func TestLargeBlocksStandAloneAndSmallOnesShare(t *testing.T) {
	for seed := range uint64(50) {
		random, blocks := rand.New(rand.NewPCG(seed, 0)), &wire.VaultBlocks{}
		for i := range random.IntN(3000) {
			blocks.Add(wire.BlockKey{Folder: uint64(i)}, 1+random.Uint32N(1<<random.IntN(int(seed%23)+1)))
		}
		var dealt []uint64
		for _, object := range deal(blocks) {
			require.True(t, object.Len() <= wire.MaxObjectRecords && object.Bytes() <= wire.ObjectBytes)
			require.True(t, object.Len() == 1 || slices.Max(object.Lengths) < aloneBytes)
			for key := range object.All() {
				dealt = append(dealt, key.Folder)
			}
		}
		slices.Sort(dealt)
		require.Len(t, slices.Compact(dealt), blocks.Len())
	}
}
