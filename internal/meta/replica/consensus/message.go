package consensus

import (
	"fmt"
	"hash/fnv"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"vouch/internal/wire"
)

// idOf gives a server one Raft id for all time, which the gate makes safe.
// It stays clear of zero and of the library's reserved ids.
func idOf(name string) uint64 {
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return hash.Sum64()>>2 + 1
}

// EncodeEntry returns an entry as it is sent and stored.
func EncodeEntry(e *pb.Entry) *wire.RaftEntry {
	return &wire.RaftEntry{Term: e.GetTerm(), ChangesMembers: e.GetType() == pb.EntryConfChange, Data: e.Data}
}

// DecodeEntry reverses EncodeEntry.
func DecodeEntry(index uint64, e *wire.RaftEntry) *pb.Entry {
	box := &struct { // One allocation for the entry and what it points to.
		pb.Entry
		at Position
	}{at: Position{e.Term, index}}
	box.Term, box.Index, box.Data = &box.at.Term, &box.at.Index, e.Data
	if e.ChangesMembers {
		box.Type = pb.EntryConfChange.Enum()
	}
	return &box.Entry
}

func encodeMessage(m *pb.Message) *wire.RaftMessage {
	out := &wire.RaftMessage{
		Type: int32(m.GetType()), Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(),
		Commit: m.GetCommit(), Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Context: m.Context,
		Entries: make([]*wire.RaftEntry, len(m.Entries)),
	}
	for i, e := range m.Entries {
		out.Entries[i] = EncodeEntry(e)
	}
	return out
}

func decodeMessage(from, to uint64, m *wire.RaftMessage) *pb.Message {
	box := &struct {
		pb.Message
		from, to uint64
	}{from: from, to: to}
	box.Type, box.From, box.To = (*pb.MessageType)(&m.Type), &box.from, &box.to
	box.Term, box.LogTerm, box.Index, box.Commit = &m.Term, &m.LogTerm, &m.Index, &m.Commit
	box.Reject, box.RejectHint, box.Context = &m.Reject, &m.RejectHint, m.Context
	box.Entries = make([]*pb.Entry, len(m.Entries))
	for i, e := range m.Entries {
		box.Entries[i] = DecodeEntry(m.Index+1+uint64(i), e)
	}
	return &box.Message
}

// change is one step of membership, with the whole membership that results.
type change struct {
	*wire.RaftMembers
	step *pb.ConfChange
}

func parseChange(e *pb.Entry) (c change, ok bool) {
	if e.GetType() != pb.EntryConfChange {
		return c, false
	}
	c = change{&wire.RaftMembers{}, &pb.ConfChange{}}
	err := proto.Unmarshal(e.Data, c.step)
	if err == nil {
		err = c.UnmarshalVT(c.step.Context)
	}
	if err != nil { // Only this package writes them, and they are checksummed.
		panic(fmt.Sprintf("membership entry %d: %v", e.GetIndex(), err))
	}
	return c, true
}

// MembersAfter returns the membership that an entry sets, or nil.
func MembersAfter(e *pb.Entry) *wire.RaftMembers {
	c, _ := parseChange(e)
	return c.RaftMembers
}

func isMember(m *wire.RaftMembers, name string) bool {
	return slices.Contains(m.GetVoters(), name) || slices.Contains(m.GetLearners(), name)
}

func setAt(m *wire.RaftMembers) Position { return Position{m.GetTerm(), m.GetIndex()} }

func everyone(m *wire.RaftMembers) []string { return slices.Concat(m.GetVoters(), m.GetLearners()) }

func confState(m *wire.RaftMembers) *pb.ConfState {
	state := &pb.ConfState{AutoLeave: new(false)}
	for _, name := range m.GetVoters() {
		state.Voters = append(state.Voters, idOf(name))
	}
	for _, name := range m.GetLearners() {
		state.Learners = append(state.Learners, idOf(name))
	}
	return state
}

func snapshotAt(at Position, members *wire.RaftMembers) *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Term: &at.Term, Index: &at.Index, ConfState: confState(members)}}
}
