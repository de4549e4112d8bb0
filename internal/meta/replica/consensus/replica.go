package consensus

import (
	"encoding/binary"
	"errors"
	"io"
	stdlog "log"
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"vouch/internal/wire"
)

// Config describes a replica.
type Config struct {
	Self string
	Rand *rand.Rand // Must differ from one start to the next.
	Log  LogReader
	// Before is the Memory of the replica that ran last, if any. It is dropped once this one has caught up.
	Before *wire.RaftReport
	// TruncateBytes of log that every member has are deleted at once.
	TruncateBytes uint64
	// RetainBytes of log are kept for a member that is behind. Past that, it
	// will need a snapshot.
	RetainBytes uint64
}

const (
	messageBytes = 1 << 20
	cacheBytes   = 4 << 20
	// backlogBytes of unapplied entries make a replica refuse more.
	backlogBytes = 32 << 20
)

// ErrOverloaded means that too much is proposed and not yet applied.
var ErrOverloaded = errors.New("too many commands are waiting to be committed")

// Replica is one server's part in one group. It is not safe for concurrent use.
type Replica struct {
	Config
	effects Effects
	id      uint64
	names   map[uint64]string

	raft   *raft.RawNode // Nil until the gate lets the replica in.
	state  raft.StateType
	leader uint64
	log    log
	record *wire.RaftRecord

	gate
	steering
	placement  Placement
	ticks      uint64
	ledTicks   int // In a row, with a leader.
	countdown  int // Ticks until the election timer fires.
	aside      bool
	replicated uint64 // Every member has the log up to here.

	write         Write // Being put together.
	recordChanged bool
	inquiries     []report // To answer in the next Flush.
	deferred      []addressed
	offered       *wire.RaftSnapshotHeader
	installing    bool
	writing       int
	newest        *Write // The last one issued.
	applying      int
	handedTerm    uint64 // The term of the last entry handed out to apply.
	leading       bool   // What the last Apply said.
}

// Restore returns a replica, gated, from what its disk holds.
func Restore(cfg Config, stored Stored, effects Effects) (*Replica, error) {
	r := &Replica{Config: cfg, effects: effects, id: idOf(cfg.Self), names: map[uint64]string{}, record: &wire.RaftRecord{}}
	if stored.Record != nil {
		r.record = stored.Record.CloneVT()
	}
	r.log.read = cfg.Log
	if err := r.log.load(stored); err != nil {
		return nil, err
	}
	if !r.log.has(stored.Applied) { // A crash came just after a snapshot was installed.
		r.restartLog(stored.Applied, stored.Members)
	}
	r.record.Term = max(r.record.Term, r.log.last.Term)
	r.record.Commit = min(max(r.record.Commit, stored.Applied.Index), r.log.last.Index)
	r.learnNames(stored.Members)
	r.closeGate()
	r.Flush()
	r.considerReports()
	return r, nil
}

func (r *Replica) startRaft() {
	r.log.initial = &pb.HardState{Term: new(r.record.Term), Vote: new(r.record.Vote), Commit: new(r.record.Commit)}
	r.raft, _ = raft.NewRawNode(&raft.Config{ // Cannot fail: it panics instead.
		ID:                        r.id,
		Storage:                   &r.log,
		Applied:                   r.log.applied.Index,
		ElectionTick:              leaseTicks,
		HeartbeatTick:             1,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             messageBytes,
		MaxCommittedSizePerReady:  4 * messageBytes,
		MaxUncommittedEntriesSize: backlogBytes / 2,
		MaxInflightMsgs:           256,
		MaxInflightBytes:          4 * messageBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    &raft.DefaultLogger{Logger: stdlog.New(io.Discard, "", 0)},
	})
	r.checkFloor()
	r.campaignSoon()
}

func (r *Replica) learnNames(members *wire.RaftMembers) {
	for _, name := range everyone(members) {
		r.names[idOf(name)] = name
	}
}

// Tick advances time by TickInterval. A server that stands aside gives up leadership.
func (r *Replica) Tick(placement Placement, aside bool) {
	r.Flush()
	r.sendDeferred()
	r.ticks++
	r.placement, r.aside = placement, aside
	r.tickAcquittal()
	switch {
	case r.leaveSolitude():
	case r.state == raft.StateLeader:
		r.steer()
		r.raft.Tick()
		if r.passedWitnessed() {
			r.inquire()
		}
	case r.leader == raft.None || r.floor != Position{} || r.passedWitnessed():
		r.considerReports()
		r.inquire()
	}
	if r.raft != nil && r.state != raft.StateLeader {
		r.tickElection()
	}
	r.trimLog()
}

