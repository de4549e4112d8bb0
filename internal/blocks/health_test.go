package blocks

import (
	"testing"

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
