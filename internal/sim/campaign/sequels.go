package campaign

import (
	"errors"
	"io/fs"
	"time"

	"vouch/internal/sim/faultdisk"
)

// The rare bugs lie where a second fault meets the recovery from a first. Left
// to chance that takes thousands of rounds, so these faults always do it.

// followedBy injects any single fault, and then another before the device has recovered.
func followedBy(second func(*round) error) func(*round) error {
	return func(r *round) error {
		r.check.fragile = true
		first := singleFaults[r.random.IntN(len(singleFaults))]
		// An unsent save with a bad sector is waited for, far longer than a round lasts.
		for r.check.soleCopyHarmed && first.name == "bad sector" {
			first = singleFaults[r.random.IntN(len(singleFaults))]
		}
		r.tell("first: %s", first.name)
		if err := first.inject(r); err != nil {
			return err
		}
		r.interrupt, r.answered, r.promised, r.maxFetches, r.mayQuarantine = nil, nil, nil, -1, true
		if r.redoHidesIt {
			r.evidence = nil
		}
		if first.name == "file changed beneath" { // A power cut could undo that.
			if err := r.medium.Settle(); err != nil {
				return err
			}
		}
		return second(r)
	}
}

func (r *round) thenLostIndex() error {
	r.check.soleCopyHarmed = true
	if err := r.backUpIndex(); err != nil {
		return err
	}
	return followedBy(func(r *round) error {
		r.evidence = nil // Rot may now pass for an earlier revision, or be found in another form.
		if r.sometimes() && r.resume() {
			r.waitWhilePowered(time.Duration(r.random.IntN(100))*time.Millisecond, r.client.wait)
		}
		if err := r.harmAnyIndex(); err != nil {
			return err
		}
		return []func() error{r.recoverOnFailingDisk, r.recoverUntilCut, r.maybeCut}[r.random.IntN(3)]()
	})(r)
}

// harmAnyIndex allows for the index's having gone with an earlier fault.
func (r *round) harmAnyIndex() error {
	if err := r.harmIndex(); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, faultdisk.ErrNothingToDamage) {
		return err
	}
	return nil
}

// resume connects the client, and first starts one if need be. It may refuse to start.
func (r *round) resume() bool {
	if (r.client == nil || !r.medium.Running()) && r.boot() != nil {
		return false
	}
	r.client.connect(true)
	return true
}

func (r *round) recoverDespite(trouble func() (heal func())) error {
	r.evidence = nil // A page that cannot be read is overwritten unkept.
	if !r.medium.Running() {
		r.halt()
	}
	heal := trouble()
	if r.resume() {
		r.waitWhilePowered(time.Second, r.client.wait)
		if r.sometimes() {
			r.waitWhilePowered(time.Second, r.client.scrub)
		}
		time.Sleep(r.linger)
	}
	heal()
	return r.maybeCut()
}

func (r *round) recoverOnFailingDisk() error {
	return r.recoverDespite(func() func() { return r.failCalls(40) })
}

func (r *round) recoverOnFlakyDisk() error {
	return r.recoverDespite(func() func() {
		calls := []faultdisk.Call{faultdisk.Reads, faultdisk.Lookups, faultdisk.Syncs, faultdisk.Changes, faultdisk.AnyCalls}
		return r.fail(faultdisk.Failure{Calls: calls[r.random.IntN(len(calls))], OneIn: 2 << r.random.IntN(4)})
	})
}

func (r *round) recoverUntilCut() error {
	_, err := r.cutDuring(1+r.random.IntN(120), func() {
		if r.resume() {
			r.settleDown()
		}
	})
	return err
}
