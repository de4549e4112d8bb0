package moving

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/tree"
	"vouch/internal/sim/faultdisk"
)

func TestARingKeepsTheLatestReadsThroughRestarts(t *testing.T) {
	home, now := faultdisk.Memory(), int64(0)
	for _, count := range []int{ringFrames - 1, 3, 5} {
		ring := OpenRing(home, faultdisk.Memory(), now)
		for range count {
			now++
			ring.add(7, read{file: uint64(now), atNs: now})
		}
		ring.Close(now)
	}
	ring := OpenRing(home, faultdisk.Memory(), now)
	reads := ring.take(7)
	require.Len(t, reads, ringFrames)
	require.Equal(t, []uint64{8, uint64(now)}, []uint64{reads[0].file, reads[ringFrames-1].file})
	require.Empty(t, ring.take(7))
	late := OpenRing(home, faultdisk.Memory(), now+memory)
	require.Empty(t, late.take(7))
}

type oneFolder struct {
	Core
	state Folder
}

func (c *oneFolder) State(*tree.Folder) *Folder { return &c.state }

func TestARestartRevivesNoReadThatACopyHasTaken(t *testing.T) {
	home, f, now := faultdisk.Memory(), &tree.Folder{Folder: &entry.Folder{Id: 7}}, int64(0)
	start := func() Moves {
		ring := OpenRing(home, faultdisk.Memory(), now)
		return Moves{Core: new(oneFolder), Ring: &ring, Tick: func() int64 { now++; return now }}
	}
	copied, other, first := version{Sum: 1, Size: 10}, version{Sum: 3, Size: 20}, start()
	first.Ring.add(f.Id, read{version: copied, file: 1, atNs: first.Tick()})
	first.Ring.add(f.Id, read{version: other, file: 2, atNs: first.Tick()})
	require.Len(t, start().takeReads(f, copied, 0, 0), 1)
	last := start()
	require.Empty(t, last.takeReads(f, copied, 0, 0))
	require.Len(t, last.takeReads(f, other, 0, 0), 1)
}

func FuzzARingTakesNoDamagedFrame(f *testing.F) {
	f.Add(make([]byte, frameBytes+1))
	f.Fuzz(func(t *testing.T, data []byte) {
		home := faultdisk.Memory()
		file, _ := home.OpenFile(ringName, os.O_RDWR|os.O_CREATE, 0o600)
		_, _ = file.WriteAt(data, 0)
		require.Empty(t, OpenRing(home, faultdisk.Memory(), 0).earlier)
	})
}
