package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A recovery goes on without some logs, which may return later and may have used any nearby term. Raft takes two
// entries with one term and index for the same. So a recovery begins an era: a range of terms that no earlier
// history has reached. Eras follow the clock, so that of two recoveries that know nothing of each other the later wins.

const (
	eraBits = 32
	// OverrideTicks is how long an override waits to take effect. It must not strike long after its command has failed.
	OverrideTicks = 100
)

// Era returns the era of a term. It is zero until the group's first recovery.
func Era(term uint64) uint64 { return term >> eraBits }

// override is an administrator's word that only some servers remain.
type override struct {
	remaining []string
	era       uint64 // The earliest that it may begin.
	until     uint64 // A tick.
}

// Override makes a replica that the gate holds back go on once the remaining
// servers have reported, and says whether it was held back. What only the
// others had is lost.
func (r *Replica) Override(remaining []string, now time.Time) bool {
	held := r.hosted() && r.leader == raft.None && (r.raft == nil || r.floor != Position{})
	if held {
		clear(r.reports)
		seconds := now.Unix() - time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).Unix()
		r.override = &override{remaining, uint64(min(max(seconds, 0), 1<<31)), r.ticks + OverrideTicks}
	}
	return held
}

// settles reports whether the override lets a finding do. Empty disks alone may not outvote one that is merely down.
func (o *override) settles(f finding, tick uint64) bool {
	return o != nil && tick <= o.until && f.members != nil && (f.intact > 0 || len(f.silent) == 0) &&
		!slices.ContainsFunc(f.silent, func(name string) bool { return slices.Contains(o.remaining, name) })
}

func (o *override) firstTerm(f finding) uint64 { return max(o.era, Era(f.term)+1) << eraBits }

// skipTo takes a replica that is already in Raft to a later term.
func (r *Replica) skipTo(term uint64) {
	_ = r.raft.Step(&pb.Message{Type: pb.MsgForgetLeader.Enum(), From: &r.id, To: &r.id, Term: &term}) // Cannot fail.
	r.Flush()
}
