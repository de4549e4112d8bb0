package campaign

import (
	"bytes"
	"fmt"
	"path"
	"time"

	"vouch/internal/device/files/intake"
)

// Faults in a program's run of small new files, which the client answers from a log.

// warmUp is more files than a program makes before any is answered early.
const warmUp = 10

// unpack makes such a run. Trouble comes once its answers are early.
func (r *round) unpack(trouble func()) {
	r.mayQuarantine, r.fsync, r.promised = true, false, map[string][]byte{}
	r.check.nextPattern()
	r.runner = r.processes.routine()
	defer func() { r.runner = 0 }()
	directory := path.Dir(r.freshName())
	for i := range warmUp + 2 + r.random.IntN(12) {
		if i == warmUp {
			trouble()
		}
		r.names++
		if i >= warmUp && r.random.IntN(8) == 0 {
			if directory = path.Join(directory, fmt.Sprint("run", r.names)); r.client.mkdir(directory) != nil {
				return
			}
		}
		name, data := path.Join(directory, fmt.Sprintf("file%d.bin", r.names)), r.bytes(16+r.random.IntN([]int{100, 3 * pageSize}[r.random.IntN(2)]))
		if r.fsync = i >= warmUp && r.random.IntN(16) == 0; r.writeWhole(name, data) != nil {
			return // The application may be told of a failure.
		}
		if r.medium.Running() {
			r.promised[name] = data
		}
		if r.random.IntN(4) == 0 {
			time.Sleep(time.Duration(r.random.IntN(3000)) * time.Microsecond)
		}
	}
	r.waitWhilePowered(time.Second, r.client.wait) // A disk may go on failing.
}

// writer returns the process that makes the next save.
func (r *round) writer() process {
	if r.runner != 0 {
		return r.runner
	}
	return r.processes.brief()
}

// keptPromise is told of every file that the device kept or sent.
func (r *round) keptPromise(data []byte) {
	for name, promised := range r.promised {
		if bytes.Equal(data, promised) {
			delete(r.promised, name)
		}
	}
}

func (r *round) killInRun(operations int) (early bool) {
	r.tell("the kill comes %d disk operations into the early answers", operations)
	return r.killDuring(0, func() { r.unpack(func() { r.medium.KillAfter(operations) }) })
}

func (r *round) cutInRun(operations int) (early bool, err error) {
	r.tell("the cut comes %d disk operations into the early answers", operations)
	early, err = r.cutDuring(0, func() { r.unpack(func() { r.medium.CutPowerAfter(operations) }) })
	r.promised = nil
	return early, err
}

// failInRun reports whether the failure struck.
func (r *round) failInRun(fail func() (heal func())) bool {
	r.check.fragile = true
	heal, faults := func() {}, r.faults
	r.unpack(func() { heal = fail() })
	heal()
	return r.faults > faults
}

func (r *round) runCutShort() (err error) {
	operations := 1 + r.random.IntN([]int{20, 150}[r.random.IntN(2)])
	switch r.random.IntN(8) {
	case 0, 1:
		r.killInRun(operations)
	case 2:
		r.killInRun(operations)
		r.killDuringRecovery(1 + r.random.IntN(100))
	case 3:
		r.killInRun(operations)
		r.promised = nil
		err = []func() error{r.recoverOnFailingDisk, r.recoverUntilCut}[r.random.IntN(2)]()
	case 4:
		_, err = r.cutInRun(operations)
	case 5:
		r.killInRun(operations)
		r.check.soleCopyHarmed, r.promised = true, nil
		_, _ = r.damage(intake.LogName, false)
	default:
		if r.failInRun(func() func() { return r.failCalls(40) }); r.sometimes() {
			r.promised = nil
			_, err = r.cutDuring(0, func() {})
		}
	}
	return err
}
