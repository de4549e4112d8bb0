package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"vouch/internal/wire"
)

const chunkBytes = 1 << 20

// Export is a frozen copy of a group's state, read a chunk at a time.
type Export struct {
	store  *Store
	Header *wire.RaftSnapshotHeader
	iter   *pebble.Iterator
}

// Export freezes a group's state. Close it afterwards. No snapshot may be
// installed in the group during this call.
func (s *Store) Export(group uint32, leaderTerm uint64) (*Export, error) {
	view := s.View(group)
	defer view.Close()
	return view.export(leaderTerm)
}

func (s *State) export(leaderTerm uint64) (*Export, error) {
	stored, err := load(s.from, s.group)
	if err != nil {
		return nil, s.store.check(err)
	}
	if stored.Members == nil {
		return nil, errors.New("the replica has been erased")
	}
	iter, err := s.from.NewIter(&pebble.IterOptions{LowerBound: userStart(s.group), UpperBound: stateEnd(s.group)})
	if err != nil {
		return nil, s.store.check(err)
	}
	iter.First()
	return &Export{s.store, &wire.RaftSnapshotHeader{
		Group: s.group, LeaderTerm: leaderTerm, Term: stored.Applied.Term, Index: stored.Applied.Index, Members: stored.Members,
	}, iter}, nil
}

// Next returns the next chunk.
func (e *Export) Next() (*wire.RaftSnapshotChunk, error) {
	chunk := &wire.RaftSnapshotChunk{}
	for size := 0; e.iter.Valid() && size < chunkBytes; e.iter.Next() {
		value, err := e.iter.ValueAndErr()
		if err != nil {
			return nil, e.store.check(err)
		}
		chunk.Keys = append(chunk.Keys, slices.Clone(e.iter.Key()[userKeyOffset:]))
		chunk.Values = append(chunk.Values, slices.Clone(value))
		size += len(e.iter.Key()) + len(value)
	}
	chunk.Last = !e.iter.Valid()
	return chunk, e.store.check(e.iter.Error())
}

// Close releases the copy.
func (e *Export) Close() { _ = e.iter.Close() } // Next has reported any error.

// Import is a snapshot being received into table files.
type Import struct {
	Header *wire.RaftSnapshotHeader
	tables
}

// Import starts receiving a snapshot. Discard it afterwards.
func (s *Store) Import(h *wire.RaftSnapshotHeader) (*Import, error) {
	in := &Import{h, tables{store: s}}
	members, err := h.Members.MarshalVT()
	return in, errors.Join(err, in.set(appliedKey(h.Group), link{0, h.Index, h.Term}.encode()), in.set(membersKey(h.Group), members))
}

// Add takes the next chunk.
func (in *Import) Add(chunk *wire.RaftSnapshotChunk) error {
	if len(chunk.Keys) != len(chunk.Values) {
		return fmt.Errorf("a snapshot chunk has %d keys and %d values", len(chunk.Keys), len(chunk.Values))
	}
	key := userStart(in.Header.Group)
	for i := range chunk.Keys {
		key = append(key[:userKeyOffset], chunk.Keys[i]...)
		if err := in.set(key, chunk.Values[i]); err != nil {
			return err
		}
	}
	if chunk.Last {
		return errors.Join(in.cut(), in.store.Err())
	}
	return errors.Join(in.cutIfFull(), in.store.Err())
}

func (in *Import) set(key, value []byte) error { return in.current().Set(key, value) }

// Install atomically and durably replaces the group's state with the snapshot.
func (in *Import) Install() error {
	s, group := in.store, in.Header.Group
	_, err := s.db.IngestAndExcise(context.Background(), in.paths, nil, nil, pebble.KeyRange{Start: appliedKey(group), End: stateEnd(group)})
	if err != nil {
		s.fail(fmt.Errorf("install a snapshot of group %d: %w", group, err))
	}
	return s.Err()
}
