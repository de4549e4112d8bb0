package campaign

import (
	"errors"
	"os"
	"path"
	"slices"
	"syscall"
	"time"

	"vouch/internal/sim/faultdisk"
)

// fault injects one kind of trouble into a round, and runs applications around it.
type fault struct {
	name   string
	inject func(*round) error
}

var faults = slices.Concat(singleFaults, []fault{
	{"then a failing disk", followedBy((*round).recoverOnFailingDisk)},
	{"then a flaky disk", followedBy((*round).recoverOnFlakyDisk)},
	{"then a power cut", followedBy((*round).recoverUntilCut)},
	{"then a lost index", (*round).thenLostIndex},
})

var singleFaults = []fault{
	{"power cut", (*round).powerCut},
	{"power cut in a download", (*round).powerCutInDownload},
	{"power cut in a repair", (*round).powerCutInRepair},
	{"power cut with a backlog", (*round).powerCutWithBacklog},
	{"failing disk with a backlog", (*round).failingDiskWithBacklog},
	{"client killed", (*round).clientKilled},
	{"writer killed", (*round).writerKilled},
	{"rot", (*round).rot},
	{"bad sector", (*round).badSector},
	{"bad sector in the records", (*round).badSectorInRecords},
	{"rot under offline edits", (*round).rotUnderOfflineEdits},
	{"rot in unsaved work", (*round).rotInUnsaved},
	{"file changed beneath", (*round).tamper},
	{"index fault", (*round).indexFault},
	{"index fault with unsaved work", (*round).indexFaultWithUnsaved},
	{"backup restored", (*round).backupRestored},
	{"edits from both sides", (*round).editsFromBothSides},
	{"disk missing", (*round).diskMissing},
	{"wrong times", (*round).wrongTimes},
	{"failing disk", (*round).failingDisk},
	{"failing disk in recovery", (*round).failingDiskInRecovery},
	{"failing disk in a repair", (*round).failingDiskInRepair},
	{"trouble with files on demand", (*round).onDemand},
}

func (r *round) sometimes() bool { return r.random.IntN(2) == 0 }

func (r *round) maybeOffline() (offline bool) {
	if offline = r.random.IntN(3) == 0; offline {
		r.tell("offline")
		r.client.connect(false)
	}
	return offline
}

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

// settleDown lets the client finish its work, the tidying in the background included.
func (r *round) settleDown() {
	r.waitWhilePowered(patience, r.client.wait)
	if r.medium.Running() && r.linger > 0 {
		time.Sleep(r.linger)
	}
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

func (r *round) powerCut() error {
	r.mayQuarantine = true
	offline := r.maybeOffline()
	return r.randomCut(func() {
		if r.work(r.anyFile(), allPatterns) == nil && !offline {
			r.settleDown()
		}
	})
}

// pileUp makes saves offline, mostly edits of one file, and gives the client time to apply each.
func (r *round) pileUp() {
	r.tell("offline")
	r.client.connect(false)
	name := r.anyFile()
	for range 2 + r.random.IntN(4) {
		patterns := editPatterns
		if r.files[name] == nil || r.random.IntN(4) == 0 {
			name, patterns = r.anyFile(), allPatterns
		}
		if r.work(name, patterns) != nil {
			return
		}
		time.Sleep(time.Duration(r.random.IntN(3)) * dawdle)
	}
	time.Sleep(r.linger)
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

func (r *round) failingDiskWithBacklog() error {
	r.check.fragile, r.mayQuarantine = true, true
	heal := r.failCalls(60)
	r.pileUp()
	heal()
	return r.maybeCut()
}

func (r *round) powerCutInDownload() error {
	return r.randomCut(func() {
		r.peerSaves(r.anyFile(), r.sometimes())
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

// maybeCut shows whether a sync that followed a failed one was honest, which only a power cut can.
func (r *round) maybeCut() (err error) {
	if r.sometimes() {
		_, err = r.cutDuring(0, func() {})
	}
	return err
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

// onDemand edits files whose bytes are absent or partly fetched, through rot and power cuts.
func (r *round) onDemand() error {
	r.mayQuarantine, r.evicted = true, true
	if err := r.client.evict(); err != nil {
		return err
	}
	name := r.anyFile()
	if r.sometimes() {
		if _, err := r.read(name); err != nil {
			return err
		}
		if err := r.medium.Settle(); err != nil {
			return err
		}
		_, _ = r.damage("store", false)
	}
	offline := r.maybeOffline()
	if r.sometimes() {
		_ = r.work(name, allPatterns) // Offline, what is absent cannot be read.
		return nil
	}
	return r.randomCut(func() {
		if r.work(name, allPatterns) == nil && !offline {
			r.settleDown()
		}
	})
}
