package campaign

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"os"
	"slices"
	"time"

	"vouch/internal/sim/faultdisk"
	"vouch/internal/wire"
)

// Faults in a large file that is written in order, which the client answers from a spool in shared memory.

// catchUpTime is long enough for what is in the spool to be stored, or to fail.
const catchUpTime = 5 * time.Millisecond

// stream saves such a file in one of four ways. Trouble comes just before and after its last, quick appends.
func (r *round) stream(before func(*writer), after func()) error {
	r.mayQuarantine, r.heldMustRead = true, true
	edit := func(w *writer) {
		// Some streams go on to cross the end of a block.
		head := []int{wire.BlockSize, wire.BlockSize, wire.BlockSize, 2*wire.BlockSize - 200_000}[r.random.IntN(4)]
		w.write(r.bytes(head+r.random.IntN(100_000)), len(w.data), false)
		w.write(r.bytes(100), len(w.data), false)
		time.Sleep(dawdle) // The spool is made meanwhile.
		if w.err == nil {
			before(w)
			w.appendQuickly()
			after()
		}
	}
	const whole = os.O_WRONLY | os.O_CREATE | os.O_TRUNC
	ways := []pattern{
		{"stream", func(r *round, _ string, _ []byte) error { return r.save(r.freshName(), whole, []byte{}, edit) }},
		{"truncate and stream", func(r *round, name string, _ []byte) error { return r.save(name, whole, []byte{}, edit) }},
		{"append a stream", func(r *round, name string, old []byte) error {
			return r.save(name, os.O_WRONLY|os.O_APPEND, old, edit)
		}},
		{"stream and rename", func(r *round, name string, _ []byte) error {
			temporary := r.freshName() + ".tmp"
			if err := r.save(temporary, whole, []byte{}, edit); err != nil {
				return err
			}
			return r.rename(temporary, name)
		}},
	}
	r.fsync = r.sometimes()
	return r.run(ways[r.random.IntN(len(ways))], r.anyFile())
}

// appendQuickly does its bookkeeping first, so that several writes wait in the spool at once.
func (w *writer) appendQuickly() {
	if w.err != nil {
		return
	}
	w.answered = w.data
	all, ends := slices.Clone(w.data), []int{}
	for range 2 + w.random.IntN(7) {
		all = append(all, w.bytes([]int{1, 700, pageSize, 9000, 70_000, 300_000}[w.random.IntN(6)])...)
		ends = append(ends, len(all))
	}
	stops, hash, hashed := slices.Clone(ends), sha256.New(), 0
	for end := (len(w.data)/wire.BlockSize + 1) * wire.BlockSize; end < len(all); end += wire.BlockSize {
		stops = append(stops, end) // A write is not atomic across blocks.
	}
	for _, end := range slices.Sorted(slices.Values(stops)) {
		hash.Write(all[hashed:end])
		stage := digest(hash.Sum(nil))
		hashed, w.check.unfinished[stage], w.stages[stage] = end, true, true
	}
	for _, end := range ends {
		if w.err = w.file.write(all[len(w.data):end], int64(len(w.data)), false); w.err != nil {
			w.failedWrite = true
			return
		}
		if w.data = all[:end]; w.medium.Running() {
			w.answered = w.data
		}
		if w.random.IntN(4) == 0 {
			time.Sleep(catchUpTime)
		}
	}
}

// noteKept is told of every file that the device kept or sent.
func (r *round) noteKept(data []byte) {
	if r.keptPromise(data); bytes.HasPrefix(data, r.answered) {
		r.answered = nil
	}
}

// killInStream kills the client some disk operations into the quick appends, or else once it has caught up.
func (r *round) killInStream(operations int) (early bool) {
	r.tell("the kill comes %d disk operations into the quick appends", operations)
	return r.killDuring(0, func() {
		if r.stream(func(*writer) { r.medium.KillAfter(operations) }, func() {}) == nil {
			r.settleDown()
		}
	})
}

func (r *round) cutInStream(operations int) (early bool, err error) {
	r.tell("the cut comes %d disk operations into the quick appends", operations)
	early, err = r.cutDuring(0, func() {
		if r.stream(func(*writer) { r.medium.CutPowerAfter(operations) }, func() {}) == nil {
			r.settleDown()
		}
	})
	r.answered = nil
	return early, err
}

// failInStream reports whether the failure struck.
func (r *round) failInStream(fail func() (heal func())) bool {
	r.check.fragile = true
	heal, faults := func() {}, r.faults
	_ = r.stream(func(*writer) { heal = fail() }, func() {}) // The application may be told of the failure.
	heal()
	r.answered = nil
	return r.faults > faults
}

func (r *round) streamCutShort() (err error) {
	operations := 1 + r.random.IntN([]int{4, 30}[r.random.IntN(2)])
	switch r.random.IntN(6) {
	case 0:
		r.killInStream(operations)
	case 1:
		r.killInStream(operations)
		r.killDuringRecovery(1 + r.random.IntN(15))
	case 2:
		r.killInStream(operations)
		r.answered = nil
		err = []func() error{r.recoverOnFailingDisk, r.recoverUntilCut}[r.random.IntN(2)]()
	case 3:
		_, err = r.cutInStream(operations)
	default:
		r.failInStream(func() func() { return r.failCalls(6) })
		err = r.maybeCut()
	}
	return err
}

func (r *round) damageSpool() {
	if oneIn := 1 << r.random.IntN(4); r.medium.DamageShm(oneIn) {
		r.faults++
		r.tell("one page in %d of the spool is damaged", oneIn)
	}
}

// damagedSpool strikes while the client runs, or between its death and its next start.
func (r *round) damagedSpool() error {
	if r.sometimes() {
		_ = r.stream(func(*writer) {}, r.damageSpool) // The application may be told.
	} else {
		r.killInStream(1 + r.random.IntN(3))
		r.damageSpool()
	}
	r.answered = nil
	return nil
}

// staleSpool leaves appends that fit the end of an earlier state of the file, and takes the file back to that state.
func (r *round) staleSpool() (err error) {
	r.check.fragile = true
	var backup *faultdisk.Snapshot
	part := []string{".", "drafts/journal", ""}[r.random.IntN(3)]
	_ = r.stream(func(w *writer) {
		rewritten := pageSize
		if part != "" {
			backup, err = r.medium.Snapshot(part)
		} else { // Recovery goes back to this sync if it finds later pages rotten.
			w.err, rewritten = w.file.sync(), wire.BlockSize
		}
		w.write(r.bytes(rewritten), 0, false)
		r.medium.KillAfter(1)
	}, func() {
		r.medium.KillAfter(0)
		r.medium.Kill()
	})
	r.faults++
	r.answered = nil
	if backup != nil {
		r.faults++
		r.tell("killed, and %q is restored", part)
		return errors.Join(err, r.medium.Restore(backup))
	}
	r.check.soleCopyHarmed = true
	_, _ = r.damage("drafts", false)
	return err
}
