package consensus

import (
	"fmt"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"vouch/internal/wire"
)

// The restart gate. Raft assumes that a replica remembers its votes and its
// log, and an old disk cannot be told from a good one. So after every start a
// replica stays out of Raft until all other voters have reported, and then:
//
//  1. It enters a term later than any reported. Whatever it promised before,
//     it promised in an earlier term, and a leader's belief about its log ends
//     with that term.
//  2. It takes the most advanced log reported as its floor. Until its own log
//     reaches the floor, it neither campaigns nor votes for a log below it.
//
// This is safe while the replicas that lost data are fewer than a majority.

// finding is what a set of reports amounts to.
type finding struct {
	members *wire.RaftMembers // The newest known to be committed.
	silent  []string          // Those who must still report.
	lost    []string          // The voters that lost their disks, if too many did.
	intact  int               // The voters that reported, did not, and hold something.
	term    uint64
	span    uint64 // The latest of any log. What earlier ones say of membership may have been given up.
	floor   Position
	begun   bool // Some log holds something.
	halted  bool // A witness has seen more than any log holds.
}

// lostBy also counts a disk that was never used, as when settings were copied before their
// first start. Nothing is written until every founder has used its disk.
func (f finding) lostBy(report *wire.RaftReport) bool {
	return report.Lost || f.begun && unused(report)
}

// unused is also true of one that has not reported.
func unused(report *wire.RaftReport) bool {
	return report == nil || report.Term == Genesis.Term && report.LastIndex == Genesis.Index
}

// awaitsFounder reports that the group has yet to begin, and may not until a peer has passed its gate.
func (r *Replica) awaitsFounder(peer string) bool {
	return r.log.last == Genesis && peer != r.Self && unused(r.reports[peer])
}

// weigh reads the reports, the replica's own among them. It awaits the voters', and those of others.
func weigh(self string, reports map[string]*wire.RaftReport, others []string) finding {
	var f finding
	for _, report := range reports {
		f.term, f.begun, f.span = max(f.term, report.Term), f.begun || report.LastIndex > Genesis.Index, max(f.span, spanReported(report))
	}
	for _, report := range reports {
		if spanReported(report) == f.span && report.Members.GetIndex() > f.members.GetIndex() {
			f.members = report.Members
		}
	}
	f.floor = setAt(f.members)
	asked := slices.Clone(f.members.GetVoters())
	for name, report := range reports {
		// A proposed membership may be in force somewhere, unknown to the reporter.
		for _, proposed := range report.Proposed {
			if spanReported(report) == f.span && setAt(f.members).Before(setAt(proposed)) {
				asked = append(asked, proposed.Voters...)
			}
		}
		if !slices.Contains(f.members.GetVoters(), name) {
			continue
		}
		if f.lostBy(report) {
			f.lost = append(f.lost, name)
		} else if report.LastIndex > Genesis.Index {
			f.intact++
		}
		// One that does not know itself a voter cannot win with its log, and
		// need not: no command is proposed while membership is changing.
		if slices.Contains(report.Members.GetVoters(), name) {
			f.floor = later(f.floor, Position{report.LastTerm, report.LastIndex})
		}
	}
	// A majority that knows of no change proves a learner to be one, and a
	// learner has promised nothing. So a group can grow while a voter is down.
	if voters := f.members.GetVoters(); len(asked) == len(voters) && !slices.Contains(voters, self) && f.intact > len(voters)/2 {
		asked = nil
	}
	asked = append(asked, others...)
	slices.Sort(asked)
	f.silent = slices.DeleteFunc(slices.Compact(asked), func(name string) bool { return reports[name] != nil })
	if slices.Sort(f.lost); len(f.lost) <= len(f.members.GetVoters())/2 {
		f.lost = nil
	}
	return f
}

func (f finding) conclusive() bool {
	return f.members != nil && len(f.silent) == 0 && f.lost == nil && !f.halted
}

