package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/blocks/layers"
	"vouch/internal/blocktree"
	administration "vouch/internal/cluster"
	"vouch/internal/collect"
	"vouch/internal/gateway"
	"vouch/internal/identity"
	"vouch/internal/rewind"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/splice"
	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

const editedSize = 64 << 10

// edited is a file of one block, with every text that it has had.
type edited struct {
	*device
	last  *wire.Op
	texts [][]byte
}

func (d *device) beginFile(data []byte) *edited {
	c := d.cluster
	c.eventually(func() bool { // The servers have just met, and may not know each other's formats.
		reply, _ := c.admin.Layered(c.ctx, &wire.LayeredRequest{Folder: c.folder})
		return reply.GetTakes()
	})
	return &edited{d, d.save(data), [][]byte{data}}
}

func (e *edited) text() []byte { return e.texts[len(e.texts)-1] }

func (e *edited) write(data []byte) *wire.Op {
	op := e.create(data)
	op.Verb, op.File, op.Parent, op.Place = wire.Op_WRITE, e.last.File, e.last.Id, e.last.Place
	e.last, e.texts = op, append(e.texts, data)
	return op
}

func (e *edited) patch(data []byte) (*wire.Op, *wire.Block) {
	ranges, _ := blockcodec.Diff(e.text(), data)
	patch := blockcodec.EncodePatch(wire.Sum(data), data, wire.Sum(e.text()), ranges)
	return e.write(data), patch
}

// become commits one revision for each text, with its patch inline.
func (e *edited) become(texts ...[]byte) {
	request := new(wire.CommitRequest)
	for _, text := range texts {
		op, patch := e.patch(text)
		request.Ops, request.Blocks = append(request.Ops, op), append(request.Blocks, patch)
	}
	require.NoError(e.cluster.t, e.insist(request))
}

// upload sends a patch ahead, and returns the commit that is to follow.
func (e *edited) upload(text []byte) *wire.CommitRequest {
	op, patch := e.patch(text)
	c := e.cluster
	require.NoError(c.t, e.PutSplice(c.ctx, &wire.PutSpliceRequest{Folder: c.folder, Splice: splice.FromPatch(wire.Sum(text), patch.Patch, text)}))
	return &wire.CommitRequest{Folder: c.folder, Ops: []*wire.Op{op}, Uploaded: []uint32{0}}
}

// requireTaken sends a commit once, with no blocks.
func (d *device) requireTaken(request *wire.CommitRequest) {
	request.Folder = d.cluster.folder
	reply, err := d.SendCommit(d.cluster.ctx, request)
	require.Empty(d.cluster.t, reply.GetMissing())
	require.NoError(d.cluster.t, applied(reply.GetOutcomes(), err))
}

func inheriting(op *wire.Op) *wire.CommitRequest {
	return &wire.CommitRequest{Ops: []*wire.Op{op}, Inherited: op.Content.Hashes}
}

func appended(text []byte, length int) []byte { return slices.Concat(text, random(length)) }

func overwritten(text []byte, at, length int) []byte {
	return slices.Concat(text[:at], random(length), text[at+length:])
}

func (c *cluster) storedBytes() int {
	usage, err := c.admin.Usage(c.ctx, &wire.UsageRequest{Folders: []uint64{c.folder}})
	require.NoError(c.t, err)
	return int(usage.StoredBytes)
}

// requireOnlyWhatIsKept collects, and then reads some texts from the block servers alone.
func (c *cluster) requireOnlyWhatIsKept(texts ...[]byte) {
	blocks := c.blockServers()
	c.collect(blocks, 0)
	health, err := collect.Collector{Meta: c.admin, Blocks: blocks}.Fsck(c.ctx, false)
	require.NoError(c.t, err)
	require.True(c.t, health.OK(), "%+v", health)
	for i, text := range texts {
		stored, err := layers.New(blocks, c.admin).Get(c.ctx, c.folder, wire.Sum(text))
		require.NoError(c.t, err, i)
		require.True(c.t, bytes.Equal(text, stored), i)
	}
	keys, _, err := c.admin.Retained(c.ctx, wire.ShardOf(c.folder), wire.BlockKey{})
	require.NoError(c.t, err)
	total := 0
	for _, key := range keys {
		stored, err := blocks.Get(c.ctx, c.folder, key.Hash)
		require.NoError(c.t, err)
		total += len(stored)
	}
	require.Equal(c.t, total, c.storedBytes())
}

func (c *cluster) dropHistory() {
	require.NoError(c.t, c.admin.ChangeUsage(c.ctx, &wire.UsageCommand{Folder: c.folder, DropThrough: c.head()}))
}

