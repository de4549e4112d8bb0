package campaign

import (
	"slices"
	"time"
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
	{"editors alone", editing(ownTurns, crashTurns)},
	{"editors and a colleague", editing(ownTurns, colleagueTurns)},
	{"editors, a colleague and crashes", editing(ownTurns, colleagueTurns, crashTurns)},
	{"editors short of resources", editing(ownTurns, colleagueTurns, crashTurns, shortageTurns)},
	{"files held open", (*round).filesHeldOpen},
	{"flip in a buffer", (*round).flipInBuffer},
	{"flip in the record", (*round).flipInRecord},
	{"flip in the queue", (*round).flipInQueue},
	{"flip on the way", (*round).flipOnTheWay},
})

var singleFaults = []fault{
	{"power cut", (*round).powerCut},
	{"power cut in a download", (*round).powerCutInDownload},
	{"power cut in a repair", (*round).powerCutInRepair},
	{"power cut with a backlog", (*round).powerCutWithBacklog},
	{"failing disk with a backlog", (*round).failingDiskWithBacklog},
	{"client killed", (*round).clientKilled},
	{"client killed at work", (*round).clientKilledAtWork},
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
	{"index of an undone history", (*round).indexOfAnUndoneHistory},
	{"edits from both sides", (*round).editsFromBothSides},
	{"disk missing", (*round).diskMissing},
	{"wrong times", (*round).wrongTimes},
	{"failing disk", (*round).failingDisk},
	{"failing disk in recovery", (*round).failingDiskInRecovery},
	{"failing disk in a repair", (*round).failingDiskInRepair},
	{"trouble with files on demand", (*round).onDemand},
	{"stream cut short", (*round).streamCutShort},
	{"stream with a damaged spool", (*round).damagedSpool},
	{"stream with a stale spool", (*round).staleSpool},
	{"power cut in an arrival", (*round).powerCutInArrival},
	{"run cut short", (*round).runCutShort},
	{"short of resources", (*round).shortOfResources},
	{"short of resources at work", (*round).shortOfResourcesAtWork},
}

func (r *round) sometimes() bool { return r.random.IntN(2) == 0 }

func (r *round) maybeOffline() (offline bool) {
	if offline = r.random.IntN(3) == 0; offline {
		r.tell("offline")
		r.client.connect(false)
	}
	return offline
}

// settleDown lets the client finish its work, the tidying in the background included.
func (r *round) settleDown() {
	r.waitWhilePowered(patience, r.client.wait)
	if r.medium.Running() && r.linger > 0 {
		time.Sleep(r.linger)
	}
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
