package campaign

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

// halfDownloaded leaves a peer's save with one block here, and the device offline.
func halfDownloaded(r *round) {
	r.servers.lastFetches.Store(1 + 1)
	r.peerSaves(r.anyFile(), false)
	time.Sleep(time.Second / 2)
	r.client.connect(false)
	r.servers.lastFetches.Store(0)
}

func TestAFaultAfterEveryDiskOperationOfADownloadThatGoesOn(t *testing.T) {
	t.Parallel()
	const size = 2*wire.BlockSize + copiedSize
	goOn := func(r *round) func() {
		return func() {
			r.client.connect(true)
			r.settleDown()
		}
	}
	atEveryCrashPoint(t, "power cut after an outage", size, losses[1:2], func(r *round, point int) (bool, error) {
		halfDownloaded(r)
		return r.cutDuring(point, goOn(r))
	})
	atEveryCrashPoint(t, "power cut after a kill", size, losses[1:2], func(r *round, point int) (bool, error) {
		halfDownloaded(r)
		r.killDuring(0, func() {})
		return r.cutDuringRecovery(point)
	})
	atEveryCrashPoint(t, "failing disk after an outage", size, losses[1:2], func(r *round, point int) (bool, error) {
		halfDownloaded(r)
		before := r.medium.Injected()
		defer r.fail(faultdisk.Failure{Calls: faultdisk.Changes, Err: syscall.EIO, Skip: point - 1})()
		goOn(r)()
		return r.medium.Injected() > before, nil
	})
}

// peerScatters has a peer change some pages of each block, too many to come with the update.
func peerScatters(r *round) {
	name := r.anyFile()
	data := slices.Clone(r.files[name])
	for at := 0; at < len(data); at += wire.BlockSize {
		copy(data[at+pageSize/2:], r.bytes(wire.MaxSmallBytes/8))
	}
	r.peerSavesAs(name, data, "scattered edits")
}

func TestAFaultAfterEveryDiskOperationOfAPatchedDownload(t *testing.T) {
	t.Parallel()
	const size = wire.BlockSize + 2*wire.MaxSmallBytes
	arrive := func(r *round) func() {
		return func() {
			peerScatters(r)
			r.settleDown()
		}
	}
	atEveryCrashPoint(t, "power cut", size, losses[1:2], func(r *round, point int) (bool, error) {
		early, err := r.cutDuring(point, arrive(r))
		if !early && r.servers.patched.Load() != 2 {
			err = errors.New("its blocks did not come as patches")
		}
		return early, err
	})
	atEveryCrashPoint(t, "power cut after an outage", size, losses[1:2], func(r *round, point int) (bool, error) {
		r.servers.lastFetches.Store(1 + 1)
		peerScatters(r)
		time.Sleep(time.Second / 2)
		r.client.connect(false)
		r.servers.lastFetches.Store(0)
		return r.cutDuring(point, func() {
			r.client.connect(true)
			r.settleDown()
		})
	})
	atEveryCrashPoint(t, "failing disk", size, losses[1:2], func(r *round, point int) (bool, error) {
		before := r.medium.Injected()
		defer r.fail(faultdisk.Failure{Calls: faultdisk.Changes, Err: syscall.EIO, Skip: point - 1})()
		arrive(r)()
		return r.medium.Injected() > before, nil
	})
}
