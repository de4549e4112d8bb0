package testbed

import "github.com/stretchr/testify/require"

// WaitOrBrake is Wait for a device that the brake may stop. It requires exit 1, with the files named, just when that has happened.
func (d Device) WaitOrBrake() {
	d.t.Helper()
	waited := d.Run("wait", "--timeout", Patience.String())
	var status struct{ Braked int }
	if d.Run("status", "--json").JSON(&status); status.Braked == 0 {
		waited.OK()
	} else {
		waited.Fails(1, ": braked")
		require.NotContains(d.t, waited.Stderr, "not in sync after")
	}
}

// SyncOrBrake is Sync for devices that the brake may stop.
func (b *Bed) SyncOrBrake() {
	b.t.Helper()
	for range 2 {
		for i := range b.Devices {
			b.Device(i + 1).WaitOrBrake()
		}
	}
}
