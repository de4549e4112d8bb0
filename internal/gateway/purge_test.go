package gateway_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/gateway"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestADeviceThatReturnsJustAfterAPurgeIsSentNothingOfTheFile(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		author := c.join("author", wire.Permission_WRITE, 0)
		op := author.save(random(100))
		require.NoError(t, c.admin.Purge(c.ctx, &wire.PurgeCommand{Folder: c.folder, Device: "admin", Purge: &wire.Purge{File: op.File}}))
		author.hears(2)
		late := c.join("late", wire.Permission_READ, 0)
		require.Nil(t, late.hears(2)[0].Content)
		late.locked(func() { require.Empty(t, late.inline) })
	})
}

// Devices up to the sixth release crash at the deletion of a file that they do not know, if its author has just overwritten another.
func TestWhatAPurgeLeavesReachesDevicesInTheNameOfNobodyWhoSaves(t *testing.T) {
	rpctest.Simulate(t, func(t *testing.T) {
		c := startCluster(t, gateway.Limits{})
		author := c.join("author", wire.Permission_WRITE, 0)
		author.save(random(100))
		op := author.save(random(100))
		author.hears(2)
		require.NoError(t, c.admin.Purge(c.ctx, &wire.PurgeCommand{Folder: c.folder, Device: "admin", Purge: &wire.Purge{File: op.File}}))
		require.Equal(t, "a purge (administrator)", author.hears(3)[2].Device)
		var authors []string
		for _, r := range c.join("late", wire.Permission_READ, 0).hears(3) {
			authors = append(authors, r.Device)
		}
		require.Equal(t, []string{"author", "a purge (administrator)", "a purge (administrator)"}, authors)
	})
}
