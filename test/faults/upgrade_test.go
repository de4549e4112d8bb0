package faults

import (
	"flag"
	"slices"
	"testing"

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
