package keeper

import (
	"context"
	"crypto/rand"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/changes"
	"vouch/internal/meta/folder"
	"vouch/internal/meta/formats"
	"vouch/internal/meta/history"
	"vouch/internal/meta/kv"
	"vouch/internal/meta/pages"
	"vouch/internal/vault"
	"vouch/internal/vault/points"
	"vouch/internal/wire"
)

// shard stands for the control group too.
type shard struct {
	t            *testing.T
	now          func() time.Time
	keys         *kv.Memory
	log          *changes.Log
	reign, index uint64
	stepped      time.Duration // How much of the time has not really passed.
}

func newShard(t *testing.T, now func() time.Time) *shard {
	s := &shard{t: t, reign: 1, now: now, keys: kv.NewMemory()}
	s.log, _ = changes.NewLog(s.keys, new(atomic.Int64))
	return s
}

func (s *shard) apply(command *wire.ShardCommand) *folder.Result {
	command, s.index = command.CloneVT(), s.index+1
	command.Format, command.Reign, command.TimeNs, command.RunningNs = formats.Shard, s.reign, s.now().UnixNano(), s.now().Add(-s.stepped).UnixNano()
	tx := &changes.Tx{Tx: s.keys}
	history.Note(tx, s.reign, s.index)
	result, err := folder.Apply(tx, command)
	require.NoError(s.t, err)
	s.log.Add(s.index, tx)
	return result
}

func (s *shard) commit(op *wire.Op) []*wire.Revision {
	return s.apply(&wire.ShardCommand{Commits: []*wire.ShardCommit{{Folder: folderID, Device: "ana", Ops: []*wire.Op{op}, Epoch: 1}}}).Commits[0].Revisions
}

func (r *rig) State(_ context.Context, request *wire.StateRequest) (*wire.StatePage, error) {
	if request.Group == wire.ControlGroup {
		return &wire.StatePage{Mark: &wire.HistoryMark{Reign: 1, Index: 1}, Through: 1, Entries: &wire.Entries{}}, nil
	}
	page, err := r.shard.log.Read(r.shard.keys, r.shard.reign, request)
	page.Vault, r.copied = r.status().State, max(r.copied, page.Through)
	return page, err
}

func (r *rig) VaultStates(context.Context) ([]*wire.VaultPage, error) {
	return []*wire.VaultPage{r.status()}, nil
}

func (r *rig) notes(dir string) (count int, bytes int64) {
	listed, err := r.bucket.List(r.t.Context(), dir, "", 1<<20)
	require.NoError(r.t, err)
	for _, o := range listed {
		bytes += o.Size
	}
	return len(listed), bytes
}

// filesAt counts the blocks that a restore would retain, and is -1 if there is no point from then.
func (r *rig) filesAt(when time.Time) (count int) {
	point, _, err := points.Find(r.t.Context(), r.Vault, when.UnixNano())
	if err != nil {
		require.ErrorIs(r.t, err, points.ErrNone)
		return -1
	}
	lower, _ := folder.BlockKeys()
	require.NoError(r.t, point.Scan(r.t.Context(), 1, func(key, _ []byte) bool {
		if key[0] == lower[0] {
			count++
		}
		return true
	}))
	return count
}

func TestAPointCostsWhatHasChanged(t *testing.T) {
	r := newRig(t)
	r.save(20_000)
	r.settle()
	r.save(1) // The last changes were as large as the base, so this brings a new one.
	r.settle()
	count, bytes := r.notes("meta")
	r.work(time.Hour)
	idle, _ := r.notes("meta")
	require.Equal(t, count, idle, "an idle shard writes nothing")
	r.save(1)
	r.settle()
	_, after := r.notes("meta")
	require.Less(t, after-bytes, int64(4<<10))
	require.Greater(t, bytes, int64(1<<20))
	require.Equal(t, 20_002, r.filesAt(r.now))
}

func TestPointsAreKeptForAWeekByBothClocks(t *testing.T) {
	r := newRig(t)
	var days []time.Time
	for range 10 {
		r.save(100)
		r.settle()
		days = append(days, r.now)
		r.work(24 * time.Hour)
		r.shard.apply(&wire.ShardCommand{})
	}
	r.work(pruneEvery)
	for day, when := range days {
		require.Equal(t, map[bool]int{true: -1, false: 100 * (day + 1)}[day < 3], r.filesAt(when), day)
	}
	r.shard.stepped = 365 * 24 * time.Hour
	r.work(r.shard.stepped)
	r.shard.apply(&wire.ShardCommand{})
	r.work(pruneEvery)
	require.Equal(t, 600, r.filesAt(days[5]), "a clock that has jumped drops nothing")

	r.work(points.Kept)
	r.shard.apply(&wire.ShardCommand{})
	r.work(pruneEvery)
	left, _ := r.notes("points")
	require.Equal(t, 1, left)
	require.Equal(t, 1000, r.filesAt(time.Unix(0, math.MaxInt64)), "the last stays")
}

func TestAPointWaitsOnlySoLongForALostBlock(t *testing.T) {
	r := newRig(t)
	r.settle()
	r.lost[r.save(2)[0].Content.BlockHash(0)] = true
	r.work(Gather)
	r.work(Gather)
	require.Zero(t, r.filesAt(r.now))
	r.settle()
	require.Equal(t, 2, r.filesAt(r.now))
	require.EqualValues(t, 1, r.status().State.Points.Lacks)

	clear(r.lost)
	r.settle()
	require.Zero(t, r.status().State.Points.Lacks, "a later point has it")
}