// gate is a replica's progress through the restart gate.
type gate struct {
	inquiry   uint64
	reports   map[string]*wire.RaftReport
	finding   finding
	floor     Position // Zero once reached.
	firstTerm uint64
	caller    string    // The last server that treated this replica as a member.
	override  *override // Until it has taken effect.
	loss      *Loss
}

const inquiryTicks = 5

// inquire asks for the reports that are missing, and now and then for fresh
// ones: a floor may have been overwritten, or the group may have moved on.
func (r *Replica) inquire() {
	if r.raft != nil && r.floor == (Position{}) && r.leader != raft.None && !r.passedWitnessed() {
		return
	}
	if !r.hosted() && r.caller == "" {
		return
	}
	peers := slices.Concat(r.finding.silent, r.finding.members.GetVoters(), r.placement.Servers, []string{r.caller})
	slices.Sort(peers)
	for _, peer := range slices.Compact(peers) {
		if peer != r.Self && peer != "" && (r.reports[peer] == nil || r.awaitsFounder(peer) || r.ticks%inquiryTicks == 0) {
			r.effects.Send(peer, &wire.RaftMessage{Inquiry: r.inquiry})
		}
	}
}

func (r *Replica) report(inquiry uint64) *wire.RaftReport {
	report := &wire.RaftReport{
		Inquiry: inquiry, Term: r.record.Term, LastTerm: r.log.last.Term, LastIndex: r.log.last.Index,
		Lost: r.record.Lost || r.log.members == nil, Members: r.log.members, Before: r.Before,
		CommitIndex: r.record.Commit, Witnessed: r.record.Witnessed,
	}
	report.CommitTerm, _ = r.log.Term(r.record.Commit) // Zero says nothing.
	if report.Members == nil {
		report.Members = r.record.RemovedBy
	}
	for _, c := range r.log.changes {
		if c.Index <= r.record.Commit {
			report.Members = c.RaftMembers
		} else {
			report.Proposed = append(report.Proposed, c.RaftMembers)
		}
	}
	return report
}

// considerReports acts on what has been reported so far.
func (r *Replica) considerReports() {
	r.reports[r.Self] = r.report(r.inquiry)
	others := slices.Concat(r.possibleVoters(), r.loss.voters())
	f := r.loss.amend(weigh(r.Self, r.reports, others).recalling(r.Self, r.reports, others))
	r.finding = f
	switch {
	case f.members == nil:
	case !isMember(f.members, r.Self):
		r.retire(f)
	case r.alone() && f.span > SpanOf(r.log.last.Term), r.givesWay(f.members.Voters):
		r.erase(nil)
	case r.alone() && r.ticks < soleVoterTicks:
	case f.conclusive() && r.raft == nil:
		r.enter(f, f.term+termGap)
	case f.conclusive():
		r.lowerFloor(f) // Any finding made since the start is sound.
	case !r.override.settles(f, r.ticks):
	case r.raft == nil:
		r.enter(f, r.override.firstTerm(f))
	case f.floor.Before(r.floor):
		r.skipTo(r.override.firstTerm(f))
		r.lowerFloor(f)
	}
}

func (r *Replica) lowerFloor(f finding) {
	if r.override, r.loss = nil, nil; f.floor.Before(r.floor) {
		r.floor = f.floor
		r.checkFloor()
	}
}

func (r *Replica) enter(f finding, term uint64) {
	r.floor, r.firstTerm, r.override = f.floor, term, nil
	r.record.Term, r.record.Vote = r.firstTerm, raft.None
	// A member removed by this entry may be gone, so do not wait for its vote.
	if at := setAt(f.members); r.log.has(at) {
		r.record.Commit = max(r.record.Commit, at.Index)
	}
	r.record.Lost = f.lostBy(r.reports[r.Self])
	r.recordChanged = true
	r.startRaft()
}

// checkFloor lifts the gate's last limits once the log has reached the floor.
func (r *Replica) checkFloor() {
	if r.loss.ends(r.log.last) {
		r.loss, r.floor = nil, r.log.last
	}
	if r.floor != (Position{}) && !r.log.last.Before(r.floor) {
		r.floor, r.override, r.Before = Position{}, nil, nil
		r.recordChanged = r.recordChanged || r.record.Lost
		r.record.Lost = false
	}
}

