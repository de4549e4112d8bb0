package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"vouch/internal/wire"
)

// Placement is where the cluster map wants a group.
type Placement struct {
	MapVersion uint64
	Servers    []string
	Leader     string
	Deputy     string   // Leads when Leader cannot.
	Listed     []string // Every server on the map.
	// Unproven are those of Servers that have not said that they read what this server may have written.
	Unproven []string
}

// Place reads a cluster map. Each group's leader is whichever of its active
// servers leads the fewest groups so far. One leader's groups have its peers as deputies in turn.
func Place(m *wire.ClusterMap) map[uint32]Placement {
	led := map[string]int{}
	var listed []string
	for _, server := range m.GetServers() {
		if listed = append(listed, server.Name); server.State == wire.Server_ACTIVE {
			led[server.Name] = 0
		}
	}
	placements := map[uint32]Placement{}
	for _, group := range m.GetGroups() {
		placement := Placement{MapVersion: m.Version, Servers: group.Servers, Listed: listed}
		active := slices.DeleteFunc(slices.Clone(group.Servers), func(name string) bool { _, is := led[name]; return !is })
		if len(active) > 0 {
			placement.Leader = slices.MinFunc(active, func(a, b string) int { return led[a] - led[b] })
			if peers := slices.DeleteFunc(active, func(name string) bool { return name == placement.Leader }); len(peers) > 0 {
				placement.Deputy = peers[led[placement.Leader]%len(peers)]
			}
			led[placement.Leader]++
		}
		placements[group.Id] = placement
	}
	return placements
}

// health is how a leader sees a member, itself included.
type health uint8

const (
	dead   health = iota // Silent for seconds.
	behind               // Catching up, slow, or briefly silent.
	fit                  // Could lead.
)

type moveKind uint8

const (
	stay moveKind = iota
	addLearner
	promote
	remove
	handOver
)

type move struct {
	kind   moveKind
	server string
}

// nextMove takes a group one step toward its placement. A replica leaves only after its successor
// can vote, since one that is silent may be rebooting. Only one that the map has dropped leaves first.
func nextMove(leader string, members *wire.RaftMembers, want Placement, healthOf map[string]health) move {
	wanted := func(name string) bool { return slices.Contains(want.Servers, name) }
	allFit := func(names []string, except string) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return name != except && healthOf[name] != fit })
	}
	heir := ""
	for _, name := range slices.Concat([]string{want.Leader, want.Deputy}, want.Servers, members.Voters) {
		if healthOf[name] == fit && slices.Contains(members.Voters, name) {
			heir = name
			break
		}
	}
	if heir != "" && healthOf[leader] != fit {
		return move{handOver, heir}
	}
	if len(want.Servers) == 0 || want.MapVersion < members.MapVersion {
		return move{}
	}
	for _, name := range members.Learners {
		if !wanted(name) {
			return move{remove, name}
		} else if healthOf[name] == fit {
			return move{promote, name}
		}
	}
	arrived := !slices.ContainsFunc(want.Servers, func(name string) bool { return !slices.Contains(members.Voters, name) })
	for _, name := range members.Voters {
		if !wanted(name) && name != leader && allFit(members.Voters, name) && (arrived || healthOf[name] == dead && !slices.Contains(want.Listed, name)) {
			return move{remove, name}
		}
	}
	for _, name := range want.Servers {
		if !isMember(members, name) && !slices.Contains(want.Unproven, name) {
			return move{addLearner, name}
		}
	}
	if heir != leader && heir != "" && (heir == want.Leader || !wanted(leader) && wanted(heir)) {
		return move{handOver, heir}
	}
	return move{}
}

// steering is a leader's memory of its term.
type steering struct {
	since      uint64
	peers      map[uint64]*contact
	handOverAt uint64 // The earliest tick for another attempt.
}

type contact struct {
	heardAt  uint64
	fitFor   int      // Heartbeat replies in a row.
	lastSent Position // The first of the entries that it was last sent.
}

