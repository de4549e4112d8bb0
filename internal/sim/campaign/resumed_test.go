package campaign

import (
	"errors"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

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
		halfPatched(r)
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

func TestFaultsMeetTransfersThatGoOnAndPatches(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		report, err := Run(t.Context(), Options{Seed: 1, Faults: 8, Parallel: 1, Only: transfers})
		require.NoError(t, err)
		require.Empty(t, report.Violations)
	})
}
