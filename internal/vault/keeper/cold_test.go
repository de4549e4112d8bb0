package keeper

import (
	"context"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/blockclient"
	"vouch/internal/vault/points"
	"vouch/internal/wire"
)

const (
	day        = 24 * time.Hour
	recordCost = 61 // Its seal, and its entry in the table.
)

func (r *rig) setLocalFor(localFor time.Duration) {
	r.command(&wire.VaultCommand{Vault: r.Vault.ID(), LocalForNs: new(int64(localFor))})
}

// shed has the servers drop all that they may, and counts that.
func (r *rig) shed() int {
	q := &wire.VaultQuery{Kind: wire.VaultQuery_COLD}
	for hash := range r.content {
		q.Keys = wire.BlockKey{Folder: folderID, Hash: hash}.Append(q.Keys)
	}
	page, err := r.QueryVault(r.t.Context(), q)
	require.NoError(r.t, err)
	for _, key := range page.Shed() {
		r.lost[key.Hash] = true
	}
	return len(page.Shed())
}

func TestBlocksAreColdAfterTheirTimeOrAnHourOnFullServers(t *testing.T) {
	r := newRig(t)
	r.save(3)
	r.settle()
	r.work(30 * day)
	require.Zero(t, r.shed())
	r.setLocalFor(7 * day)
	r.save(2)
	r.settle()
	r.work(6 * day)
	require.Equal(t, 3, r.shed())
	r.work(day)
	require.Equal(t, 5, r.shed())

	r.Crowded = func() bool { return true }
	r.save(1)
	r.settle()
	require.Equal(t, 5, r.shed())
	r.work(CrowdedFor)
	require.Equal(t, 6, r.shed())
}

func TestAnObjectThatHasRottedIsReplacedBeforeItsBlocksLeave(t *testing.T) {
	r := newRig(t)
	r.setLocalFor(time.Hour)
	saved := r.save(10)
	r.settle()
	raw := r.bucket.Bytes(r.names()[0])
	raw[3] ^= 1
	require.NoError(t, r.bucket.Put(t.Context(), r.names()[0], raw))
	r.work(time.Hour)
	require.Zero(t, r.shed())
	r.work(time.Hour)
	require.Equal(t, 10, r.shed())
	require.Empty(t, r.unrecallable(saved))
}

func TestServersTooFullToTakeBlocksBackHoldUpNoPoint(t *testing.T) {
	r := newRig(t)
	r.setLocalFor(time.Second)
	r.save(10)
	r.settle()
	require.Equal(t, 10, r.shed())
	r.full = true
	r.setLocalFor(0)
	r.save(1)
	r.settle()
	require.ErrorIs(t, r.Trouble, blockclient.ErrInReserve)
	require.Zero(t, r.status().Lag())
	require.True(t, r.command(&wire.VaultCommand{Attach: new("")}).Attached())

	r.full = false
	r.settle()
	require.Empty(t, r.lost)
	require.NoError(t, r.Trouble)
	require.False(t, r.command(&wire.VaultCommand{Attach: new("")}).Attached())
}

func TestAShardThatGoesBackFindsItsColdBlocksInLaterObjects(t *testing.T) {
	r := newRig(t)
	r.setLocalFor(time.Second)
	saved := r.save(10)
	r.settle()
	queued := r.save(1)
	earlier := r.shard.keys.Clone()
	r.settle()
	require.Equal(t, 11, r.shed())
	r.drop(saved[1:])
	r.settle()
	r.work(points.Kept + time.Hour)
	require.Len(t, r.names(), 2, "the first has been rewritten, and deleted")

	r.shard.keys, r.shard.reign = earlier, 2
	r.shard.apply(&wire.ShardCommand{})
	for range 3 {
		r.now = r.now.Add(points.Kept)
		r.settle()
	}
	require.Empty(t, r.unrecallable(append(queued, saved[0])))
}

func TestBlocksLeaveAtThePaceOfTheirSaves(t *testing.T) {
	r := newRig(t)
	r.settle()
	for second := range 30 {
		before := len(r.names())
		r.save(wire.MaxObjectRecords)
		r.work(time.Second)
		require.LessOrEqual(t, len(r.names())-before, 2, second)
		require.Less(t, r.status().Lag(), 3*Gather)
	}
}

