package campaign

import (
	"errors"
)

// Faults that end the client, a writer or the machine.

// cutDuring cuts the power after the given number of disk operations, or at the end of work.
func (r *round) cutDuring(operations int, work func()) (early bool, err error) {
	r.check.fragile = true
	r.faults++
	r.tell("power cut after %d disk operations", operations)
	r.medium.CutPowerAfter(operations)
	work()
	early = !r.medium.Running()
	return early, r.medium.CutPower()
}

// cutDuringRecovery starts the client, and cuts the power again.
func (r *round) cutDuringRecovery(operations int) (bool, error) {
	r.halt()
	r.medium.Boot()
	return r.cutDuring(operations, func() {
		if r.boot() == nil {
			r.client.connect(true)
			r.settleDown()
		}
	})
}

func (r *round) randomCut(work func()) error {
	_, err := r.cutDuring(1+r.random.IntN(60), work)
	if err == nil && r.random.IntN(3) == 0 {
		_, err = r.cutDuringRecovery(1 + r.random.IntN(40))
	}
	return err
}

// maybeCut shows whether a sync that followed a failed one was honest, which only a power cut can.
func (r *round) maybeCut() (err error) {
	if r.sometimes() {
		_, err = r.cutDuring(0, func() {})
	}
	return err
}

func (r *round) powerCut() error {
	r.mayQuarantine = true
	offline := r.maybeOffline()
	return r.randomCut(func() {
		if r.work(r.anyFile(), allPatterns) == nil && !offline {
			r.settleDown()
		}
	})
}

func (r *round) powerCutWithBacklog() error {
	r.mayQuarantine = true
	_, err := r.cutDuring(1+r.random.IntN(250), func() {
		if r.pileUp(); r.medium.Running() && r.sometimes() {
			r.client.connect(true)
			r.settleDown()
		}
	})
	return err
}

func (r *round) powerCutInDownload() error {
	return r.randomCut(func() {
		r.peerSaves(r.anyFile(), r.sometimes())
		r.settleDown()
	})
}

func (r *round) powerCutInArrival() error {
	return r.randomCut(func() {
		r.peerSaves(r.freshName(), false)
		r.settleDown()
	})
}

func (r *round) powerCutInRepair() error {
	// After a clean stop no recent edit is applied again, which could mend the rot unseen.
	if err := r.boot(); err != nil {
		return err
	}
	r.client.connect(true)
	if err := r.rotStored(r.anyFile(), false); err != nil {
		return err
	}
	return r.randomCut(func() { r.waitWhilePowered(patience, r.client.scrub) })
}

// editsFromBothSides has the device and a peer take turns on a file, so that saves and downloads stand on each other.
func (r *round) editsFromBothSides() error {
	r.mayQuarantine = true
	name := r.anyFile()
	_, err := r.cutDuring(1+r.random.IntN(200), func() {
		for range 2 + r.random.IntN(4) {
			if r.fsync = r.sometimes(); r.sometimes() {
				r.peerSaves(name, true)
			} else if r.run(editPatterns[r.random.IntN(len(editPatterns))], name) != nil {
				return
			}
			if r.waitWhilePowered(patience, r.client.wait); !r.medium.Running() {
				return
			}
		}
	})
	return err
}

func (r *round) interruptAfter(steps int, interrupt func() error) {
	r.stepsToFault, r.interrupt, r.mayQuarantine = steps, interrupt, true
	r.tell("interrupted after %d calls", steps)
}

func (r *round) clientKilled() error {
	r.check.fragile = true
	r.maybeOffline()
	r.interruptAfter(r.random.IntN(8), func() error {
		r.medium.Kill()
		return nil
	})
	if r.work(r.anyFile(), allPatterns) == nil && r.medium.Running() {
		r.faults++
		r.medium.Kill()
	}
	if r.sometimes() {
		return nil
	}
	// What the dead client left unsynced is still at risk.
	_, err := r.cutDuringRecovery(1 + r.random.IntN(40))
	return err
}

// killDuring is like cutDuring, but what is unsynced stays readable, and at risk.
func (r *round) killDuring(operations int, work func()) (early bool) {
	r.check.fragile = true
	r.faults++
	r.tell("killed after %d disk operations", operations)
	r.medium.KillAfter(operations)
	work()
	early = !r.medium.Running()
	r.medium.KillAfter(0)
	r.medium.Kill()
	return early
}

func (r *round) killDuringRecovery(operations int) (early bool) {
	r.halt()
	return r.killDuring(operations, func() { _ = r.boot() })
}

// clientKilledAtWork strikes between two disk operations, where clientKilled does between an application's calls.
func (r *round) clientKilledAtWork() error {
	r.mayQuarantine = true
	r.killDuring(1+r.random.IntN(100), func() {
		switch r.random.IntN(4) {
		case 0:
			r.pileUp()
		case 1:
			r.peerSaves(r.anyFile(), r.sometimes())
			r.settleDown()
		default:
			if r.work(r.anyFile(), allPatterns) == nil {
				r.settleDown()
			}
		}
	})
	if r.sometimes() {
		r.killDuringRecovery(1 + r.random.IntN(15))
	}
	if r.sometimes() {
		return nil
	}
	_, err := r.cutDuringRecovery(1 + r.random.IntN(40))
	return err
}

func (r *round) writerKilled() error {
	r.maybeOffline()
	r.interruptAfter(1+r.random.IntN(3), func() error { return errKilled })
	r.fsync = r.sometimes()
	name := r.anyFile()
	before := r.files[name]
	if err := r.run(savePatterns[r.random.IntN(len(savePatterns))], name); err != nil && !errors.Is(err, errKilled) {
		return err
	}
	r.check.became(name, before, false) // A name whose new file was never finished may go back to the old one.
	if r.sometimes() {
		r.tell("restart")
		r.halt()
	}
	return nil
}