const (
	idleInquiry   = 2 // No gate's, since those are odd.
	deadTicks     = 30
	fitReplies    = 3
	fitLag        = 2048 // Entries.
	handOverTicks = 50   // A failed hand-over stops proposals for a lease, so retry rarely.
)

func (r *Replica) noteHeartbeatReply(from uint64, isFit bool) {
	c := r.peers[from]
	if c == nil {
		c = &contact{}
		r.peers[from] = c
	}
	if c.fitFor++; !isFit || r.ticks > c.heardAt+2 {
		c.fitFor = 0
	}
	c.heardAt = r.ticks
}

func (r *Replica) fit() bool {
	return r.caughtUp() && !r.aside && r.record.Commit <= r.log.applied.Index+fitLag
}

// steer runs on each of a leader's ticks.
func (r *Replica) steer() {
	healthOf := map[string]health{}
	r.replicated = r.log.last.Index
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		r.replicated = min(r.replicated, progress.Match)
		c := r.peers[id]
		if c == nil {
			c = &contact{heardAt: r.since}
		}
		switch name := r.names[id]; {
		case id == r.id && !r.aside:
			healthOf[name] = fit
		case id != r.id && r.ticks > c.heardAt+deadTicks:
			healthOf[name] = dead
		case c.fitFor >= fitReplies && r.ticks <= c.heardAt+2 && progress.State == tracker.StateReplicate &&
			progress.Match >= r.log.members.Index && progress.Match+fitLag >= r.record.Commit:
			healthOf[name] = fit
		default:
			healthOf[name] = behind
		}
	})
	for _, name := range r.placement.Unproven {
		if r.ticks%inquiryTicks == 0 && !isMember(r.log.members, name) { // Any answer says what it reads.
			r.effects.Send(name, &wire.RaftMessage{Inquiry: idleInquiry})
		}
	}
	next := nextMove(r.Self, r.log.members, r.placement, healthOf)
	switch {
	case next.kind == stay:
	case next.kind == handOver:
		if r.ticks >= r.handOverAt {
			r.handOverAt = r.ticks + handOverTicks
			r.raft.TransferLeader(idOf(next.server))
		}
	case r.Accepting() && r.leading:
		r.proposeMove(next)
	}
}

// countsOwnRemoval reports whether a message would help commit its sender's
// removal from a group of three. Both of the others must store that entry, or
// it would be left on one disk.
func (r *Replica) countsOwnRemoval(m *pb.Message) bool {
	return m.GetType() == pb.MsgAppResp && !m.GetReject() && len(r.log.members.GetVoters()) == 3 &&
		slices.ContainsFunc(r.log.changes, func(c change) bool {
			return len(c.Voters) == 2 && c.step.GetNodeId() == m.GetFrom() && m.GetIndex() >= c.Index
		})
}

func (r *Replica) proposeMove(m move) {
	after := r.log.members.CloneVT()
	after.Term, after.Index, after.MapVersion = r.record.Term, r.log.last.Index+1, r.placement.MapVersion
	isIt := func(name string) bool { return name == m.server }
	after.Voters, after.Learners = slices.DeleteFunc(after.Voters, isIt), slices.DeleteFunc(after.Learners, isIt)
	kind := pb.ConfChangeRemoveNode
	switch m.kind {
	case addLearner:
		kind, after.Learners = pb.ConfChangeAddLearnerNode, append(after.Learners, m.server)
	case promote:
		if len(after.Voters) == 1 {
			after.AloneIn = r.record.Term
		}
		kind, after.Voters = pb.ConfChangeAddNode, append(after.Voters, m.server)
	default:
	}
	context, _ := after.MarshalVT() // Cannot fail.
	// A dropped proposal is made again on the next tick.
	_ = r.raft.ProposeConfChange(&pb.ConfChange{Type: &kind, NodeId: new(idOf(m.server)), Context: context})
	r.Flush()
}