// restore has a new cluster take the vault over, from the last point before a time.
func (r *rig) restore(when time.Time) {
	point, _, err := points.Find(r.t.Context(), r.Vault, when.UnixNano())
	require.NoError(r.t, err)
	owner := vault.Owner{Restore: r.Owner().Restore + 1}
	require.NoError(r.t, point.Claim(r.t.Context(), owner))
	r.shard.keys, r.shard.reign = kv.NewMemory(), r.shard.reign+1
	for e := range folder.Restored(func(yield func(pages.Entry) bool) {
		require.NoError(r.t, point.Scan(r.t.Context(), 1, func(key, value []byte) bool { return yield(pages.Entry{Key: key, Value: value}) }))
	}, &wire.Restore{Number: owner.Restore, FromVault: true}) {
		r.shard.keys.Set(e.Key, e.Value)
	}
	r.Keeper = Keeper{Shard: 1, Config: r.Config}
	r.Owner = func() vault.Owner { return owner }
	_, err = point.Adopt(r.t.Context(), 1, func(command *wire.VaultCommand) error {
		r.command(command)
		return nil
	})
	require.NoError(r.t, err)
}

// The point is from before some objects were deleted, and others written.
func TestARestoredShardKnowsWhatItsVaultHolds(t *testing.T) {
	r := newRig(t)
	r.Page = 1
	r.save(1)
	dead := r.save(20)
	r.settle()
	r.drop(dead)
	r.settle()
	r.work(day)
	r.save(1)
	r.settle()
	then := r.now
	r.command(&wire.VaultCommand{Vault: r.Vault.ID(), AskPoints: &wire.VaultPoints{DropNs: math.MaxInt64}})
	r.work(0)
	oldest := r.status().State.Points.OldestNs
	r.save(5)
	r.settle()

	r.restore(then)
	for range 3 {
		r.settle()
		s := r.status().State
		count, bytes := r.notes("blocks")
		require.Equal(t, []uint64{uint64(count), uint64(bytes)}, []uint64{s.Objects + s.Retired - s.Deleted, s.Bytes + s.RetiredBytes})
		require.Equal(t, oldest, s.Points.OldestNs)
		r.work(auditEvery + time.Second)
	}
}

// A note begins with the id of its secret, so damage there could pass for a wrong key, which is never healed.
func TestNoDamageToANoteStopsAKeeper(t *testing.T) {
	for at := range 1 + wire.SaltSize + 1 {
		r := newRig(t)
		r.save(1)
		r.settle()
		for _, dir := range []string{"points", "meta"} {
			listed, err := r.bucket.List(t.Context(), dir, "", 100)
			require.NoError(t, err)
			for _, o := range listed {
				raw := r.bucket.Bytes(o.Name)
				if raw[at] ^= 1; at == 1+wire.SaltSize { // All but the version is noise.
					_, _ = rand.Read(raw[1:])
				}
				require.NoError(t, r.bucket.Put(t.Context(), o.Name, raw))
			}
		}
		r.command(&wire.VaultCommand{Vault: r.Vault.ID(), Audit: &wire.VaultAudit{ReadAll: true}})
		r.settle()
		require.Equal(t, 1, r.filesAt(r.now), at)
	}
}

func TestAnOldClusterThatRunsOnForThirtyDaysTakesNothingFromTheNew(t *testing.T) {
	old := newRig(t)
	saved := old.save(30)
	old.settle()
	restored := &rig{t: t, now: old.now, bucket: old.bucket, content: old.content, lost: map[wire.Hash]bool{}, files: 1000}
	restored.shard, restored.Config = newShard(t, func() time.Time { return restored.now }), old.Config
	restored.Shards, restored.Blocks = restored, restored
	restored.restore(old.now)
	restored.setLocalFor(time.Second)
	require.Equal(t, len(saved), restored.shed())
	old.drop(saved)
	for range 30 {
		old.save(1)
		old.command(&wire.VaultCommand{Vault: old.Vault.ID(), AskPoints: &wire.VaultPoints{DropNs: math.MaxInt64}})
		old.now = old.now.Add(day)
		for range 20 {
			_, _ = old.Step(t.Context()) // It is refused whenever it has work.
		}
		restored.work(day)
		require.Empty(t, restored.unrecallable(saved))
		require.Equal(t, len(saved), restored.filesAt(restored.now))
	}
	require.ErrorContains(t, old.check(t.Context()), "taken over")
}

// A restore adopts a point's uploads at the pace of a keeper, and the next point has to copy each row that they changed.
func TestABacklogHoldsUpNeitherARestoreNorTheNextPoint(t *testing.T) {
	r := newRig(t)
	r.Page = 50
	r.settle()
	r.save(2000)
	uncopied := uint64(0)
	r.meanwhile = func(command *wire.VaultCommand) {
		if len(command.Shelve) > 0 {
			uncopied = max(uncopied, r.shard.index-r.copied)
		}
	}
	r.settle()
	require.Less(t, uncopied, uint64(10), "of 40 commands")
	require.Zero(t, r.status().Lag())
	point, err := r.store().ShardPoint(t.Context(), 1, r.status().State.Point)
	require.NoError(t, err)
	require.Empty(t, point.Uploads)
}
