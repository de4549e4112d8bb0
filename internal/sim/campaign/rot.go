package campaign

import (
	"errors"
	"os"
	"path"
	"time"

	"vouch/internal/sim/faultdisk"
)

// Faults that change what is stored, beneath the client.

func (r *round) damage(name string, cached bool) (faultdisk.Damage, error) {
	return r.damageBy(faultdisk.Rot(r.random.IntN(int(faultdisk.RotKinds))), name, cached)
}

func (r *round) damageBy(rot faultdisk.Rot, name string, cached bool) (faultdisk.Damage, error) {
	done, err := r.medium.Damage(faultdisk.Damage{Rot: rot, Name: name, Offset: faultdisk.Anywhere, Cached: cached})
	if err == nil {
		r.faults++
		r.tell("%v in %s at %d (cached %t)", rot, done.Name, done.Offset, cached)
	}
	return done, err
}

// rotStored damages a file that the servers hold.
func (r *round) rotStored(name string, cached bool) error {
	r.mayQuarantine, r.hiddenRot, r.rotten = true, cached, append(r.rotten, r.files[name])
	if err := r.medium.Settle(); err != nil {
		return err
	}
	done, err := r.damage(path.Join(mirror, name), cached)
	if err != nil || cached || !r.medium.Running() {
		return err
	}
	data, err := readFile(r.disk, done.Name)
	start := done.Offset / pageSize * pageSize
	r.evidence = data[start:min(start+pageSize, int64(len(data)))]
	return err
}

func (r *round) rot() error {
	name, stopped := r.anyFile(), r.random.IntN(3) == 0
	if stopped {
		r.tell("stop")
		r.halt()
	}
	if err := r.rotStored(name, r.random.IntN(4) == 0); err != nil {
		return err
	}
	if stopped {
		if err := r.boot(); err != nil {
			return err
		}
		r.client.connect(true)
	}
	r.maxFetches, r.redoHidesIt = 1, !stopped
	switch r.random.IntN(4) {
	case 0:
	case 1:
		r.evidence, r.maxFetches = nil, -1
		r.peerSaves(name, r.sometimes())
	default:
		// The damaged block may be fetched as it was, and again as each save left it.
		r.evidence, r.maxFetches = nil, 3
		if !stopped && r.maybeOffline() {
			_ = r.work(name, allPatterns) // Without the servers, a read of the damage must fail.
		} else {
			r.mustWork(name, allPatterns)
		}
	}
	return nil
}

// badSector makes a page of a stored file unreadable until it is written again.
func (r *round) badSector() error {
	name := r.anyFile()
	if err := r.boot(); err != nil { // No recent edit is applied again.
		return err
	}
	r.mayQuarantine, r.rotten = true, append(r.rotten, r.files[name])
	if _, err := r.damageBy(faultdisk.BadSector, path.Join(mirror, name), false); err != nil {
		return err
	}
	r.client.connect(true)
	switch r.random.IntN(3) {
	case 0:
		r.maxFetches = 1
	case 1:
		r.peerSaves(name, r.sometimes())
	default:
		r.mustWork(name, allPatterns)
	}
	return nil
}