func (c *cluster) loseOn(servers []*wire.Server, hash wire.Hash) {
	time.Sleep(time.Second) // For the third copy to arrive.
	mark, err := c.admin.Mark(c.ctx, wire.ShardOf(c.folder))
	require.NoError(c.t, err)
	for _, server := range servers {
		_, err := c.blockServers().Delete(c.ctx, server, &wire.DeleteBlocksRequest{Keys: wire.BlockKey{Folder: c.folder, Hash: hash}.Append(nil), Floor: 1 << 20, History: mark})
		require.NoError(c.t, err)
	}
}

func (c *cluster) administrator() *administration.Admin {
	return &administration.Admin{Dir: c.t.TempDir(), Warn: func(string) {}, Dialer: c.Dialer(identity.Admin, "admin"), Meta: c.admin, Blocks: layers.New(c.blockServers(), c.admin)}
}

func TestSmallAppendsTakeLittleRoomOnTheServers(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		file, reader := c.join("writer", wire.Permission_WRITE, 0).beginFile(random(editedSize)), c.join("reader", wire.Permission_READ, 1)
		require.NoError(t, c.admin.ChangeUsage(c.ctx, &wire.UsageCommand{Folder: c.folder, Quota: new(uint64(2 * editedSize))}))
		for i := range 8 {
			file.become(appended(file.text(), 300))
			next := appended(file.text(), 7)
			file.become(next, overwritten(next, 5000*i, 200))
			file.requireTaken(file.upload(overwritten(file.text(), 7000*i, 500)))
		}
		require.Less(t, c.gateways[0].count("stored_bytes_total"), editedSize*3/2)
		c.requireOnlyWhatIsKept(file.texts...)
		for _, text := range file.texts {
			reader.requireBlock(text)
		}

		c.dropHistory()
		c.requireOnlyWhatIsKept(file.text())
		require.NoError(t, c.admin.Purge(c.ctx, &wire.PurgeCommand{Folder: c.folder, Purge: &wire.Purge{File: file.last.File}}))
		c.requireOnlyWhatIsKept()
		require.Zero(t, c.storedBytes())
	})
}

func TestALayeredBlockIsNamedAgainAtNoCost(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		file, other := c.join("writer", wire.Permission_WRITE, 0).beginFile(random(editedSize)), c.join("other", wire.Permission_WRITE, 1)
		for range 3 {
			file.become(appended(file.text(), 1000))
		}
		stored, hash := c.storedBytes(), wire.Sum(file.text())

		missing, err := other.Missing(c.ctx, &wire.MissingRequest{Folder: c.folder, Hashes: hash[:], Lengths: []uint32{uint32(len(file.text()))}})
		require.NoError(t, err)
		require.Empty(t, missing.Hashes)
		other.requireTaken(inheriting(other.create(file.texts[1])))
		other.requireTaken(&wire.CommitRequest{Ops: []*wire.Op{other.create(file.texts[2])}})
		twin := other.beginFile(file.texts[3]) // It is sent whole.
		twin.become(file.texts[2], file.texts[0], file.texts[1])
		c.requireOnlyWhatIsKept(file.texts...)
		require.Less(t, c.storedBytes(), stored+1000)

		for _, reread := range []bool{false, true} {
			heads, err := other.AskHeads(c.ctx, &wire.HeadsRequest{Folders: []uint64{c.folder}, Blocks: hash[:], Reread: reread})
			require.NoError(t, err)
			require.Empty(t, heads.Lacking)
		}
		c.dropHistory()
		c.requireOnlyWhatIsKept(file.texts[1:]...)
	})
}

func TestALayerOutlastsCollectionsBeforeItsCommit(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startGateways(t, 1, gateway.Limits{})
		file := c.join("writer", wire.Permission_WRITE, 0).beginFile(random(editedSize))
		request := file.upload(appended(file.text(), 10))
		c.ahead.Store(int64(2 * time.Hour))
		require.NoError(t, file.Keep(c.ctx, &wire.KeepRequest{Folder: c.folder, Hashes: request.Ops[0].Content.Hashes}))
		c.collect(c.blockServers(), time.Hour)
		file.requireTaken(request)

		request = file.upload(appended(file.text(), 1000))
		c.collect(c.blockServers(), 0)
		require.NoError(t, file.insist(request))
		c.requireOnlyWhatIsKept(file.texts...)
	})
}

