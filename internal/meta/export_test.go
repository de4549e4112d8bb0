package meta

import (
	"bytes"
	"context"
	"slices"

	"vouch/internal/meta/folder"
	"vouch/internal/meta/kv"
	"vouch/internal/meta/pages"
	"vouch/internal/wire"
)

// StoredRunningNs is a shard's running clock as this replica last saw it move.
func (s *Server) StoredRunningNs(shard uint32) (ns int64, hosted bool) {
	m := s.shard(shard)
	if m == nil {
		return 0, false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.running.storedNs, true
}

// CommandFormat is the format that a shard's next command would have.
func (s *Server) CommandFormat(shard uint32) uint32 { return s.commandFormat(shard) }

// DamageAfterForgetting runs forgetMended, and returns the folders of a shard that still have a record.
func (s *Server) DamageAfterForgetting(ctx context.Context, shard uint32) (folders []uint64, _ error) {
	s.forgetMended(ctx)
	list, err := readShard(ctx, s, shard, func(r kv.Reader) (*wire.Stops, error) { return folder.Stops(r, nil) })
	for _, b := range list.GetStops() {
		folders = append(folders, b.Folder)
	}
	return folders, err
}

// Exported returns a group's keys and values, as a backup would get them.
func (s *Server) Exported(ctx context.Context, group uint32) (entries []pages.Entry, _ error) {
	err := s.host.Export(ctx, group, func(_ context.Context, _ []byte, next func() (*wire.RaftSnapshotChunk, error)) error {
		for {
			chunk, err := next()
			for i, key := range chunk.GetKeys() {
				entries = append(entries, pages.Entry{Key: bytes.Clone(key), Value: bytes.Clone(chunk.Values[i])})
			}
			if err != nil || chunk.Last {
				return err
			}
		}
	})
	return slices.Collect(pages.Join(slices.Values(entries))), err
}