// Receive takes a message from a peer, and keeps it.
func (r *Replica) Receive(from string, m *wire.RaftMessage) {
	switch {
	case m.Inquiry != 0:
		r.inquiries = append(r.inquiries, report{from, &wire.RaftReport{Inquiry: m.Inquiry}})
	case m.Report != nil:
		if m.Report.Inquiry == r.inquiry {
			r.Flush()
			r.reports[from] = m.Report
			r.Witness(m.Report.Witnessed)
			r.considerReports()
		}
	case r.raft == nil:
		r.caller = from
	case r.doubtsSolitude(from, m.Term):
	case len(m.Entries) > 0 && r.log.tailBytes > backlogBytes && r.busy():
		// Dropped: the leader will send them again.
	case slices.Contains(peerMessages, pb.MessageType(m.Type)):
		id := idOf(from)
		r.names[id] = from
		if kind := pb.MessageType(m.Type); kind == pb.MsgHeartbeat {
			r.replicated = m.Replicated
		} else if kind == pb.MsgHeartbeatResp && r.state == raft.StateLeader {
			r.noteHeartbeatReply(id, m.Fit)
		}
		r.step(decodeMessage(id, r.id, m))
	}
}

var peerMessages = []pb.MessageType{
	pb.MsgApp, pb.MsgAppResp, pb.MsgHeartbeat, pb.MsgHeartbeatResp,
	pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgTimeoutNow,
}

func (r *Replica) step(m *pb.Message) {
	switch contradicted := r.contradictedBy(m); {
	case contradicted && r.resists(m.GetTerm()):
	case contradicted:
		r.erase(nil)
	case !r.belowFloor(m) && !r.countsOwnRemoval(m):
		r.timeMessage(m)
		_ = r.raft.Step(m) // Fails only for a reply from someone who is no longer a member.
	}
}

// ReceiveSnapshot offers a copy of the leader's state, and flushes. If the
// replica wants it, a Write installs it. It returns false if the replica cannot
// decide yet, and the offer should be repeated.
func (r *Replica) ReceiveSnapshot(from string, h *wire.RaftSnapshotHeader) bool {
	if r.Flush(); r.raft == nil || r.applying > 0 || r.installing {
		return false
	}
	r.names[idOf(from)], r.offered = from, h
	r.step(&pb.Message{
		Type: pb.MsgSnap.Enum(), From: new(idOf(from)), To: new(r.id), Term: new(h.LeaderTerm),
		Snapshot: snapshotAt(Position{h.Term, h.Index}, h.Members),
	})
	r.Flush()
	r.offered = nil
	return true
}

// SnapshotSent ends a SendSnapshot.
func (r *Replica) SnapshotSent(to string, ok bool) {
	status := raft.SnapshotFailure
	if ok {
		status = raft.SnapshotFinish
	}
	if r.raft != nil {
		r.raft.ReportSnapshot(idOf(to), status)
	}
}

// Accepting reports whether Propose may be called. A leader refuses briefly
// while it hands over, and while membership changes: the gate relies on that.
func (r *Replica) Accepting() bool {
	r.Flush()
	return r.state == raft.StateLeader && len(r.log.changes) == 0 && r.raft.BasicStatus().LeadTransferee == raft.None
}

// Propose appends non-empty commands to the log, and returns the first one's
// position. A command is committed if an entry at its position is applied.
func (r *Replica) Propose(commands [][]byte) (Position, error) {
	entries := make([]*pb.Entry, len(commands))
	for i, command := range commands {
		entries[i] = &pb.Entry{Data: command}
	}
	first := Position{r.record.Term, r.log.last.Index + 1}
	if r.raft.Step(&pb.Message{Type: pb.MsgProp.Enum(), From: &r.id, Entries: entries}) != nil {
		return Position{}, ErrOverloaded
	}
	return first, nil
}

// Confirm asks a quorum whether this replica, which is Leading, still is.
// Effects.Confirmed answers, unless the term ends first.
func (r *Replica) Confirm(id uint64) { r.raft.ReadIndex(binary.BigEndian.AppendUint64(nil, id)) }

func (r *Replica) busy() bool { return r.writing > 0 || r.applying > 0 }

// caughtUp reports whether all that was committed before this start is applied.
func (r *Replica) caughtUp() bool {
	return r.raft != nil && r.log.applied.Term >= r.firstTerm && !r.installing
}

func (r *Replica) hosted() bool {
	return r.log.members != nil || r.raft != nil || slices.Contains(r.placement.Servers, r.Self)
}

// Leads reports whether this replica believes that it is the leader.
func (r *Replica) Leads() bool { return r.state == raft.StateLeader }

// Leading repeats what the last Apply said.
func (r *Replica) Leading() bool { return r.leading }

// Status is a replica's view of itself.
type Status struct {
	Hosted          bool // It holds the group's state, or should.
	CaughtUp        bool // Its state may be read.
	Leader          string
	Members         *wire.RaftMembers
	Term            uint64
	Commit, Applied uint64
}

// Status describes the replica as of the last Flush.
func (r *Replica) Status() Status {
	return Status{r.hosted(), r.caughtUp(), r.names[r.leader], r.log.members, r.record.Term, r.record.Commit, r.log.applied.Index}
}

// Problem says why the replica is not serving, or returns "".
func (r *Replica) Problem() string {
	switch {
	case r.raft == nil || r.loss != nil || r.floor != Position{} && r.leader == raft.None:
		return r.gateProblem()
	case r.leader == raft.None:
		return "has no leader: a majority of its servers may be down or cut off"
	case !r.caughtUp() || r.record.Lost:
		return "is catching up"
	default:
		return ""
	}
}
