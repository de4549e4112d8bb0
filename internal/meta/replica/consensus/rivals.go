package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"

	"vouch/internal/wire"
)

// Old disks that are started together begin a second history, whose later terms would win against the newer disks
// once those are put back. So each replica reports what it knows to be committed, and which entry a witness has missed.
// Of two histories, the one without that entry gives way, or else the one that fewer hold.

const (
	// termGap is left at each start, so that the two are unlikely to have used one term, which would hide the difference.
	termGap = 16
	// acquittalTicks under a leader show that no witness objects any longer.
	acquittalTicks = 300
)

// isRival reports another history that no recovery or growth has ranked against this one.
func (r *Replica) isRival(report *wire.RaftReport) bool {
	theirs, own := Position{report.CommitTerm, report.CommitIndex}, r.reports[r.Self]
	return theirs.Term != 0 && spanReported(report) == spanReported(own) &&
		(r.contradicts(theirs) || theirs.Index > own.CommitIndex && theirs.Term < own.CommitTerm)
}

// endsWith reports a log that has an entry in its last term. A follower may not know that to be committed.
func endsWith(report *wire.RaftReport, at Position) bool {
	return report.GetLastTerm() == at.Term && report.GetLastIndex() >= at.Index
}

// givesWay reports whether the voters have a better history than this replica's.
func (r *Replica) givesWay(voters []string) bool {
	rivals, found := 0, false
	for _, name := range voters {
		found = found || endsWith(r.reports[name], r.missed())
		if slices.ContainsFunc(voters, func(other string) bool {
			known := r.reports[other]
			return known != nil && r.isRival(known) && (other == name || endsWith(r.reports[name], Position{known.CommitTerm, known.CommitIndex}))
		}) {
			rivals++
		}
	}
	return r.passedMissed() && (found || rivals > 0) || !r.holdsMissed(r.log.last.Term) && rivals > len(voters)/2
}

func (r *Replica) missed() Position { return Position{r.record.MissedTerm, r.record.MissedIndex} }

// passedMissed reports a log that went on without that entry, and by no recovery.
func (r *Replica) passedMissed() bool {
	at, last := r.missed(), r.log.last
	return at.Index != 0 && at.Index >= r.log.start().Index && at.Term < last.Term && SpanOf(at.Term) == SpanOf(last.Term) && !r.log.has(at)
}

// holdsMissed reports a log that no history in a term's span may replace.
func (r *Replica) holdsMissed(term uint64) bool {
	at := r.missed()
	return at.Index != 0 && SpanOf(at.Term) == SpanOf(term) && r.log.has(at)
}

// miss also takes peers' word, since a witness tells only leaders.
func (r *Replica) miss(at Position) {
	if r.missed().Before(at) && r.ledTicks < acquittalTicks {
		r.record.MissedTerm, r.record.MissedIndex, r.recordChanged = at.Term, at.Index, true
	}
}

func (r *Replica) tickAcquittal() {
	if r.ledTicks++; r.leader == raft.None || r.loss != nil {
		r.ledTicks = 0
	} else if r.ledTicks >= acquittalTicks && r.missed() != (Position{}) {
		r.record.MissedTerm, r.record.MissedIndex, r.recordChanged = 0, 0, true
	}
}
