package consensus

import (
	"encoding/binary"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"vouch/internal/wire"
)

var wholeLog = Span{0, math.MaxUint64}

// Flush hands everything that is due to the Effects.
func (r *Replica) Flush() {
	for {
		if r.raft != nil && r.raft.HasReady() {
			r.takeReady(r.raft.Ready())
		} else if !r.recordChanged && r.inquiries == nil && r.write.empty() {
			return
		}
		r.issueWrite()
	}
}

func (r *Replica) takeReady(ready raft.Ready) {
	if hard := ready.HardState; !raft.IsEmptyHardState(hard) {
		r.recordChanged = r.recordChanged || hard.GetTerm() != r.record.Term || hard.GetVote() != r.record.Vote
		r.record.Term, r.record.Vote, r.record.Commit = hard.GetTerm(), hard.GetVote(), hard.GetCommit()
	}
	if !raft.IsEmptySnap(ready.Snapshot) {
		r.write.Install, r.installing = r.offered, true
		r.restartLog(Position{r.offered.Term, r.offered.Index}, r.offered.Members)
	}
	if len(ready.Entries) > 0 {
		end := r.log.last.Index + 1
		r.log.append(ready.Entries)
		if r.log.last.Index+1 < end {
			r.write.Drop = append(r.write.Drop, Span{r.log.last.Index + 1, end})
		}
		r.write.Entries = ready.Entries
	}
	// The commit index is otherwise not worth a write, but the gate must be
	// told which membership is committed.
	r.recordChanged = r.recordChanged || ready.HardState != nil && len(r.log.changes) > 0
	r.checkFloor()
	if ready.SoftState != nil {
		r.changeState(ready.SoftState)
	}
	var apply *Apply
	for _, m := range ready.Messages {
		switch m.GetType() {
		case pb.MsgStorageAppend:
			r.write.afterwards = append(r.write.afterwards, m.Responses...)
		case pb.MsgStorageApply:
			r.handedTerm = m.Entries[len(m.Entries)-1].GetTerm()
			apply = &Apply{Entries: m.Entries, CaughtUp: r.handedTerm >= r.firstTerm, afterwards: m.Responses}
		case pb.MsgVote: // A candidate's report must cover every vote it may get.
			r.write.afterwards = append(r.write.afterwards, m)
		default:
			r.send(m)
		}
	}
	r.issueApply(apply)
	for _, read := range ready.ReadStates {
		r.effects.Confirmed(binary.BigEndian.Uint64(read.RequestCtx), read.Index)
	}
}

func (r *Replica) restartLog(at Position, members *wire.RaftMembers) {
	r.log.reset(at, members)
	r.learnNames(members)
	r.write.Drop = []Span{wholeLog}
	r.record.RemovedBy, r.recordChanged = nil, true
}

func (r *Replica) send(m *pb.Message) {
	to := r.names[m.GetTo()]
	if m.GetType() == pb.MsgSnap {
		r.effects.SendSnapshot(to, m.GetTerm())
		return
	}
	out := encodeMessage(m)
	switch m.GetType() {
	case pb.MsgHeartbeat:
		out.Replicated = r.replicated
	case pb.MsgHeartbeatResp:
		out.Fit = r.fit()
	case pb.MsgApp:
		// Announcing each commit would double the messages. The next entries
		// announce it too, and usually come before the next tick.
		r.deferred = slices.DeleteFunc(r.deferred, func(d addressed) bool { return d.to == to })
		if r.repeatsProbe(m) {
			out.Entries = nil
		}
		if len(out.Entries) == 0 {
			r.deferred = append(r.deferred, addressed{to, out})
			return
		}
	default:
	}
	r.effects.Send(to, out)
}

