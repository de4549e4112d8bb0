package keeper

import (
	"context"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/pack"
	"vouch/internal/vault"
	"vouch/internal/vault/bucket"
	"vouch/internal/vault/points"
	"vouch/internal/wire"
)

// These are the races that the simulation meets only once in hundreds of seeds.

func (r *rig) dropPoints() {
	r.settle()
	r.command(&wire.VaultCommand{Vault: r.Vault.ID(), AskPoints: &wire.VaultPoints{DropNs: math.MaxInt64}})
	r.work(0)
}

// interrupted has something happen before the first request for a name with a prefix.
type interrupted struct {
	bucket.Bucket
	prefix string
	do     func()
}

func (b *interrupted) before(name string) {
	if do := b.do; do != nil && strings.HasPrefix(name, b.prefix) {
		b.do = nil
		do()
	}
}

func (b *interrupted) Get(ctx context.Context, name string, offset, length int64) ([]byte, error) {
	b.before(name)
	return b.Bucket.Get(ctx, name, offset, length)
}

func (b *interrupted) Put(ctx context.Context, name string, data []byte) error {
	b.before(name)
	return b.Bucket.Put(ctx, name, data)
}

func (r *rig) interrupt(prefix string, do func()) {
	r.Vault.Bucket = &interrupted{r.bucket, prefix, do}
}

func TestALateCopyOfACommandLocatesNothingInADeletedObject(t *testing.T) {
	r := newRig(t)
	var late *wire.VaultCommand
	r.meanwhile = func(command *wire.VaultCommand) {
		if len(command.Shelve) > 0 && late == nil {
			late = command.CloneVT()
		}
	}
	saved := r.save(1)
	r.settle()
	r.drop(saved)
	r.dropPoints()
	require.Empty(t, r.names())
	r.shard.commit(&wire.Op{Id: make([]byte, wire.IDSize), File: 99, Place: saved[0].Place, Content: saved[0].Content})
	r.command(late)
	r.settle()
	require.Empty(t, r.unrecallable(saved))
}

func TestAShardThatGoesBackDuringAnUploadSkipsNoBlock(t *testing.T) {
	r := newRig(t)
	r.settle()
	earlier := r.shard.keys.Clone()
	r.save(1)
	var others []*wire.Revision
	r.interrupt("blocks/", func() {
		r.shard.keys, r.shard.reign = earlier, 2
		others = r.save(1)
	})
	r.now = r.now.Add(Gather)
	_, err := r.Step(t.Context())
	require.ErrorIs(t, err, ErrFenced)
	r.settle()
	require.Empty(t, r.unrecallable(others))
}

func TestAPurgesAuditEndsTheUploadsFromBeforeIt(t *testing.T) {
	r := newRig(t)
	saved := r.save(1)
	r.settle()
	term := r.status().State.Term
	r.shard.apply(&wire.ShardCommand{Purge: &wire.PurgeCommand{Folder: folderID, Purge: &wire.Purge{File: saved[0].File}}})
	r.meanwhile = func(command *wire.VaultCommand) {
		require.False(t, command.Findings != nil && command.Term.EqualVT(term))
	}
	r.dropPoints()
	require.True(t, r.status().State.Erased())
}

func TestDamageBehindAWalkIsNotMissed(t *testing.T) {
	r := newRig(t)
	r.Page = 1
	saved := r.save(2)
	r.settle()
	var ids []*wire.ObjectID
	for _, name := range r.names() {
		ids = append(ids, wire.ParseObjectID(strings.TrimPrefix(name, "blocks/1/")))
		require.NoError(t, r.bucket.Delete(t.Context(), name))
	}
	r.command(&wire.VaultCommand{Vault: r.Vault.ID(), Damage: ids[0]})
	r.meanwhile = func(command *wire.VaultCommand) {
		if walked := command.Pass.GetWalked(); walked != nil && len(walked) == 0 {
			r.command(&wire.VaultCommand{Vault: r.Vault.ID(), Damage: ids[1]})
		}
	}
	r.settle()
	require.Empty(t, r.unrecallable(saved))
}

func TestARecallFollowsABlockThatMoves(t *testing.T) {
	r := newRig(t)
	saved := r.save(3)
	r.settle()
	r.interrupt("blocks/", func() {
		r.drop(saved[1:])
		r.dropPoints()
	})
	_, err := r.Recall(t.Context(), &wire.RecallRequest{Key: wire.BlockKey{Folder: folderID, Hash: saved[0].Content.BlockHash(0)}.Append(nil)}, func(pack.Block) {})
	require.NoError(t, err)
}

func TestEitherARestoreOrAHorizonGivesWay(t *testing.T) {
	for _, restoreFirst := range []bool{true, false} {
		r := newRig(t)
		saved := r.save(1)
		r.settle()
		point, _, err := points.Find(t.Context(), r.Vault, math.MaxInt64)
		require.NoError(t, err)
		r.drop(saved)
		if !restoreFirst {
			r.dropPoints()
			require.ErrorContains(t, point.Claim(t.Context(), vault.Owner{Restore: 1}), "has been dropped")
			continue
		}
		r.settle()
		r.interrupt("horizons/", func() { require.NoError(t, point.Claim(t.Context(), vault.Owner{Restore: 1})) })
		r.command(&wire.VaultCommand{Vault: r.Vault.ID(), AskPoints: &wire.VaultPoints{DropNs: math.MaxInt64}})
		_, err = r.Step(t.Context())
		require.ErrorContains(t, err, "taken over")
		require.NoError(t, point.Scan(t.Context(), 1, func(_, _ []byte) bool { return true }))
		require.False(t, r.status().Deletable)
	}
}
