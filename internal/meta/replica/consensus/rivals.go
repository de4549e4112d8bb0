package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"

	"vouch/internal/wire"
)

// Old disks that are started together begin a second history, whose later terms would win against the newer disks
// once those are put back. So each replica reports what it knows to be committed, and which entry a witness has seen.
// Of two histories, the one without that entry gives way. How many voters hold each says nothing.

const (
	// termGap is left at each start, so that the two are unlikely to have used one term, which would hide the difference.
	termGap = 16
	// acquittalTicks under a leader show that no witness objects to it.
	acquittalTicks = 300
)

// isRival reports another history that no recovery or growth has ranked against this one.
func (r *Replica) isRival(report *wire.RaftReport) bool {
	theirs, own := Position{report.CommitTerm, report.CommitIndex}, r.reports[r.Self]
	return theirs.Term != 0 && spanReported(report) == spanReported(own) &&
		(r.contradicts(theirs) || theirs.Index > own.CommitIndex && theirs.Term < own.CommitTerm)
}

// givesWay reports whether a voter has the history that a witness has seen, and this replica another.
// A follower may hold the entry that was missed without knowing it to be committed.
func (r *Replica) givesWay(voters []string) bool {
	at := r.witnessed()
	return r.passedWitnessed() && slices.ContainsFunc(voters, func(name string) bool {
		report := r.reports[name]
		return report != nil && (r.isRival(report) || r.record.Witnessed.Missed && report.LastTerm == at.Term && report.LastIndex >= at.Index)
	})
}

func (r *Replica) witnessed() Position {
	return Position{r.record.Witnessed.GetTerm(), r.record.Witnessed.GetIndex()}
}

func (r *Replica) lacksWitnessed() bool {
	at := r.witnessed()
	return at.Index != 0 && at.Index >= r.log.start().Index && SpanOf(at.Term) == SpanOf(r.log.last.Term) && !r.log.has(at)
}

// passedWitnessed reports a log that went on without that entry, and by no recovery.
func (r *Replica) passedWitnessed() bool {
	return r.lacksWitnessed() && r.witnessed().Term < r.log.last.Term
}

// resists gives the witnesses time to speak against a leader whose history contradicts this one.
func (r *Replica) resists(term uint64) bool {
	return SpanOf(term) == SpanOf(r.log.last.Term) && r.ledTicks < acquittalTicks && !r.lacksWitnessed()
}

// Witness notes what a witness has told this replica or a peer.
func (r *Replica) Witness(told *wire.RaftWitnessed) {
	if told == nil || r.ledTicks >= acquittalTicks {
		return
	}
	if at := (Position{told.Term, told.Index}); r.witnessed().Before(at) || at == r.witnessed() && told.Missed && !r.record.Witnessed.GetMissed() {
		missed := told.Missed || r.record.Witnessed.GetMissed() && at.Term == r.witnessed().Term
		r.record.Witnessed, r.recordChanged = &wire.RaftWitnessed{Term: at.Term, Index: at.Index, Missed: missed}, true
	}
}

func (r *Replica) tickAcquittal() {
	if r.ledTicks++; r.leader == raft.None || r.loss != nil {
		r.ledTicks = 0
	} else if r.ledTicks >= acquittalTicks && r.record.Witnessed != nil {
		r.record.Witnessed, r.recordChanged = nil, true
	}
}