// repeatsProbe reports entries that the library sends again only because a beat was answered. Beats
// overtake entries, so on a thin link the copies would come faster than they leave. The position alone will do.
func (r *Replica) repeatsProbe(m *pb.Message) (repeats bool) {
	c := r.peers[m.GetTo()]
	if c == nil || len(m.Entries) == 0 {
		return false
	}
	if first := PositionOf(m.Entries[0]); first != c.lastSent {
		c.lastSent = first
		return false
	}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		repeats = repeats || id == m.GetTo() && progress.State == tracker.StateProbe
	})
	return repeats
}

// Urgent reports a small message that is not to wait behind entries.
func Urgent(m *wire.RaftMessage) bool {
	return m.Inquiry == 0 && m.Report == nil && pb.MessageType(m.Type) != pb.MsgApp
}

type addressed struct {
	to      string
	message *wire.RaftMessage
}

func (r *Replica) sendDeferred() {
	for _, d := range r.deferred {
		r.effects.Send(d.to, d.message)
	}
	r.deferred = nil
}

func (r *Replica) issueWrite() {
	for _, asked := range r.inquiries {
		r.write.reports = append(r.write.reports, report{asked.to, r.report(asked.Inquiry)})
	}
	if r.recordChanged {
		r.record.StartTerm, r.record.StartIndex = r.log.start().Term, r.log.start().Index
		r.write.Record = r.record.CloneVT()
	}
	w := r.write
	r.write, r.recordChanged, r.inquiries = Write{}, false, nil
	switch {
	case !w.empty():
		r.writing++
		r.newest = new(w)
		r.effects.Write(r.newest)
	case r.writing > 0: // Nothing to store, so only the earlier writes matter.
		r.newest.afterwards = append(r.newest.afterwards, w.afterwards...)
		r.newest.reports = append(r.newest.reports, w.reports...)
	default:
		r.release(&w)
	}
}

// Written says that a Write, and all before it, is durable.
func (r *Replica) Written(w *Write) {
	r.writing--
	if w.Install != nil {
		r.installing = false
	}
	r.release(w)
}

func (r *Replica) release(w *Write) {
	for _, m := range w.afterwards {
		if m.GetTo() == r.id {
			r.step(m)
		} else {
			r.send(m)
		}
	}
	for _, report := range w.reports {
		r.effects.Send(report.to, &wire.RaftMessage{Report: report.RaftReport})
	}
}

func (r *Replica) issueApply(apply *Apply) {
	leading := r.state == raft.StateLeader && r.handedTerm == r.record.Term
	if apply == nil {
		if leading == r.leading {
			return
		}
		apply = &Apply{}
	}
	apply.Leading, r.leading = leading, leading
	r.applying++
	r.effects.Apply(apply)
}

// Applied says that an Apply has run.
func (r *Replica) Applied(a *Apply) {
	r.applying--
	if len(a.Entries) == 0 {
		return
	}
	r.log.applied = PositionOf(a.Entries[len(a.Entries)-1])
	for len(r.log.changes) > 0 && r.log.changes[0].Index <= r.log.applied.Index {
		r.log.members = r.log.changes[0].RaftMembers
		r.learnNames(r.log.members)
		r.raft.ApplyConfChange(r.log.changes[0].step)
		r.log.changes = r.log.changes[1:]
	}
	for _, m := range a.afterwards {
		_ = r.raft.Step(m) // Cannot fail.
	}
}

// trimLog drops entries that nobody needs, or that cost too much to keep.
func (r *Replica) trimLog() {
	l := &r.log
	l.evict(r.replicated, cacheBytes)
	start := l.start().Index
	if l.bytes < r.TruncateBytes || l.last.Index == start || r.installing {
		return
	}
	average := max(1, l.bytes/(l.last.Index-start))
	upTo := min(l.applied.Index, max(r.replicated, l.last.Index-min(l.last.Index, r.RetainBytes/average)))
	if upTo > start && (upTo-start)*average >= r.TruncateBytes {
		l.evict(upTo, cacheBytes)
		l.truncate(upTo)
		r.write.Drop, r.recordChanged = append(r.write.Drop, Span{start + 1, upTo + 1}), true
	}
}
