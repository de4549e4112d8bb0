package consensus

import (
	"math"

	"go.etcd.io/raft/v3"

	"vouch/internal/wire"
)

// The gate knows only what the voters' disks say, and most of them can go back together. Then only a witness
// outside the group can tell. Its word closes the gate again, until an override or a later span of terms.

// Loss is a witness's proof that a group lacks something that it once committed.
type Loss struct {
	Witness string
	Term    uint64   // The group's, when the witness last saw it.
	Index   uint64   // Of the entry that it saw then.
	Voters  []string // The group's, then.
	Empty   bool     // The group now holds nothing, so its disks count as empty ones.
}

// Halt keeps a replica from leading and from voting.
func (r *Replica) Halt(loss Loss) {
	if r.raft == nil || r.loss != nil {
		return
	}
	r.ledTicks = 0
	r.Witness(&wire.RaftWitnessed{Term: loss.Term, Index: loss.Index, Missed: true})
	loss.Term = max(loss.Term, r.record.Term)
	clear(r.reports)
	r.loss, r.floor = &loss, Position{Term: math.MaxUint64}
	if r.state == raft.StateLeader {
		r.skipTo(r.record.Term + 1)
	}
}

// ends reports a log that has gone on from the loss on purpose.
func (l *Loss) ends(last Position) bool { return l != nil && SpanOf(last.Term) > SpanOf(l.Term) }

// amend adds what the witness knows to what the voters have reported.
func (l *Loss) amend(f finding) finding {
	if l != nil {
		if f.term, f.halted = max(f.term, l.Term), true; l.Empty {
			f.intact = 0
		}
	}
	return f
}

func (l *Loss) voters() []string {
	if l == nil {
		return nil
	}
	return l.Voters
}