// badSectorInRecords hits the index or the journal of drafts while they hold unsent work.
func (r *round) badSectorInRecords() error {
	r.check.fragile, r.check.soleCopyHarmed, r.mayQuarantine = true, true, true
	r.maybeOffline()
	r.mustWork(r.anyFile(), allPatterns)
	r.medium.Kill()
	_, err := r.damageBy(faultdisk.BadSector, []string{"index/main", "index.witness", "drafts/journal"}[r.random.IntN(3)], false)
	if errors.Is(err, faultdisk.ErrNothingToDamage) || errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// rotUnderOfflineEdits piles saves on a block that cannot be repaired yet, and crashes as they wait or leave.
func (r *round) rotUnderOfflineEdits() error {
	name := r.anyFile()
	if err := r.boot(); err != nil { // Offline, and with no recent edit to apply again.
		return err
	}
	if err := r.rotStored(name, false); err != nil {
		return err
	}
	r.evidence, r.check.fragile = nil, r.sometimes() || r.check.fragile
	for range 1 + r.random.IntN(3) {
		if r.files[name] != nil {
			_ = r.work(name, editPatterns) // A write beside the damage fails.
		}
		if r.failedWrite {
			return nil
		}
	}
	if r.files[name] != nil && r.sometimes() {
		_ = r.work(name, allPatterns)
	}
	if !r.check.fragile {
		return nil
	}
	if r.sometimes() {
		r.tell("kill")
		r.medium.Kill()
		_, err := r.cutDuringRecovery(1 + r.random.IntN(80))
		return err
	}
	return r.randomCut(func() {
		r.client.connect(true)
		r.settleDown()
	})
}

func (r *round) rotInUnsaved() error {
	r.check.fragile, r.check.soleCopyHarmed, r.mayQuarantine = true, true, true
	r.client.connect(false)
	harm := func() {
		where := []string{"drafts", "store", mirror}[r.random.IntN(3)]
		if _, err := r.damage(where, false); err != nil {
			_, _ = r.damage(mirror, false) // That directory was empty.
		}
	}
	r.interruptAfter(r.random.IntN(10), func() error {
		r.faults--
		harm()
		return nil
	})
	_ = r.work(r.anyFile(), allPatterns) // A write beside the damage may fail.
	if r.stepsToFault >= 0 {
		harm()
	}
	if r.sometimes() {
		r.tell("kill")
		r.medium.Kill()
	}
	return nil
}

func (r *round) tamper() error {
	name := r.anyFile()
	plain, size := path.Join(mirror, name), int64(len(r.files[name]))
	stopped := r.sometimes()
	if stopped {
		r.tell("stop")
		r.halt()
	}
	r.faults++
	r.mayQuarantine = true
	foreign := r.bytes(r.near(int(size)))
	var err error
	how := []string{"truncated", "extended", "replaced", "deleted", "joined by a stray"}[r.random.IntN(5)]
	switch r.tell("%s is %s", name, how); how {
	case "truncated":
		err = r.inPlace(plain, func(f plainFile) error { return f.Truncate(r.random.Int64N(size)) })
	case "extended":
		r.evidence, r.maxFetches, r.redoHidesIt = foreign, 0, !stopped
		err = r.inPlace(plain, func(f plainFile) error { return f.write(foreign, size, false) })
	case "replaced":
		r.evidence, err = foreign, replaceFile(r.disk, plain, foreign)
	case "deleted":
		r.mayQuarantine, err = false, r.disk.Remove(plain)
	default:
		r.evidence, r.maxFetches, err = foreign, 0, replaceFile(r.disk, path.Join(mirror, r.freshName()), foreign)
	}
	if err == nil && !stopped && r.sometimes() {
		if how == "extended" {
			r.evidence = nil
		}
		r.mustWork(name, allPatterns)
	}
	return err
}

func (r *round) inPlace(name string, change func(plainFile) error) error {
	f, err := r.disk.OpenFile(name, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	return errors.Join(change(plainFile{f}), f.Close())
}

func (r *round) wrongTimes() error {
	r.faults++
	r.maxFetches = 0
	by := time.Duration(r.random.Int64N(int64(2*365*24*time.Hour))) - 365*24*time.Hour
	r.tell("times move by %v", by)
	if r.sometimes() {
		r.skew.Store(int64(by))
	}
	if r.sometimes() {
		r.mustWork(r.anyFile(), allPatterns)
	}
	if err := r.medium.ShiftTimes([]string{".", mirror}[r.random.IntN(2)], by); err != nil {
		return err
	}
	if r.sometimes() {
		r.halt()
	}
	return nil
}
