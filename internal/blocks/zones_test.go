package blocks

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func (c *cluster) setZones(zones string) {
	c.meta.edit(func(m *wire.ClusterMap) {
		for i, server := range m.Servers {
			server.Zone = zones[i : i+1]
		}
	})
}

// sums fails unless the servers that answer together give a figure from least to most.
func (c *cluster) sums(figure func(*wire.BlockStatusReply) uint64, least, most uint64) func() error {
	return func() error {
		var sum uint64
		for _, server := range c.peers.Layout().Servers {
			status, _ := c.peers.Status(c.t.Context(), server, &wire.BlockStatusRequest{})
			sum += figure(status)
		}
		if sum < least || sum > most {
			return fmt.Errorf("the servers count %d", sum)
		}
		return nil
	}
}

func TestCopiesInOneZoneAreRefusedToldAndSpread(t *testing.T) {
	t.Parallel()
	var full atomic.Bool
	full.Store(true)
	c := startCluster(t, 5, func(cfg *Config) {
		if cfg.Name > "block3" {
			cfg.FS = filling{cfg.FS, &full}
		}
	})
	blocks := c.save(9, 1000)
	c.eventually("three copies", c.copiesOf(blocks, 3))
	c.setZones("aaabc")
	require.ErrorContains(t, c.client.Put(t.Context(), testFolder, 1, blocks[0]), "a save needs two zones")
	health := c.fsck(true)
	require.EqualValues(t, 9, health.OneZone)
	require.False(t, health.OK())
	c.eventually("the servers say so", c.sums((*wire.BlockStatusReply).GetOneZoneBlocks, 9, 12))

	full.Store(false)
	c.eventually("spread unasked", c.settled)
	require.True(t, c.fsck(false).OK())
	require.NoError(t, c.sums((*wire.BlockStatusReply).GetOneZoneBlocks, 0, 0)())
}

func TestRepairAfterAnOutageStopsAtTheReserves(t *testing.T) {
	t.Parallel()
	const size, kept = 50_000, 64<<20 + 128<<20 // For rewriting, and the reserve.
	var disks []*cramped
	c := startCluster(t, 4, func(cfg *Config) {
		d := &cramped{FS: cfg.FS}
		cfg.FS, cfg.ReplaceAfter, disks = d, time.Second, append(disks, d)
	})
	blocks := c.save(20, size)
	c.eventually("three copies", c.settled)
	for _, d := range disks {
		d.size.Store(d.used() + kept + 2<<20)
	}
	c.nodes[3].stop()
	c.eventually("they say what does not fit", c.sums((*wire.BlockStatusReply).GetCopiesWithoutRoom, 1, 25))
	require.Positive(t, c.fsck(true).UnderReplicated, "nor does fsck take the reserves")

	for _, d := range disks {
		d.size.Store(0)
	}
	c.eventually("it goes on once there is room", c.copiesOf(blocks, 3))
	c.eventually("and says so", c.sums((*wire.BlockStatusReply).GetMissingCopies, 0, 0))
}

func TestAFetchKeepsToTheLimit(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 2, func(cfg *Config) { cfg.RepairRate = 1 })
	blocks := c.save(5, 100_000)
	c.add()
	var keys []wire.BlockKey
	for _, block := range blocks {
		keys = append(keys, keyOf(block))
	}
	c.eventually("it says that it is at its limit", func() error {
		reply, err := c.peers.Fetch(t.Context(), c.nodes[2].Server, &wire.ProbeRequest{Keys: wire.JoinKeys(keys), WaitNs: 1})
		if reply.GetUnreached() < uint32(len(blocks)-1) {
			return cmp.Or(err, errors.New("it has begun more than one"))
		}
		return nil
	})
}

func TestStandInsLeaveTheirReservesOnceAServerIsBack(t *testing.T) {
	t.Parallel()
	const kept = 64<<20 + 128<<20 // For rewriting, and the reserve.
	var disks []*cramped
	c := startCluster(t, 4, func(cfg *Config) {
		d := &cramped{FS: cfg.FS}
		cfg.FS, cfg.CollectEvery, disks = d, time.Hour, append(disks, d)
	})
	c.nodes[3].stop()
	blocks := c.save(60, 500_000)
	c.eventually("three copies", c.copiesOf(blocks, 3))
	for _, d := range disks[:3] {
		d.size.Store(d.used() + kept - 1<<20)
	}
	inReserve := func(status *wire.BlockStatusReply) uint64 { return map[bool]uint64{true: 1}[status.GetInReserve()] }
	require.NoError(t, c.sums(inReserve, 3, 3)())
	c.start(c.nodes[3])
	c.eventually("the room comes back", c.sums(inReserve, 0, 0))
}
