package blocks

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAServerThatWouldNotHearOfARemovalTellsAdministratorsOnlyItsStatus(t *testing.T) {
	c := startCluster(t, 3, nil)
	c.save(3, 100)
	server := c.meta.Map().Servers[0]
	c.meta.cutOff.Store(true)
	_, err := c.peers.List(t.Context(), server, &wire.ListBlocksRequest{})
	require.ErrorContains(t, err, "cannot reach the control group")
	status, err := c.peers.Status(t.Context(), server, &wire.BlockStatusRequest{})
	require.NoError(t, err)
	require.Contains(t, status.Problem, "cannot reach the control group")
	c.meta.cutOff.Store(false)
	c.requireReadable()
	_, err = c.peers.List(t.Context(), server, &wire.ListBlocksRequest{})
	require.NoError(t, err)
}

func TestAServerThatWouldNotHearOfARemovalServesNoGateway(t *testing.T) {
	c := startCluster(t, 3, nil)
	key := keyOf(c.save(1, 100)[0])
	c.meta.cutOff.Store(true)
	_, err := c.client.GetBlock(t.Context(), key.Folder, key.Hash)
	require.Error(t, err, "a gateway that may have been removed read a block")
	require.ErrorContains(t, c.nodes[0].running.Ready(), "cannot reach the control group")
}
