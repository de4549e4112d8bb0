package campaign

import (
	"fmt"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

const (
	copiedSize   = 10_000
	overlaidSize = 270_000
)

var losses = []faultdisk.Loss{faultdisk.LoseEverything, faultdisk.LoseSome, faultdisk.LoseData, faultdisk.LoseNothing}

// atEveryCrashPoint runs a scenario on a new device for point 1, 2, 3 and so on,
// until the scenario gets to its end before the power is cut.
func atEveryCrashPoint(t *testing.T, name string, size int, losses []faultdisk.Loss, scenario func(r *round, point int) (early bool, err error)) {
	const lanes = 4 // Each takes every fourth point, until one of them comes too late.
	for lane := range lanes {
		t.Run(fmt.Sprint(name, ", lane ", lane), func(t *testing.T) {
			t.Parallel()
			points := 1 + lane - lanes
			for early := true; early && !t.Failed(); {
				points += lanes
				early = false
				for _, loss := range losses {
					synctest.Test(t, func(t *testing.T) {
						e, err := newEpisode(uint64(points), startVouch, []int{size})
						defer e.halt()
						require.NoError(t, err)
						e.linger = tidyTime
						time.Sleep(e.linger)
						e.medium.SetLoss(loss)
						r := e.newRound()
						cut, err := scenario(r, points)
						require.NoError(t, err)
						early = early || cut
						r.finish()
						for _, violation := range e.violations {
							t.Errorf("loss %d: %v", loss, violation)
						}
					})
				}
			}
			require.Greater(t, points, 3)
			t.Logf("up to crash point %d", points)
		})
	}
}

func saving(r *round, p pattern, fsync bool) func() {
	return func() {
		r.fsync, r.mayQuarantine = fsync, true
		if r.run(p, r.anyFile()) == nil {
			r.settleDown()
		}
	}
}

func TestPowerCutAfterEveryDiskOperationOfASave(t *testing.T) {
	t.Parallel()
	for _, p := range savePatterns {
		for size, losses := range map[int][]faultdisk.Loss{copiedSize: losses, overlaidSize: losses[1:3]} {
			for _, fsync := range []bool{false, true} {
				atEveryCrashPoint(t, fmt.Sprintf("%s/%d bytes/fsync %t", p.name, size, fsync), size, losses, func(r *round, point int) (bool, error) {
					return r.cutDuring(point, saving(r, p, fsync))
				})
			}
		}
	}
}

func TestAKillOrPowerCutAfterEveryDiskOperationOfAStream(t *testing.T) {
	t.Parallel()
	atEveryCrashPoint(t, "power cut", copiedSize, losses[1:2], (*round).cutInStream)
	atEveryCrashPoint(t, "kill", copiedSize, losses[1:2], func(r *round, point int) (bool, error) {
		return r.killInStream(point), nil
	})
	atEveryCrashPoint(t, "kill in the recovery from a kill", copiedSize, losses[1:2], func(r *round, point int) (bool, error) {
		r.killInStream(1)
		return r.killDuringRecovery(point), nil
	})
	atEveryCrashPoint(t, "power cut in the recovery from a kill", copiedSize, losses[1:2], func(r *round, point int) (bool, error) {
		r.killInStream(1)
		r.answered = nil
		return r.cutDuringRecovery(point)
	})
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.ENOSPC} {
		atEveryCrashPoint(t, errno.Error(), copiedSize, losses[1:2], func(r *round, point int) (bool, error) {
			return r.failInStream(func() func() {
				return r.fail(faultdisk.Failure{Calls: faultdisk.Changes, Err: errno, Skip: point - 1})
			}), nil
		})
	}
}