func TestAnUploadReachesACommitThatGoesThroughAnotherGateway(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		file, elsewhere := c.join("writer", wire.Permission_WRITE, 0).beginFile(random(editedSize)), c.join("other", wire.Permission_WRITE, 1)
		request := file.upload(appended(file.text(), 10))
		for range 4 {
			_, err := file.Missing(c.ctx, &wire.MissingRequest{Folder: c.folder, Hashes: request.Ops[0].Content.Hashes, Lengths: []uint32{uint32(request.Ops[0].Content.Size)}})
			require.NoError(t, err)
		}
		elsewhere.requireTaken(request)
	})
}

func TestABlockWhoseBaseIsLostComesBackFromAMember(t *testing.T) {
	for name, mend := range map[string]func(*edited){
		"asked by a block server": func(file *edited) {
			c, lost := file.cluster, wire.Sum(file.texts[0])
			time.Sleep(30 * time.Second) // The gateway forgets.
			require.NoError(c.t, try(c, c.raw(c.Dialer(identity.Block, "block3")), wire.GatewayWant, &wire.Wanted{Folder: c.folder, Hashes: lost[:]}))
		},
		"saved again":  func(file *edited) { require.NoError(file.cluster.t, file.insist(inheriting(file.write(file.text())))) },
		"copied whole": func(file *edited) { file.save(file.text()) },
		"appended to":  func(file *edited) { file.become(appended(file.text(), 10)) },
	} {
		t.Run(name, func(t *testing.T) {
			rpctest.Simulate(t, func(t *testing.T) {
				c := startGateways(t, 1, gateway.Limits{})
				file := c.join("writer", wire.Permission_WRITE, 0).beginFile(random(editedSize))
				file.become(overwritten(file.text(), 100, 10))
				file.hears(2)
				file.locked(func() { delete(file.blocks, wire.Sum(file.texts[0])) })
				c.loseOn(c.servers[3:6], wire.Sum(file.texts[0]))
				mend(file)
				c.dropHistory()
				c.requireOnlyWhatIsKept(file.text())
			})
		})
	}
}

func TestASilentServerHoldsUpNoUseOfALayeredBlock(t *testing.T) {
	for silent := 3; silent < 6; silent++ {
		t.Run(fmt.Sprint(silent), func(t *testing.T) {
			rpctest.Simulate(t, func(t *testing.T) {
				c := startCluster(t, gateway.Limits{})
				file, other := c.join("writer", wire.Permission_WRITE, 0).beginFile(random(editedSize)), c.join("other", wire.Permission_WRITE, 1)
				for range 3 {
					file.become(appended(file.text(), 1000))
				}
				c.gateways[1].upstream.stall(func(address string) bool { return address == c.servers[silent].Address })
				defer c.gateways[1].upstream.stalled.Store(nil)
				began, hash := time.Now(), wire.Sum(file.texts[3])
				other.requireBlock(file.texts[1])
				other.requireTaken(inheriting(other.create(file.texts[2])))
				_, err := other.GetPart(c.ctx, &wire.PartRequest{Folder: c.folder, Hash: hash[:], Size: uint32(len(file.texts[3])), Offset: blocktree.LeafBytes, Length: blocktree.LeafBytes})
				require.NoError(t, err)
				require.Less(t, time.Since(began), 3*time.Second)
			})
		})
	}
}

func TestThePartsOfALayeredBlockCostOneReadOfIt(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startGateways(t, 1, gateway.Limits{})
		file := c.join("writer", wire.Permission_WRITE, 0).beginFile(random(editedSize))
		file.become(appended(file.text(), 1000))
		blocks, hash := layers.New(c.blockServers(), c.admin), wire.Sum(file.text())
		for leaf := range uint32(3) {
			_, err := blocks.GetPart(c.ctx, &wire.PartRequest{Folder: c.folder, Hash: hash[:], Size: uint32(len(file.text())), Offset: leaf * blocktree.LeafBytes, Length: blocktree.LeafBytes})
			require.NoError(t, err)
			if leaf == 0 {
				c.loseOn(c.servers[3:6], wire.Sum(file.texts[0]))
			}
		}
	})
}

func TestAnAdministratorsRewindSecuresABlocksSources(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startGateways(t, 1, gateway.Limits{})
		file, list := c.join("writer", wire.Permission_WRITE, 0).beginFile(random(editedSize)), new(rewind.List)
		file.become(appended(file.text(), 10))
		c.loseOn(c.servers[3:5], wire.Sum(file.texts[0]))
		require.NoError(t, list.Add(rewind.Plan{{Ops: []*wire.Op{file.create(file.text())}}}, true))
		report, err := c.administrator().Rewind(c.ctx, &wire.Folder{Id: c.folder, Name: c.name}, new(wire.RewindRequest), list, "")
		require.NoError(t, err)
		require.Equal(t, 1, report.Made)
		require.True(t, c.stores(c.blockServers(), wire.Sum(file.texts[0])))
		require.False(t, c.stores(c.blockServers(), wire.Sum(file.text())))
	})
}

