package gateway_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocktree"
	administration "vouch/internal/cluster"
	"vouch/internal/gateway"
	"vouch/internal/identity"
	"vouch/internal/rewind"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestASilentServerHoldsUpNoUseOfAJoinedBlock(t *testing.T) {
	for name, use := range map[string]func(*logFile){
		"inherited": func(log *logFile) {
			op := log.create(log.text())
			require.NoError(log.cluster.t, log.insist(&wire.CommitRequest{Ops: []*wire.Op{op}, Inherited: op.Content.Hashes}))
		},
		"read in part": func(log *logFile) {
			c, hash := log.cluster, wire.Sum(log.text())
			if _, err := log.GetPart(c.ctx, &wire.PartRequest{Folder: c.folder, Hash: hash[:], Size: uint32(len(log.text())), Length: blocktree.LeafBytes}); err != nil {
				log.requireBlock(log.text())
			}
		},
		"sent back": func(log *logFile) {
			fork := log.beginLog(log.texts[0])
			fork.add(log.text()[len(fork.text()):]) // The same bytes, cut otherwise.
		},
	} {
		for silent := 3; silent < 6; silent++ {
			t.Run(fmt.Sprint(name, silent), func(t *testing.T) {
				rpctest.Simulate(t, func(t *testing.T) {
					c := startGateways(t, 1, gateway.Limits{})
					log := c.join("writer", wire.Permission_WRITE, 0).beginLog(random(64 << 10))
					log.add(random(5000), random(10))
					c.gateways[0].upstream.stall(func(address string) bool { return address == c.servers[silent].Address })
					defer c.gateways[0].upstream.stalled.Store(nil)
					began := time.Now()
					use(log)
					require.Less(t, time.Since(began), 3*time.Second)
				})
			})
		}
	}
}

// Copies of the whole block would be collected.
func TestAnAdministratorsRewindSecuresAJoinedBlocksSegments(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startGateways(t, 1, gateway.Limits{})
		log, blocks := c.join("writer", wire.Permission_WRITE, 0).beginLog(random(64<<10)), c.blockServers()
		log.add(random(10))
		c.loseOn(c.servers[3:5], wire.Sum(log.texts[0]))
		admin := &administration.Admin{Dir: t.TempDir(), Warn: func(string) {}, Dialer: c.Dialer(identity.Admin, "admin"), Meta: c.admin, Blocks: blocks}
		plan := rewind.Plan{{Ops: []*wire.Op{log.create(log.text())}}}
		report, err := admin.Rewind(c.ctx, &wire.Folder{Id: c.folder, Name: c.name}, new(wire.RewindRequest), plan, nil, "")
		require.NoError(t, err)
		require.Equal(t, 1, report.Made)
		require.True(t, c.stores(blocks, wire.Sum(log.texts[0])))
		require.False(t, c.stores(blocks, wire.Sum(log.text())))
	})
}

func TestALostSegmentComesBackFromAnyFileThatStillHasIt(t *testing.T) {
	for name, story := range map[string]func(*logFile){
		"a copy that went on, and is gone": func(log *logFile) {
			fork := log.beginLog(log.texts[0])
			for range 6 {
				fork.add(random(10))
			}
		},
		"an append that was undone": func(log *logFile) {
			log.add(random(10))
			op := log.write(log.texts[1])
			require.NoError(log.cluster.t, log.insist(&wire.CommitRequest{Ops: []*wire.Op{op}, Inherited: op.Content.Hashes}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			rpctest.Simulate(t, func(t *testing.T) {
				c := startGateways(t, 1, gateway.Limits{})
				log := c.join("writer", wire.Permission_WRITE, 0).beginLog(random(64 << 10))
				log.add(random(10))
				story(log)
				log.hears(int(c.head()))
				time.Sleep(time.Minute) // The gateway forgets.
				log.locked(func() { log.blocks = map[wire.Hash][]byte{wire.Sum(log.text()): log.text()} })
				lost := wire.Sum(log.texts[0])
				c.lose(lost)
				require.NoError(t, try(c, c.raw(c.Dialer(identity.Block, "block3")), wire.GatewayWant, &wire.Wanted{Folder: c.folder, Hashes: lost[:]}))
				require.True(t, c.stores(c.blockServers(), lost))
			})
		})
	}
}
