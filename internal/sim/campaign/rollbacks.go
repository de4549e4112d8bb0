package campaign

import (
	"errors"
	"os"
	"slices"

	"vouch/internal/sim/faultdisk"
)

// Faults that take away the records or the disk, or bring back older ones.

func (r *round) backUpIndex() error {
	backup, err := r.medium.Snapshot("index")
	r.backups = append(r.backups, backup)
	return err
}

// harmIndex rolls the index back, damages it or deletes it.
func (r *round) harmIndex() error {
	switch r.random.IntN(4) {
	case 0:
		r.faults++
		r.tell("the index is deleted")
		return r.medium.Destroy("index")
	case 1:
		for range 1 + r.random.IntN(4) {
			if _, err := r.damage("index", false); err != nil {
				return err
			}
		}
		r.medium.Kill()
		return nil
	}
	r.faults++
	age := r.random.IntN(len(r.backups))
	r.tell("the index is rolled back by %d backups", age)
	return r.medium.Restore(r.backups[len(r.backups)-1-age])
}

func (r *round) indexFault() error {
	if err := r.backUpIndex(); err != nil {
		return err
	}
	r.mustWork(r.anyFile(), allPatterns)
	if err := r.catchUp(); err != nil {
		return err
	}
	if r.sometimes() {
		r.tell("stop")
		r.halt()
	}
	r.maxFetches = 0
	r.servers.takeFetched()
	if err := r.harmIndex(); err != nil {
		return err
	}
	if r.sometimes() {
		name := r.anyFile()
		r.maxFetches = 1 + len(r.files[name])>>21
		r.peerSaves(name, r.sometimes())
	}
	if r.random.IntN(4) > 0 {
		return nil
	}
	_, err := r.cutDuringRecovery(1 + r.random.IntN(60))
	return err
}

func (r *round) indexFaultWithUnsaved() error {
	r.check.fragile, r.check.soleCopyHarmed, r.mayQuarantine = true, true, true
	if err := r.backUpIndex(); err != nil {
		return err
	}
	r.maybeOffline()
	r.mustWork(r.anyFile(), allPatterns)
	if r.sometimes() {
		r.tell("stop")
		r.halt()
	}
	return r.harmIndex()
}

// backupRestored stops the client, and puts back more of the state directory than its index.
func (r *round) backupRestored() error {
	parts := [][]string{{"."}, {"index", "index.witness"}, {"index", "index.witness", "drafts"}, {"drafts"}}[r.random.IntN(4)]
	var backups []*faultdisk.Snapshot
	if err := r.boot(); err != nil { // A backup of a client at work is another matter.
		return err
	}
	for _, name := range parts {
		backup, err := r.medium.Snapshot(name)
		if err != nil {
			return err
		}
		backups = append(backups, backup)
	}
	r.client.connect(true)
	r.mustWork(r.anyFile(), allPatterns)
	err := r.catchUp()
	if r.sometimes() {
		r.peerSaves(r.anyFile(), r.sometimes())
		err = errors.Join(err, r.catchUp())
	}
	r.halt()
	r.faults++
	r.tell("%q is restored", parts)
	for _, backup := range backups {
		err = errors.Join(err, r.medium.Restore(backup))
	}
	return err
}

// indexOfAnUndoneHistory restores the whole device, works on, and then restores a later backup of only the index.
func (r *round) indexOfAnUndoneHistory() error {
	r.check.fragile, r.check.soleCopyHarmed, r.mayQuarantine = true, true, true
	if err := r.boot(); err != nil {
		return err
	}
	whole, err := r.medium.Snapshot(".")
	for range 3 {
		r.mustWork(r.anyFile(), savePatterns)
		err = errors.Join(err, r.catchUp())
	}
	r.halt()
	undone, indexErr := r.medium.Snapshot("index")
	if err := errors.Join(err, indexErr); err != nil {
		return err
	}
	if err := errors.Join(r.medium.Restore(whole), r.boot()); err != nil {
		return err
	}
	r.faults += 2
	r.tell("the device is restored, and stays offline")
	r.fsync = true
	err = r.run(savePatterns[0], r.anyFile()) // A new file, since the others may be out of date.
	if r.sometimes() {
		r.halt()
	}
	r.tell("the index is restored from the later backup")
	return errors.Join(err, r.medium.Restore(undone))
}

func (r *round) diskMissing() error {
	r.faults++
	gone := [][]string{{"."}, {"files"}, {"files", "store"}, {"store"}, {"files", "index"}}[r.random.IntN(5)]
	r.tell("%q is gone", gone)
	if r.sometimes() {
		r.halt()
	}
	if slices.Equal(gone, []string{"files"}) {
		r.maxFetches = 0
	}
	for _, name := range gone {
		if err := r.medium.Destroy(name); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}
