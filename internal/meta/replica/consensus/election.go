package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Only leaders tick the library. Its election timer cannot be seeded, and
// knows neither of the gate nor of a connection that has just closed.

// TickInterval is how often to call Tick. A leader sends a heartbeat on each.
const TickInterval = 100 * time.Millisecond

const (
	// leaseTicks of silence make a follower forget its leader, and a leader
	// doubt its quorum.
	leaseTicks = 8
	// jitterTicks spreads out the campaigns of those that the map does not name.
	jitterTicks = 3
)

func (r *Replica) tickElection() {
	if r.countdown--; r.countdown > 0 {
		return
	}
	if r.leader != raft.None {
		r.forgetLeader()
	} else {
		r.campaign()
	}
}

// forgetLeader lets this replica support a campaign, and start one shortly.
func (r *Replica) forgetLeader() {
	_ = r.raft.ForgetLeader() // Cannot fail.
	r.Flush()
	r.campaignSoon()
}

// campaignSoon has replicas take turns, since a split vote costs a whole lease.
func (r *Replica) campaignSoon() {
	r.countdown = 3 + r.Rand.IntN(jitterTicks)
	switch {
	case r.aside:
		r.countdown += leaseTicks
	case r.placement.Leader == r.Self:
		r.countdown = 1
	case r.placement.Deputy == r.Self:
		r.countdown = 2 // By then the other follower has forgotten the leader too.
	}
}

// campaign starts a pre-vote, which disturbs nobody unless it can succeed.
func (r *Replica) campaign() {
	r.campaignSoon()
	if r.floor == (Position{}) && !slices.ContainsFunc(r.log.members.GetVoters(), r.awaitsFounder) {
		_ = r.raft.Campaign() // Cannot fail.
	}
}

// timeMessage adjusts the timer for a message about to be stepped.
func (r *Replica) timeMessage(m *pb.Message) {
	if m.GetTerm() < r.record.Term {
		return
	}
	switch m.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		r.countdown = leaseTicks
	case pb.MsgVote:
		r.awaitElection()
	case pb.MsgPreVote:
		if m.GetFrom() == r.leader { // It has stepped down.
			r.forgetLeader()
			r.countdown++
		}
	default:
	}
}

// awaitElection allows for slow disks: a vote is cast only once it is durable.
func (r *Replica) awaitElection() { r.countdown = leaseTicks + r.Rand.IntN(jitterTicks) }

// changeState follows the library's role.
func (r *Replica) changeState(now *raft.SoftState) {
	was := r.state
	r.state, r.leader = now.RaftState, now.Lead
	switch {
	case r.state == raft.StateCandidate:
		r.awaitElection()
	case r.state == raft.StateLeader:
		r.steering = steering{peers: map[uint64]*contact{}, since: r.ticks}
	case was == raft.StateLeader && r.leader == raft.None && (r.record.Vote == raft.None || r.record.Vote == r.id):
		// A restarted member ended the term, or the quorum went silent. Either
		// way nobody else is running, and followers that hear this stop waiting.
		r.campaign()
	}
}

// Unreachable says that a peer's connection has failed. If it led, there is no
// need to wait out its lease.
func (r *Replica) Unreachable(peer string) {
	if r.raft != nil && r.leader == idOf(peer) {
		r.forgetLeader()
	}
}
