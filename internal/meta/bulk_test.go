package meta_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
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

func TestABulkChangeThatMeetsAnOutageIsWholeOrAbsent(t *testing.T) {
	inCluster(t, 1, func(t *testing.T, c *cluster) {
		change := &wire.Change{}
		for i := range 2*wire.MaxChangeItems + 1 {
			change.AddDevices = append(change.AddDevices, &wire.Device{Name: fmt.Sprint("dev", i), TokenKey: make([]byte, 32)})
		}
		added := func() int {
			overview, err := c.admin.Overview(c.ctx)
			require.NoError(t, err)
			return int(overview.Totals.Devices)
		}
		ctx, cancel := context.WithTimeout(c.ctx, time.Minute)
		defer cancel()
		ended := make(chan error)
		go func() {
			_, err := c.admin.Change(ctx, change)
			ended <- err
		}()
		for added() == 0 {
			require.NoError(t, ctx.Err())
		}
		c.stopAll()
		err := <-ended
		c.restartAll()
		c.awaitReady()
		var fault error
		if count := added(); count != len(change.AddDevices) {
			require.Error(t, err)
			fault = fmt.Errorf("it is half done, with %d: %w", count, err)
		}
		known.Races(t, "half done", fault)
	})
}