// The shard and its dealing are real, and the objects only sizes. Files last for up to 200 days.
func TestTwoHundredDaysLeaveLittleDeadInTheVault(t *testing.T) {
	r, random := newRig(t), rand.New(rand.NewPCG(1, 2))
	require.NoError(t, r.begin(t.Context()))
	ask := func(q *wire.VaultQuery) *wire.VaultPage {
		page, err := r.QueryVault(t.Context(), q)
		require.NoError(t, err)
		return page
	}
	tables, dying, retained := map[string][]byte{}, map[int][]*wire.Revision{}, uint64(0)
	shelve := func(blocks *wire.VaultBlocks, pass *wire.VaultPass) {
		command := &wire.VaultCommand{Pass: pass}
		for _, records := range deal(blocks) {
			r.objects++
			id := &wire.ObjectID{Term: r.term, Number: r.objects}
			tables[id.Name()] = records.Keys
			command.Shelve = append(command.Shelve, &wire.VaultUpload{Id: id, Size: uint32(records.Bytes()) + uint32(recordCost*records.Len()), Records: records})
		}
		require.NoError(t, r.tell(t.Context(), command))
	}
	for today := range 200 {
		for range 50 {
			r.files++
			content := &wire.Content{Size: 1 + uint64(min(8192*math.Exp(3.1*random.NormFloat64()), 1<<30))} // A median of 8 KiB, and a mean near 1 MB.
			for range wire.BlockCount(content.Size) {
				hash := wire.Sum([]byte(time.Duration(random.Int64()).String()))
				content.Hashes = append(content.Hashes, hash[:]...)
			}
			death := today + 1 + random.IntN(200)
			dying[death] = append(dying[death], r.shard.commit(&wire.Op{Id: content.Hashes[:wire.IDSize], File: r.files, Place: &wire.Place{Directory: wire.RootDirectory, Name: []byte(time.Duration(r.files).String())}, Content: content})...)
			retained += content.Size
		}
		r.drop(dying[today])
		for _, dead := range dying[today] {
			retained -= dead.Content.Size
		}
		for page := ask(&wire.VaultQuery{Kind: wire.VaultQuery_QUEUE}); page.Pass.Through != 0; page = ask(&wire.VaultQuery{Kind: wire.VaultQuery_QUEUE}) {
			shelve(page.Blocks, page.Pass)
		}
		for _, o := range ask(&wire.VaultQuery{Kind: wire.VaultQuery_TO_EMPTY}).Objects {
			shelve(ask(&wire.VaultQuery{Kind: wire.VaultQuery_KEYS, Keys: tables[o.Id.Name()]}).Blocks, &wire.VaultPass{Emptied: []*wire.ObjectID{o.Id}})
		}
	}
	ratio := float64(r.status().State.Bytes) / float64(retained)
	t.Logf("%.3f bytes for each of %d retained", ratio, retained)
	require.InDelta(t, 1.01, ratio, 0.01)
}

func TestAnObjectThatIsFoundDamagedOnItsWayBackStaysCold(t *testing.T) {
	r := newRig(t)
	r.setLocalFor(time.Second)
	r.save(3)
	r.settle()
	require.Equal(t, 3, r.shed())
	id := wire.ParseObjectID(strings.TrimPrefix(r.names()[0], "blocks/1/"))
	damage := sync.OnceFunc(func() { r.command(&wire.VaultCommand{Vault: r.Vault.ID(), Damage: id}) })
	r.GiveWay = func(context.Context, int) { damage() }
	r.setLocalFor(0)
	r.settle()
	require.Zero(t, r.status().State.ColdObjects)
	require.Empty(t, r.lost)
}

func TestStraysAreSearchedAgainOnceAnObjectIsMissed(t *testing.T) {
	r := newRig(t)
	r.setLocalFor(time.Second)
	saved := r.save(10)
	r.settle()
	first, earlier := r.names()[0], r.shard.keys.Clone()
	r.shed()
	r.drop(saved[1:])
	r.settle()
	r.shard.keys, r.shard.reign = earlier, 2
	r.shard.apply(&wire.ShardCommand{})
	r.command(&wire.VaultCommand{Vault: r.Vault.ID(), Audit: &wire.VaultAudit{}})
	r.settle()
	require.Positive(t, r.status().State.Salvaged)
	require.NoError(t, r.bucket.Delete(t.Context(), first))
	require.NotEmpty(t, r.unrecallable(saved[:1]))
	r.settle()
	require.Empty(t, r.unrecallable(saved[:1]))
}

func TestBlocksThatAreDroppedAgainOnTheirWayBackComeBackAgain(t *testing.T) {
	r := newRig(t)
	r.setLocalFor(time.Second)
	r.save(3)
	r.settle()
	require.Equal(t, 3, r.shed())
	r.setLocalFor(0)
	r.meanwhile = func(command *wire.VaultCommand) {
		if command.Move != nil { // Its blocks are back, and are dropped again.
			r.meanwhile = nil
			r.setLocalFor(time.Second)
			r.shed()
			r.setLocalFor(0)
		}
	}
	r.settle()
	require.Zero(t, r.status().State.ColdObjects)
	require.Empty(t, r.lost)
}
