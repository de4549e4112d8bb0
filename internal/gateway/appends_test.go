package gateway_test

import (
	"bytes"
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/collect"
	"vouch/internal/gateway"
	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

// logFile is a file of one block, with every text that it has had.
type logFile struct {
	*device
	last  *wire.Op
	texts [][]byte
}

func (d *device) beginLog(data []byte) *logFile {
	c := d.cluster
	c.eventually(func() bool { // The servers have just met, and may not know each other's formats.
		return c.admin.ChangeUsage(c.ctx, &wire.UsageCommand{Folder: c.folder, Count: true}) == nil
	})
	time.Sleep(time.Second) // Nor have the gateways met.
	return &logFile{d, d.save(data), [][]byte{data}}
}

func (l *logFile) text() []byte { return l.texts[len(l.texts)-1] }

func (l *logFile) write(data []byte) *wire.Op {
	op := l.create(data)
	op.Verb, op.File, op.Parent, op.Place = wire.Op_WRITE, l.last.File, l.last.Id, l.last.Place
	l.last, l.texts = op, append(l.texts, data)
	return op
}

// add commits one revision for each line.
func (l *logFile) add(lines ...[]byte) {
	request := new(wire.CommitRequest)
	for _, line := range lines {
		old := l.text()
		op := l.write(slices.Concat(old, line))
		patch := blockcodec.EncodePatch(op.Content.BlockHash(0), l.text(), wire.Sum(old), []*wire.Range{{Offset: uint32(len(old)), Length: uint32(len(line))}})
		request.Ops, request.Blocks = append(request.Ops, op), append(request.Blocks, patch)
	}
	require.NoError(l.cluster.t, l.insist(request))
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
		stored, err := blocks.Get(c.ctx, c.folder, wire.Sum(text))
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

// lose removes every copy of a block.
func (c *cluster) lose(hash wire.Hash) { c.loseOn(c.servers[3:6], hash) }

func (c *cluster) loseOn(servers []*wire.Server, hash wire.Hash) {
	time.Sleep(time.Second) // For the third to arrive.
	mark, err := c.admin.Mark(c.ctx, wire.ShardOf(c.folder))
	require.NoError(c.t, err)
	for _, server := range servers {
		_, err := c.blockServers().Delete(c.ctx, server, &wire.DeleteBlocksRequest{Keys: wire.BlockKey{Folder: c.folder, Hash: hash}.Append(nil), Floor: 1 << 20, History: mark})
		require.NoError(c.t, err)
	}
}

func TestSmallAppendsTakeLittleRoomOnTheServers(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		const size = 64 << 10
		c := startCluster(t, gateway.Limits{})
		log, reader := c.join("writer", wire.Permission_WRITE, 0).beginLog(random(size)), c.join("reader", wire.Permission_READ, 1)
		require.NoError(t, c.admin.ChangeUsage(c.ctx, &wire.UsageCommand{Folder: c.folder, Quota: new(uint64(2 * size))}))
		for range 10 {
			log.add(random(300))
			log.add(random(7), random(200))
		}
		require.Less(t, c.gateways[0].count("stored_bytes_total"), 2*size)
		c.requireOnlyWhatIsKept(log.texts...)
		for _, text := range log.texts {
			reader.requireBlock(text)
		}

		c.dropHistory()
		c.requireOnlyWhatIsKept(log.text())
		require.Equal(t, len(log.text()), c.storedBytes())

		require.NoError(t, c.admin.Purge(c.ctx, &wire.PurgeCommand{Folder: c.folder, Purge: &wire.Purge{File: log.last.File}}))
		c.requireOnlyWhatIsKept()
		require.Zero(t, c.storedBytes())
	})
}

func TestAJoinedBlockIsRestoredCopiedAndMadeAgain(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		log, other := c.join("writer", wire.Permission_WRITE, 0).beginLog(random(64<<10)), c.join("other", wire.Permission_WRITE, 1)
		lines := [][]byte{random(5000), random(2000), random(10)}
		log.add(lines...)

		restore := other.create(log.texts[2])
		reply, err := other.SendCommit(c.ctx, &wire.CommitRequest{Folder: c.folder, Ops: []*wire.Op{restore}, Inherited: restore.Content.Hashes})
		require.NoError(t, applied(reply.GetOutcomes(), err))
		require.Empty(t, reply.Missing)

		fork := other.beginLog(log.texts[1]) // This has it stored whole.
		fork.add(random(10))
		twin := other.beginLog(log.texts[0])
		for _, line := range lines {
			twin.add(line)
		}
		c.requireOnlyWhatIsKept(slices.Concat(log.texts, fork.texts)...)
		c.dropHistory()
		c.requireOnlyWhatIsKept(log.text(), log.texts[2], fork.text())
	})
}

func TestALostSegmentComesBackFromAMember(t *testing.T) {
	for name, mend := range map[string]func(*logFile){
		"asked by a block server": func(log *logFile) {
			c, lost := log.cluster, wire.Sum(log.texts[0])
			require.NoError(c.t, try(c, c.raw(c.Dialer(identity.Block, "block3")), wire.GatewayWant, &wire.Wanted{Folder: c.folder, Hashes: lost[:]}))
		},
		"saved again": func(log *logFile) {
			op := log.write(log.text())
			require.NoError(log.cluster.t, log.insist(&wire.CommitRequest{Ops: []*wire.Op{op}, Inherited: op.Content.Hashes}))
		},
		"appended to": func(log *logFile) { log.add(random(10)) },
	} {
		t.Run(name, func(t *testing.T) {
			rpctest.Simulate(t, func(t *testing.T) {
				c := startCluster(t, gateway.Limits{})
				log := c.join("writer", wire.Permission_WRITE, 0).beginLog(random(64 << 10))
				log.add(random(10))
				log.hears(2)
				log.locked(func() { delete(log.blocks, wire.Sum(log.texts[0])) })
				c.lose(wire.Sum(log.texts[0]))
				mend(log)
				c.dropHistory()
				c.requireOnlyWhatIsKept(log.text())
			})
		})
	}
}

func TestAppendsAreStoredWholeWhileAGatewayCannotJoinThem(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c, listener := startCluster(t, gateway.Limits{}), rpctest.Listen(t)
		run(t, oldGateway{}, listener, c.Dialer(identity.Gateway, "old").Credentials)
		c.change(&wire.Change{PutServers: []*wire.Server{{Name: "old", Role: "gateway", Address: listener.Addr().String()}}})
		log := c.join("writer", wire.Permission_WRITE, 0).beginLog(random(64 << 10))
		log.add(random(10))
		require.True(t, c.stores(c.blockServers(), wire.Sum(log.text())))
	})
}

type oldGateway struct{}

func (oldGateway) Run(context.Context) error { return nil }
func (oldGateway) Ready() error              { return nil }
func (oldGateway) Register(mux *rpc.Mux) {
	wire.GatewayStanding.Handle(mux, func(context.Context, *rpc.Conn, *wire.Empty) (*wire.Standing, error) { return new(wire.Standing), nil })
}