func TestAKillOrPowerCutAfterEveryDiskOperationOfARun(t *testing.T) {
	t.Parallel()
	atEveryCrashPoint(t, "power cut", copiedSize, losses[1:2], (*round).cutInRun)
	atEveryCrashPoint(t, "kill", copiedSize, losses[1:2], func(r *round, point int) (bool, error) {
		return r.killInRun(point), nil
	})
	atEveryCrashPoint(t, "kill in the recovery from a kill", copiedSize, losses[1:2], func(r *round, point int) (bool, error) {
		r.killInRun(20)
		return r.killDuringRecovery(point), nil
	})
	atEveryCrashPoint(t, "power cut in the recovery from a kill", copiedSize, losses[1:2], func(r *round, point int) (bool, error) {
		r.killInRun(20)
		r.promised = nil
		return r.cutDuringRecovery(point)
	})
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.ENOSPC} {
		atEveryCrashPoint(t, errno.Error(), copiedSize, losses[1:2], func(r *round, point int) (bool, error) {
			return r.failInRun(func() func() {
				return r.fail(faultdisk.Failure{Calls: faultdisk.Changes, Err: errno, Skip: point - 1})
			}), nil
		})
	}
}

func TestPowerCutAfterEveryDiskOperationOfSavesPiledOffline(t *testing.T) {
	t.Parallel()
	for _, p := range editPatterns[:2] { // In place, and append.
		atEveryCrashPoint(t, p.name, overlaidSize, losses[2:3], func(r *round, point int) (bool, error) {
			r.client.connect(false)
			return r.cutDuring(point, func() {
				r.fsync, r.mayQuarantine = true, true
				for i := 0; i < 2 && r.run(p, r.anyFile()) == nil; i++ {
					time.Sleep(tidyTime)
				}
			})
		})
	}
}

func TestPowerCutAfterEveryDiskOperationOfARemoteRevision(t *testing.T) {
	t.Parallel()
	scenario := func(small bool) func(*round, int) (bool, error) {
		return func(r *round, point int) (bool, error) {
			return r.cutDuring(point, func() {
				r.peerSaves(r.anyFile(), small)
				r.settleDown()
			})
		}
	}
	atEveryCrashPoint(t, "whole", copiedSize, losses, scenario(false))
	atEveryCrashPoint(t, "new", copiedSize, losses, func(r *round, point int) (bool, error) {
		return r.cutDuring(point, func() {
			r.peerSaves(r.freshName(), false)
			time.Sleep(tidyTime) // Its rounds come by themselves.
		})
	})
	atEveryCrashPoint(t, "patched in place", wire.BlockSize+copiedSize, losses[1:2], scenario(true))
}

func TestPowerCutAfterEveryDiskOperationOfARepair(t *testing.T) {
	t.Parallel()
	for _, size := range []int{copiedSize, overlaidSize} {
		atEveryCrashPoint(t, fmt.Sprint(size, " bytes"), size, losses, func(r *round, point int) (bool, error) {
			if err := r.rotStored(r.anyFile(), false); err != nil {
				return false, err
			}
			return r.cutDuring(point, func() { r.waitWhilePowered(patience, r.client.scrub) })
		})
	}
}

func TestPowerCutAfterEveryDiskOperationOfRecovery(t *testing.T) {
	t.Parallel()
	// The first cut finds a draft half written, a save marked, and a save being applied.
	for _, p := range savePatterns[1:5] {
		for _, first := range []int{5, 14, 24} {
			atEveryCrashPoint(t, fmt.Sprintf("%s/cut after %d", p.name, first), overlaidSize, losses[1:2], func(r *round, point int) (bool, error) {
				if _, err := r.cutDuring(first, saving(r, p, true)); err != nil {
					return false, err
				}
				return r.cutDuringRecovery(point)
			})
		}
	}
	atEveryCrashPoint(t, "index rebuild", copiedSize, losses, func(r *round, point int) (bool, error) {
		r.maxFetches = 0
		if err := r.medium.Destroy("index"); err != nil {
			return false, err
		}
		return r.cutDuringRecovery(point)
	})
}
