package consensus

import (
	"cmp"

	pb "go.etcd.io/raft/v3/raftpb"

	"vouch/internal/wire"
)

// Position names a log entry.
type Position struct{ Term, Index uint64 }

// Genesis is where every group's log begins, with an empty state.
var Genesis = Position{1, 1}

// Before reports whether a log ending at p is less up to date than one ending at q.
func (p Position) Before(q Position) bool {
	return cmp.Or(cmp.Compare(p.Term, q.Term), cmp.Compare(p.Index, q.Index)) < 0
}

// PositionOf returns where an entry stands.
func PositionOf(e *pb.Entry) Position { return Position{e.GetTerm(), e.GetIndex()} }

func later(p, q Position) Position {
	if p.Before(q) {
		return q
	}
	return p
}

// Effects takes what a replica wants done. No method may call the replica.
type Effects interface {
	Send(to string, m *wire.RaftMessage)
	Write(*Write)
	Apply(*Apply)
	// SendSnapshot asks that the applied state be given to the peer's
	// ReceiveSnapshot, and that SnapshotSent be called afterwards.
	SendSnapshot(to string, leaderTerm uint64)
	// Confirmed answers Confirm: reads are safe once index is applied.
	Confirmed(id, index uint64)
}

// Write is one change to a replica's storage. Its fields act in order.
type Write struct {
	// Install replaces the state with the snapshot just received. A crash may
	// separate it from the rest: Restore copes.
	Install *wire.RaftSnapshotHeader
	Erase   bool // Delete the state.
	Drop    []Span
	Entries []*pb.Entry
	Record  *wire.RaftRecord

	afterwards []*pb.Message
	reports    []report
}

// Span is the log entries from First up to, and without, End.
type Span struct{ First, End uint64 }

type report struct {
	to string
	*wire.RaftReport
}

func (w *Write) empty() bool {
	return w.Install == nil && !w.Erase && w.Drop == nil && w.Entries == nil && w.Record == nil
}

// Apply is a run of committed entries, perhaps none.
type Apply struct {
	Entries []*pb.Entry
	// Leading says whether, after these entries, this replica leads and has
	// applied all that earlier leaders committed.
	Leading bool
	// CaughtUp says whether the state may be read after these entries.
	CaughtUp bool

	afterwards []*pb.Message
}

// Command returns what was proposed in an entry, or nil if Raft made the entry.
func Command(e *pb.Entry) []byte {
	if e.GetType() != pb.EntryNormal || len(e.Data) == 0 {
		return nil
	}
	return e.Data
}

// Stored is what a replica finds on its disk, apart from the log.
type Stored struct {
	Record  *wire.RaftRecord // Nil if there is none.
	Applied Position
	Members *wire.RaftMembers // As of Applied. Nil without a state.
}

// Founded returns what a founding member starts from. A lost disk is the
// oldest possible disk, so it starts from the same.
func Founded(voters []string, lost bool) Stored {
	return Stored{
		Record:  &wire.RaftRecord{Term: Genesis.Term, StartTerm: Genesis.Term, StartIndex: Genesis.Index, Lost: lost},
		Applied: Genesis,
		Members: &wire.RaftMembers{Term: Genesis.Term, Index: Genesis.Index, Voters: voters},
	}
}

// LogReader visits a replica's stored entries from an index on, until visit
// returns false. visit may keep them.
type LogReader func(from uint64, visit func(*pb.Entry) bool) error

// ReadError is what a replica panics with when its LogReader fails in the
// middle of a Raft step, which cannot be undone. Discard the replica.
type ReadError struct{ Err error }

func (e ReadError) Error() string { return "read the Raft log: " + e.Err.Error() }
func (e ReadError) Unwrap() error { return e.Err }
