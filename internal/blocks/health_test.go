package blocks

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/blocks/pack"
	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

func TestServersWhoseDisksTakeNoWritesSaySo(t *testing.T) {
	c := startCluster(t, 3, nil)
	put := func(n *node, text string) error {
		current, err := n.running.join()
		require.NoError(t, err)
		defer current.users.Done()
		_, err = current.store.Put([]pack.Block{{Key: wire.BlockKey{Folder: testFolder, Hash: wire.Sum([]byte(text))}, Data: []byte(text)}})
		return err
	}
	for _, n := range c.nodes[:2] {
		n.disk.Fail(faultdisk.Failure{Calls: faultdisk.Writes, Under: "packs"})
		require.Error(t, put(n, "refused"))
		require.ErrorContains(t, n.running.Ready(), "its disk fails writes")
		status, err := c.peers.Status(t.Context(), n.Server, &wire.BlockStatusRequest{})
		require.NoError(t, err)
		require.Contains(t, status.Problem, "its disk fails writes")
	}
	require.ErrorContains(t, c.client.CheckEnough(), "a save needs 2")
	c.nodes[0].disk.Heal()
	require.NoError(t, put(c.nodes[0], "taken"))
	require.NoError(t, c.nodes[0].running.Ready())
	c.eventually("two can write", c.client.CheckEnough)
}

func TestAServerWhoseDiskTakesNoWritesIsStoodInFor(t *testing.T) {
	c := startCluster(t, 4, func(cfg *Config) { cfg.ReplaceAfter = time.Second })
	blocks, sick := c.save(40, 1000), c.nodes[0]
	c.eventually("all are at home", c.settled)
	put := func(text string) error {
		current, err := sick.running.join()
		require.NoError(t, err)
		defer current.users.Done()
		_, err = current.store.Put([]pack.Block{{Key: wire.BlockKey{Folder: testFolder, Hash: wire.Sum([]byte(text))}, Data: []byte(text)}})
		return err
	}
	sick.disk.Fail(faultdisk.Failure{Calls: faultdisk.Writes, Under: "packs"})
	c.eventually("the others hold every block", func() error {
		require.Error(t, put("refused"))
		for i, holders := range c.holders(blocks) {
			if others := slices.DeleteFunc(holders, func(name string) bool { return name == sick.Name }); len(others) < 3 {
				return fmt.Errorf("block %d is on %v", i, others)
			}
		}
		return nil
	})
	sick.disk.Heal()
	require.NoError(t, put("taken"))
	c.eventually("the stand-ins drop their copies", c.copiesOf(blocks, 3))
	c.requireReadable()
}

func TestOnlyBlocksThatARevisionNamesCountAsLost(t *testing.T) {
	c := startCluster(t, 3, nil)
	blocks := append(c.upload(6, 1000), c.save(1, 1000)...)
	c.eventually("all are copied", c.copiesOf(blocks, 3))
	for _, block := range blocks {
		for _, n := range c.nodes {
			c.rot(n, block)
		}
		_, err := c.client.Get(t.Context(), testFolder, keyOf(block).Hash)
		require.Error(t, err)
	}
	n := c.nodes[0]
	n.stop()
	c.start(n)
	var lost uint64
	c.eventually("the loss is counted", func() error {
		status, err := c.peers.Status(t.Context(), n.Server, &wire.BlockStatusRequest{})
		if lost = status.GetLostBlocks(); lost == 0 {
			return errors.Join(errors.New("not yet"), err)
		}
		return nil
	})
	require.EqualValues(t, 1, lost)
}
