package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"

	"vouch/internal/wire"
)

// A sole voter needs nobody's vote. Started from a disk older than its group's growth, it can go on alone
// and fork the log, in terms that the others have used too. So it first asks whoever it has heard of, and a
// group that has grown moves on to a later span of terms. Whoever is alone in an earlier span is then the fork.

const (
	spanBits = 24
	// soleVoterTicks give the others time to call.
	soleVoterTicks = 10
)

// SpanOf divides the terms more finely than Era.
func SpanOf(term uint64) uint64 { return term >> spanBits }

func spanReported(report *wire.RaftReport) uint64 {
	return SpanOf(max(report.LastTerm, report.Members.GetTerm()))
}

// alone reports a sole voter whose log knows of no other.
func (r *Replica) alone() bool {
	return slices.Equal(r.log.members.GetVoters(), []string{r.Self}) && !slices.ContainsFunc(r.log.changes, func(c change) bool { return len(c.Voters) > 1 })
}

// possibleVoters are those that a sole voter's group may have gained.
func (r *Replica) possibleVoters() []string {
	if !r.alone() {
		return nil
	} else if r.caller == "" {
		return r.placement.Servers
	}
	return append(slices.Clip(r.placement.Servers), r.caller)
}

// doubtsSolitude stops a sole voter that has heard from a later span, until the sender has reported.
func (r *Replica) doubtsSolitude(from string, term uint64) bool {
	if !r.alone() {
		return false
	}
	if SpanOf(term) > SpanOf(r.record.Term) {
		clear(r.reports)
		r.caller, r.floor = from, Position{Term: term}
		r.skipTo(term)
	}
	return r.floor != Position{}
}

// leaveSolitude ends the span in which a leader's group had one voter, and reports whether it did.
// An earlier release did not note that, so any group that has changed its members leaves the first span.
func (r *Replica) leaveSolitude() bool {
	m := r.log.members
	if r.state != raft.StateLeader || len(m.Voters) == 1 || m.Index == Genesis.Index || SpanOf(m.AloneIn) != SpanOf(r.record.Term) {
		return false
	}
	r.skipTo((SpanOf(r.record.Term) + 1) << spanBits)
	return true
}