// belowFloor reports whether the gate forbids acting on a message.
func (r *Replica) belowFloor(m *pb.Message) bool {
	switch m.GetType() {
	case pb.MsgVote, pb.MsgPreVote:
		return Position{m.GetLogTerm(), m.GetIndex()}.Before(r.floor)
	case pb.MsgTimeoutNow:
		return r.floor != Position{}
	default:
		return false
	}
}

// retire erases a replica that the group has removed. What is left points
// stale members to the newer membership.
func (r *Replica) retire(f finding) {
	readmitted := slices.ContainsFunc(r.log.changes, func(c change) bool {
		return c.Index > f.members.Index && c.Term >= f.floor.Term && isMember(c.RaftMembers, r.Self)
	})
	r.caller = ""
	if (r.log.members != nil || r.raft != nil) && !readmitted {
		r.erase(f.members)
	}
}

// erase makes the replica start again from nothing, unless it is busy.
func (r *Replica) erase(removedBy *wire.RaftMembers) {
	if r.Flush(); r.busy() || r.leading {
		return
	}
	r.write.Erase, r.write.Drop = true, []Span{wholeLog}
	r.record, r.recordChanged = &wire.RaftRecord{Term: r.record.Term, RemovedBy: removedBy, Witnessed: r.record.Witnessed}, true
	r.log.reset(Position{}, nil)
	r.raft, r.leader, r.state, r.replicated = nil, raft.None, raft.StateFollower, 0
	r.Before = nil
	r.closeGate()
}

func (r *Replica) closeGate() {
	r.gate = gate{inquiry: r.Rand.Uint64() | 1, reports: map[string]*wire.RaftReport{}}
}

// contradicts reports whether a leader's log, in which an entry stands at the
// given position, must lack something that this replica holds as committed.
// That follows an Override that left this replica out.
func (r *Replica) contradicts(at Position) bool {
	if at.Index > r.record.Commit {
		return false
	}
	newest, _ := r.log.Term(r.record.Commit) // The commit index is within the log.
	return at.Term > newest || at.Index >= r.log.start().Index && !r.log.has(at)
}

func (r *Replica) contradictedBy(m *pb.Message) bool {
	switch {
	case m.GetTerm() < r.record.Term:
		return false
	case m.GetType() == pb.MsgSnap:
		return r.contradicts(Position{m.Snapshot.Metadata.GetTerm(), m.Snapshot.Metadata.GetIndex()})
	default:
		return m.GetType() == pb.MsgApp && (r.contradicts(Position{m.GetLogTerm(), m.GetIndex()}) ||
			slices.ContainsFunc(m.Entries, func(e *pb.Entry) bool { return r.contradicts(PositionOf(e)) }))
	}
}

// gateProblem says why the gate holds the replica back.
func (r *Replica) gateProblem() string {
	const wayOut = "; if that data is gone for good, see `vouch admin cluster recover --help`"
	switch f := r.finding; {
	case r.loss != nil && len(f.silent) > 0:
		return fmt.Sprintf("has lost commits that %s has seen, and waits for %s", r.loss.Witness, strings.Join(f.silent, " and ")) + wayOut
	case r.loss != nil:
		return fmt.Sprintf("has lost commits that %s has seen, so its disks have gone back", r.loss.Witness) + wayOut
	case r.raft != nil:
		return fmt.Sprintf("restarted, and needs a leader that has log entry %d of term %d", r.floor.Index, r.floor.Term) + wayOut
	case !isMember(f.members, r.Self):
		return "waiting to be added to the group"
	case f.lost != nil:
		return fmt.Sprintf("a majority lost their disks (%s), so acknowledged commits may be missing", strings.Join(f.lost, ", ")) + wayOut
	case len(f.silent) == 0:
		return "is starting"
	default:
		return fmt.Sprintf("restarted, and cannot trust its disk until it hears from %s", strings.Join(f.silent, " and ")) + wayOut
	}
}
