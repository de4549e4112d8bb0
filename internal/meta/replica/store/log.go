package store

import (
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"
	pb "go.etcd.io/raft/v3/raftpb"

	"vouch/internal/meta/replica/consensus"
	"vouch/internal/wire"
)

// GroupWrite is a Write and the group that it belongs to.
type GroupWrite struct {
	Group uint32
	*consensus.Write
}

// Write stores changes to any number of groups with one fsync. Their snapshots
// must be installed already. Calls must not overlap.
func (s *Store) Write(writes []GroupWrite) error {
	batch := s.db.NewBatch()
	for _, w := range writes {
		if w.Erase {
			_ = batch.DeleteRange(appliedKey(w.Group), stateEnd(w.Group), nil)
		}
		for _, span := range w.Drop {
			_ = batch.DeleteRange(logKey(w.Group, span.First), logKey(w.Group, span.End), nil)
		}
		for _, e := range w.Entries {
			put(batch, logKey(w.Group, e.GetIndex()), consensus.EncodeEntry(e))
		}
		if w.Record != nil {
			put(batch, groupKey(recordKind, w.Group), w.Record)
		}
	}
	return s.commitDurably(batch)
}

func (s *Store) commitDurably(batch *pebble.Batch) error {
	defer batch.Close()
	_ = batch.Merge(writesKey, link{from: s.writes, to: s.writes + 1}.encode(), nil)
	s.writes++
	return s.check(batch.Commit(pebble.Sync))
}

// Log returns a reader of one group's entries.
func (s *Store) Log(group uint32) consensus.LogReader {
	return func(from uint64, visit func(*pb.Entry) bool) error {
		var malformed error
		err := scan(s.db, logKey(group, from), logKey(group, math.MaxUint64), false, func(key, value []byte) bool {
			var entry wire.RaftEntry
			malformed = entry.UnmarshalVT(value)
			return malformed == nil && visit(consensus.DecodeEntry(indexOf(key), &entry))
		})
		return s.check(errors.Join(err, malformed))
	}
}
