package consensus

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"vouch/internal/wire"
)

// ErrGap means that stored entries are missing, which only damage explains.
var ErrGap = errors.New("the Raft log has a gap")

// log is the library's view of storage. It changes when a Write is issued, not
// when it completes: the library counts nothing as durable until Written.
type log struct {
	read    LogReader
	initial *pb.HardState

	terms []Position // The entry before the log, then the first of each term.
	last  Position
	bytes uint64 // Roughly what the entries take.

	tail      []*pb.Entry // The newest entries: at least all that may not be stored yet.
	tailBytes uint64

	applied Position
	members *wire.RaftMembers // As of applied.
	changes []change          // Those after applied.
}

// entryOverhead is about what an entry takes beside its data.
const entryOverhead = 128

func sizeOf(e *pb.Entry) uint64 { return uint64(len(e.Data)) + entryOverhead }

// load indexes the stored log.
func (l *log) load(s Stored) error {
	l.reset(Position{s.Record.GetStartTerm(), s.Record.GetStartIndex()}, s.Members)
	l.applied = s.Applied
	whole := true
	err := l.read(l.last.Index+1, func(e *pb.Entry) bool {
		if whole = e.GetIndex() == l.last.Index+1; whole {
			l.index(e)
		}
		return whole
	})
	if err == nil && (!whole || s.Applied.Index < l.start().Index) {
		return fmt.Errorf("%w near entry %d", ErrGap, l.last.Index)
	}
	return err
}

func (l *log) reset(at Position, members *wire.RaftMembers) {
	*l = log{read: l.read, terms: []Position{at}, last: at, applied: at, members: members}
}

func (l *log) start() Position { return l.terms[0] }

func (l *log) has(at Position) bool {
	term, err := l.Term(at.Index)
	return err == nil && term == at.Term
}

func (l *log) index(e *pb.Entry) {
	at := PositionOf(e)
	if at.Term != l.last.Term {
		l.terms = append(l.terms, at)
	}
	l.last = at
	l.bytes += sizeOf(e)
	if c, ok := parseChange(e); ok && at.Index > l.applied.Index {
		l.changes = append(l.changes, c)
	}
}

// append adds entries, replacing any at or after the first.
func (l *log) append(entries []*pb.Entry) {
	if first := entries[0].GetIndex(); first <= l.last.Index {
		l.terms = slices.DeleteFunc(l.terms, func(p Position) bool { return p.Index >= first })
		l.changes = slices.DeleteFunc(l.changes, func(c change) bool { return c.Index >= first })
		kept := len(l.tail) - min(len(l.tail), int(l.last.Index-first+1))
		for _, e := range l.tail[kept:] {
			l.tailBytes -= sizeOf(e)
		}
		l.tail = slices.Clip(l.tail[:kept]) // Slices handed out earlier must not change.
		l.last = Position{l.terms[len(l.terms)-1].Term, first - 1}
	}
	for _, e := range entries {
		l.index(e)
		l.tailBytes += sizeOf(e)
	}
	l.tail = append(l.tail, entries...)
}

// evict forgets applied entries that everyone has, or that exceed the budget.
func (l *log) evict(replicated, budget uint64) {
	for len(l.tail) > 0 {
		index := l.tail[0].GetIndex()
		if index > l.applied.Index || index > replicated && l.tailBytes <= budget {
			return
		}
		l.tailBytes -= sizeOf(l.tail[0])
		l.tail = l.tail[1:]
	}
}

// truncate makes the log start after an applied entry.
func (l *log) truncate(index uint64) {
	l.bytes -= l.bytes / (l.last.Index - l.start().Index) * (index - l.start().Index)
	l.terms = l.terms[l.runOf(index):]
	l.terms[0].Index = index
}

func (l *log) runOf(index uint64) int {
	return sort.Search(len(l.terms), func(i int) bool { return l.terms[i].Index > index }) - 1
}

func (l *log) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return l.initial, confState(l.members), nil
}

func (l *log) FirstIndex() (uint64, error) { return l.start().Index + 1, nil }
func (l *log) LastIndex() (uint64, error)  { return l.last.Index, nil }

func (l *log) Term(index uint64) (uint64, error) {
	switch {
	case index < l.start().Index:
		return 0, raft.ErrCompacted
	case index > l.last.Index:
		return 0, raft.ErrUnavailable
	}
	return l.terms[l.runOf(index)].Term, nil
}

// Entries may stop short of hi, as if at the size limit.
func (l *log) Entries(lo, hi, maxSize uint64) ([]*pb.Entry, error) {
	if lo <= l.start().Index {
		return nil, raft.ErrCompacted
	}
	var size uint64
	tailStart := l.last.Index + 1 - uint64(len(l.tail))
	if lo >= tailStart {
		entries := l.tail[lo-tailStart : hi-tailStart]
		for i, e := range entries {
			if size += sizeOf(e); size > maxSize && i > 0 {
				return entries[:i:i], nil
			}
		}
		return slices.Clip(entries), nil
	}
	var entries []*pb.Entry
	err := l.read(lo, func(e *pb.Entry) bool {
		size += sizeOf(e)
		if e.GetIndex() != lo+uint64(len(entries)) || size > maxSize && entries != nil {
			return false
		}
		entries = append(entries, e)
		return e.GetIndex()+1 < min(hi, tailStart)
	})
	if err == nil && entries == nil {
		err = fmt.Errorf("%w at entry %d", ErrGap, lo)
	}
	if err != nil {
		panic(ReadError{err})
	}
	return entries, nil
}

// Snapshot only names a position. What is sent is at least as new.
func (l *log) Snapshot() (*pb.Snapshot, error) { return snapshotAt(l.applied, l.members), nil }