func TestAPurgeLeavesNoOverwrittenBytesBeneathACopy(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startGateways(t, 1, gateway.Limits{})
		file, admin := c.join("writer", wire.Permission_WRITE, 0).beginFile(random(editedSize)), c.administrator()
		file.become(overwritten(file.text(), 100, 1000))
		cleaned := file.beginFile(file.text())
		cleaned.become(appended(cleaned.text(), 1000))

		purge, err := admin.PlanPurge(c.ctx, &wire.Folder{Id: c.folder, Name: c.name}, string(file.last.Place.Name))
		require.NoError(t, err)
		require.NoError(t, admin.Purge(c.ctx, purge))
		require.Equal(t, []string{c.name + "/" + string(cleaned.last.Place.Name)}, purge.SharedWith)
		cleaned.become(appended(cleaned.text(), 1000))
		c.requireOnlyWhatIsKept(cleaned.texts...)
		require.False(t, c.stores(c.blockServers(), wire.Sum(file.texts[0])))
	})
}

func TestDroppedHistoryLeavesNoOverwrittenBytes(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startGateways(t, 1, gateway.Limits{})
		file := c.join("writer", wire.Permission_WRITE, 0).beginFile(random(editedSize))
		file.become(overwritten(file.text(), 100, 1000))
		c.dropHistory()
		c.requireOnlyWhatIsKept(file.text())
		var fault error
		if c.stores(c.blockServers(), wire.Sum(file.texts[0])) {
			fault = errors.New("they remain beneath the current block")
		}
		known.Fails(t, "remain beneath", fault)
	})
}

func TestAnInsertionTakesLittleRoomOnTheServers(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startGateways(t, 1, gateway.Limits{})
		file := c.join("writer", wire.Permission_WRITE, 0).beginFile(random(editedSize))
		old, title := wire.Sum(file.text()), random(10)
		text := slices.Concat(title, file.text())
		hash := wire.Sum(text)
		require.NoError(t, file.PutSplice(c.ctx, &wire.PutSpliceRequest{Folder: c.folder, Splice: &wire.Splice{
			Hash: hash[:], Data: title, Sources: []*wire.SpliceSource{{Hash: old[:]}}, Stretches: []*wire.Stretch{{Length: 10}, {Source: 1, Length: editedSize}},
		}}))
		file.requireTaken(&wire.CommitRequest{Ops: []*wire.Op{file.write(text)}, Uploaded: []uint32{0}})
		var fault error
		if c.storedBytes() > 2*editedSize {
			fault = errors.New("its block is stored whole")
		}
		known.Fails(t, "stored whole", fault)
	})
}

func TestPurgingACopyStoresNothingOfItsOriginalAgain(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startGateways(t, 1, gateway.Limits{})
		file, admin := c.join("writer", wire.Permission_WRITE, 0).beginFile(random(editedSize)), c.administrator()
		for range 15 {
			file.become(appended(file.text(), 1000))
		}
		before, copied := c.storedBytes(), file.beginFile(file.text())
		copied.become(appended(copied.text(), 1000))

		purge, err := admin.PlanPurge(c.ctx, &wire.Folder{Id: c.folder, Name: c.name}, string(copied.last.Place.Name))
		require.NoError(t, err)
		require.NoError(t, admin.Purge(c.ctx, purge))
		c.requireOnlyWhatIsKept(file.texts...)
		require.Equal(t, before, c.storedBytes())
	})
}

func TestBlocksAreStoredWholeWhileAGatewayCannotReadLayers(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c, listener := startCluster(t, gateway.Limits{}), rpctest.Listen(t)
		run(t, oldGateway{}, listener, c.Dialer(identity.Gateway, "old").Credentials)
		c.change(&wire.Change{PutServers: []*wire.Server{{Name: "old", Role: "gateway", Address: listener.Addr().String()}}})
		file := c.join("writer", wire.Permission_WRITE, 0).beginFile(random(editedSize))
		file.become(appended(file.text(), 10))
		require.True(t, c.stores(c.blockServers(), wire.Sum(file.text())))
	})
}

type oldGateway struct{}

func (oldGateway) Run(context.Context) error { return nil }
func (oldGateway) Ready() error              { return nil }
func (oldGateway) Register(*rpc.Mux)         {}
