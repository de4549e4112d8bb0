package faults

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"vouch/internal/testbed"
)

var from = flag.String("from", "", "the absolute path of a released vouch program, to upgrade from")

func TestARollingUpgradeFailsNoSave(t *testing.T) {
	if *from == "" {
		t.Skip("-from names no released program")
	}
	for _, gatewaysFirst := range []bool{false, true} {
		t.Run(map[bool]string{false: "metadata first", true: "gateways first"}[gatewaysFirst], func(t *testing.T) {
			t.Parallel()
			bed, upgrade := testbed.StartFrom(t, *from, 2)
			upgrade()
			if gatewaysFirst { // And one device before any server. The other goes last.
				bed.Shutdown("dev1")
				bed.Restart("dev1")
				slices.Reverse(bed.Servers)
			}
			l := loadOn(t, bed)
			for _, server := range l.Servers {
				l.Shutdown(server.Name)
				l.revive(server.Name)
				l.survives("%s upgraded", server.Name)
				l.RunAdmin("gc").OK()
			}
			l.stop()
			l.Sync()
			for _, device := range l.Devices { // The new `vouch log` needs a new client.
				l.Shutdown(device.Name)
				l.Restart(device.Name)
			}
			l.finish()
		})
	}
}

// upgradeStopped stops every server before it starts any, as a release from before the last one needs.
func upgradeStopped(bed *testbed.Bed, upgrade func()) {
	for _, server := range bed.Servers {
		bed.Shutdown(server.Name)
	}
	upgrade()
	for _, server := range bed.Servers {
		bed.Restart(server.Name)
	}
	for _, server := range bed.Servers {
		bed.AwaitReady(server.Name)
	}
}

func TestAReleasedClientThatIsTooOldKeepsItsSavesUntilItIsUpgraded(t *testing.T) {
	if *from == "" {
		t.Skip("-from names no released program")
	}
	bed, upgrade := testbed.StartFrom(t, *from, 2)
	old := bed.Device(1)
	old.Write("sent", "before")
	bed.Sync()
	upgradeStopped(bed, upgrade)
	old.Write("kept", "after")
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		require.Contains(c, old.Run("status").Stdout, "too old for the cluster")
	}, testbed.Patience, 100*time.Millisecond)
	require.Equal(t, 1, old.Status().Pending)
	for _, device := range bed.Devices {
		bed.Shutdown(device.Name)
		bed.Restart(device.Name)
	}
	require.Len(t, bed.RequireSame(), 2)
	require.Equal(t, "after", bed.Device(2).Read("kept"))
}
