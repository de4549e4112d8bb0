package files_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/disk"
)

const smallDiskBytes, smallDiskFiles, clipBytes = 4 * megabyte, 320, 300_000

// smallDisk counts the bodies against its size. It refuses nothing, and notes if it would have.
type smallDisk struct {
	disk.FS
	overflowed *atomic.Bool
}

func (d smallDisk) Space() (disk.Space, error) {
	bodies, err := d.List("store")
	free, freeFiles := int64(smallDiskBytes), smallDiskFiles-len(bodies)
	for _, body := range bodies[:min(len(bodies), 60)] { // More are too small to matter.
		if info, err := d.Lstat("store/" + body.Name); err == nil {
			free -= info.Size()
		}
	}
	if free < 0 || freeFiles < 0 {
		d.overflowed.Store(true)
	}
	return disk.Space{Total: smallDiskBytes, Free: uint64(max(free, 0)), Files: smallDiskFiles, FreeFiles: uint64(max(freeFiles, 0))}, err
}

func (s *servers) joinOnSmallDisk() (_ *member, requireFits func()) {
	m, overflowed := s.join("laptop"), new(atomic.Bool)
	m.wrap = func(fsys disk.FS) disk.FS { return smallDisk{fsys, overflowed} }
	m.startAgain()
	return m, func() {
		_, err := m.fs.Space()
		require.NoError(s.t, err)
		require.False(s.t, overflowed.Load(), "the disk was full")
	}
}

func (m *member) writeClips(prefix string, first, count int) {
	for i := first; i < first+count; i++ {
		m.write(fmt.Sprint(prefix, i), noise(byte(i), clipBytes))
	}
}

func (m *member) stallUploads() {
	m.disconnect()
	m.connectWithoutUploads()
	m.write("film", noise(99, megabyte+1))
}

func TestFilesThatNobodyOpenedGiveWayToSavesAndPins(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		office := s.join("office")
		laptop, requireFits := s.joinOnSmallDisk()
		office.writeClips("clip", 0, 1)
		settle(office, laptop)
		laptop.read("clip0")
		time.Sleep(time.Hour)
		office.writeClips("clip", 1, 14)
		office.write("today", noise(99, 2*clipBytes))
		settle(office, laptop)
		require.False(t, laptop.isWhole("today"))

		require.NoError(t, laptop.Pin(t.Context(), "shared/today", nil))
		laptop.writeClips("render", 20, 5)
		requireFits()
		settle(laptop, office)
		for _, name := range []string{"today", "clip0", "render20"} {
			require.True(t, laptop.isWhole(name), name)
		}
	})
}

func TestNothingGivesWayOffline(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		office := s.join("office")
		laptop, _ := s.joinOnSmallDisk()
		office.writeClips("clip", 0, 12)
		settle(office, laptop)
		laptop.disconnect()
		began := time.Now()
		laptop.writeClips("render", 20, 3)
		require.Less(t, time.Since(began), time.Second)
		time.Sleep(time.Minute)
		require.EqualValues(t, 15*clipBytes, laptop.Status().StoredBytes)
	})
}

func TestAnImportThatOutrunsItsLinkWaits(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		laptop, requireFits := s.joinOnSmallDisk()
		laptop.stallUploads()
		var importing sync.WaitGroup
		importing.Go(func() { laptop.writeClips("clip", 0, 20) })
		time.Sleep(time.Minute)
		require.Contains(t, fmt.Sprint(laptop.Status().Problems), "writes are waiting")
		laptop.disconnect()
		time.Sleep(10 * time.Second)
		laptop.resumeUploads()
		importing.Wait()
		laptop.wait()
		requireFits()
		for i, r := range s.revisions()[1:] {
			require.True(t, noise(byte(i), clipBytes) == s.text(r.Content)) //nolint:testifylint // A difference would fill the log.
		}
		require.Len(t, s.revisions(), 21)
	})
}

func TestWhatALargeFileLeavesAsItGivesWayStaysFreeForSaves(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		office := s.join("office")
		laptop, requireFits := s.joinOnSmallDisk()
		office.writeClips("clip", 0, 2)
		time.Sleep(time.Hour)
		office.write("film", noise(99, 2*megabyte))
		settle(office, laptop)
		laptop.fetched.Store(0)
		for i := 0; laptop.isWhole("film"); i++ {
			laptop.writeClips("render", i, 1)
			time.Sleep(2 * time.Second)
		}
		require.False(t, laptop.isWhole("clip0"))
		require.Zero(t, laptop.fetched.Load())
		requireFits()
	})
}

func TestAWriteWaitsOnlyOnceForUploadsThatAreStuck(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		laptop, _ := s.joinOnSmallDisk()
		laptop.stallUploads()
		began := time.Now()
		laptop.writeClips("clip", 0, 20)
		require.InDelta(t, 2, time.Since(began).Minutes(), 0.5)
	})
}

func TestInodesHaveAReserve(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		office := s.join("office")
		laptop, requireFits := s.joinOnSmallDisk()
		for i := range smallDiskFiles + 20 {
			office.write(fmt.Sprint("tile", i), fmt.Sprint(i))
		}
		settle(office, laptop)
		require.Less(t, len(laptop.bodies()), smallDiskFiles)
		for i := range 50 {
			laptop.write(fmt.Sprint("mine", i), "work")
		}
		requireFits()
	})
}

// sharedDisk is one that another program fills, and empties again.
type sharedDisk struct {
	smallDisk
	taken *atomic.Uint64
}

func (d sharedDisk) Space() (disk.Space, error) {
	space, err := d.smallDisk.Space()
	space.Free -= min(space.Free, d.taken.Load())
	return space, err
}

func TestFilesThatGaveWayAreBackAfterAWaitOnceTheDiskIsEmptied(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		office, laptop, taken := s.join("office"), s.join("laptop"), new(atomic.Uint64)
		laptop.wrap = func(fsys disk.FS) disk.FS { return sharedDisk{smallDisk{fsys, new(atomic.Bool)}, taken} }
		laptop.startAgain()
		office.writeClips("clip", 0, 1)
		settle(office, laptop)
		time.Sleep(time.Hour)
		taken.Store(smallDiskBytes - clipBytes)
		laptop.writeClips("render", 1, 1)
		require.False(t, laptop.isWhole("clip0"))
		taken.Store(0)
		laptop.wait()
		require.True(t, laptop.isWhole("clip0"))
	})
}
