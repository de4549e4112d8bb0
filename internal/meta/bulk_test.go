package meta_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestABulkChangeWithOneBadItemChangesNothing(t *testing.T) {
	inCluster(t, 1, func(t *testing.T, c *cluster) {
		change := &wire.Change{Id: []byte("bulk"), CreateFolders: []string{"all"}}
		for i := range wire.MaxChangeItems/2 + 1 {
			name := fmt.Sprint("dev", i)
			change.AddDevices = append(change.AddDevices, &wire.Device{Name: name, TokenKey: make([]byte, 32)})
			change.Memberships = append(change.Memberships, &wire.Membership{Folder: "all", Device: name, Permission: wire.Permission_READ})
		}
		mistyped := change.CloneVT()
		mistyped.Memberships[len(mistyped.Memberships)-1].Folder = "lal"
		_, err := c.admin.Change(c.ctx, mistyped)
		require.ErrorContains(t, err, `no folder "lal"`)
		overview, err := c.admin.Overview(c.ctx)
		require.NoError(t, err)
		require.Zero(t, overview.Totals.Devices+overview.Totals.Folders)
		for range 2 {
			require.Len(t, c.change(change).Folders, 1)
		}
	})
}
