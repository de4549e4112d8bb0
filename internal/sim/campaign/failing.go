package campaign

import (
	"syscall"
	"time"

	"vouch/internal/sim/faultdisk"
)

// Faults in which the disk answers with errors.

// failCalls makes the disk fail until heal, which counts the fault if it struck.
func (r *round) failCalls(latest int) (heal func()) {
	failure := faultdisk.Failure{Skip: r.random.IntN(latest), Count: r.random.IntN(3), Err: syscall.EIO}
	kinds := []faultdisk.Call{faultdisk.Writes, faultdisk.Syncs, faultdisk.Syncs, faultdisk.Reads, faultdisk.Changes, faultdisk.AnyCalls}
	if failure.Calls = kinds[r.random.IntN(len(kinds))]; r.random.IntN(3) == 0 {
		return r.fail(faultdisk.Failure{Calls: faultdisk.Writes | faultdisk.Creates, Err: syscall.ENOSPC, Skip: failure.Skip})
	}
	if failure.Calls == faultdisk.AnyCalls {
		failure.Skip *= 1 + r.random.IntN(5) // There are many more of those.
	}
	return r.fail(failure)
}

func (r *round) fail(failure faultdisk.Failure) (heal func()) {
	before := r.medium.Injected()
	r.tell("calls fail: %+v", failure)
	r.medium.Fail(failure)
	return func() {
		if r.medium.Heal(); r.medium.Injected() > before {
			r.faults++
		}
	}
}

func (r *round) failingDisk() error {
	r.check.fragile, r.mayQuarantine = true, true
	offline := r.maybeOffline()
	heal := r.failCalls(12)
	if r.random.IntN(4) == 0 {
		r.peerSaves(r.anyFile(), r.sometimes())
	} else {
		_ = r.work(r.anyFile(), allPatterns) // Applications may be told of the failure.
	}
	if !offline {
		r.waitWhilePowered(time.Second, r.client.wait)
	}
	time.Sleep(r.linger)
	heal()
	return r.maybeCut()
}

func (r *round) failingDiskWithBacklog() error {
	r.check.fragile, r.mayQuarantine = true, true
	heal := r.failCalls(60)
	r.pileUp()
	heal()
	return r.maybeCut()
}

// failingDiskInRecovery starts a client that has unsent work to find on a disk that fails.
func (r *round) failingDiskInRecovery() error {
	r.check.fragile = true
	r.client.connect(false)
	r.interruptAfter(r.random.IntN(12), func() error {
		r.medium.Kill()
		return nil
	})
	_ = r.work(r.anyFile(), allPatterns)
	r.medium.Kill()
	if err := r.maybeCut(); err != nil {
		return err
	}
	r.halt()
	r.medium.Boot()
	heal := r.failCalls(20)
	if r.boot() == nil { // It may refuse to start.
		r.client.connect(true)
		r.waitWhilePowered(time.Second, r.client.wait)
	}
	heal()
	return r.maybeCut()
}

func (r *round) failingDiskInRepair() error {
	if err := r.boot(); err != nil { // No recent edit is applied again.
		return err
	}
	r.client.connect(true)
	if err := r.rotStored(r.anyFile(), false); err != nil {
		return err
	}
	r.evidence = nil // A page that cannot be read is overwritten unkept.
	heal := r.failCalls(12)
	r.waitWhilePowered(time.Second, r.client.scrub)
	heal()
	return r.maybeCut()
}
