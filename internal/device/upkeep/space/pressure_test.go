package space

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"vouch/internal/disk"
)

// crowded is a device whose disk is full of saves that it is sending.
type crowded struct {
	Core
	isSent, isEvicted atomic.Bool
}

func (*crowded) Connected() bool   { return true }
func (*crowded) Locked(do func())  { do() }
func (c *crowded) IsSending() bool { return !c.isSent.Load() }

type crowdedDisk struct {
	disk.FS
	of *crowded
}

func (d crowdedDisk) Space() (disk.Space, error) {
	if d.of.isEvicted.Load() {
		return disk.Space{Total: 1 << 30, Free: 1 << 29}, nil
	}
	return disk.Space{Total: 1 << 30}, nil
}

func TestAWriteGetsTheRoomOfAnUploadThatEndsAsOthersAreEvicted(t *testing.T) {
	for endsAt := range 3 {
		synctest.Test(t, func(t *testing.T) {
			device := new(crowded)
			s := &Keeper{core: device, disk: crowdedDisk{of: device}, pressure: pressure{demands: make(chan demand)}}
			defer close(s.demands)
			go func() {
				try := 0
				for d := range s.demands {
					device.isEvicted.Store(device.isSent.Load())
					device.isSent.Store(try >= endsAt)
					try++
					close(d.done)
				}
			}()
			s.BeforeWrite(t.Context(), 1<<20)
			require.True(t, device.isEvicted.Load(), endsAt)
		})
	}
}
