package syncer

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/blockcodec"
	"vouch/internal/wire"
)

// store is a gateway that takes any op whose blocks it has.
type store struct {
	blocks sync.Map
	files  []uint64
}

func (s *store) has(hash wire.Hash) bool {
	_, has := s.blocks.Load(hash)
	return has
}

func (s *store) Put(_ context.Context, request *wire.PutBlockRequest) error {
	for _, block := range request.Blocks {
		s.blocks.Store(wire.Hash(block.Hash), true)
	}
	return nil
}

func (*store) Keep(context.Context, *wire.KeepRequest) error { return nil }

func (s *store) Missing(_ context.Context, request *wire.MissingRequest) (*wire.MissingReply, error) {
	return &wire.MissingReply{Hashes: wire.JoinHashes(slices.DeleteFunc(wire.SplitHashes(request.Hashes), s.has))}, nil
}

func (s *store) SendCommit(ctx context.Context, request *wire.CommitRequest) (*wire.CommitReply, error) {
	reply, err := new(wire.CommitReply), s.Put(ctx, &wire.PutBlockRequest{Blocks: request.Blocks})
	for _, op := range request.Ops {
		reply.Missing = append(reply.Missing, wire.JoinHashes(slices.DeleteFunc(wire.SplitHashes(op.Content.Hashes), s.has))...)
	}
	for _, op := range request.Ops {
		if len(reply.Missing) == 0 {
			s.files, reply.Outcomes = append(s.files, op.File), append(reply.Outcomes, &wire.Outcome{File: op.File})
		}
	}
	return reply, err
}

func batchOf(sizes ...int) Batch {
	blocks := map[wire.Hash][]byte{}
	batch := Batch{Folder: 1, Read: func(hash wire.Hash) ([]byte, error) { return blocks[hash], nil }}
	for i, size := range sizes {
		data := slices.Repeat([]byte{byte(i)}, size)
		hash := wire.Sum(data)
		blocks[hash] = data
		place := &wire.Place{Directory: wire.RootDirectory, Name: fmt.Append(nil, i)}
		batch.Ops = append(batch.Ops, &wire.Op{File: uint64(i + 2), Place: place, Content: &wire.Content{Size: uint64(size), Hashes: hash[:]}})
	}
	return batch
}

func TestABatchKeepsItsOrderWhateverMustBeUploaded(t *testing.T) {
	for _, retained := range []bool{false, true} {
		s, batch := new(store), batchOf(10, 2<<20, 1<<20, 1<<20, 3<<20, 10)
		batch.Retained = retained
		outcomes, err := Commit(t.Context(), s, batch)
		require.NoError(t, err)
		require.Equal(t, []uint64{2, 3, 4, 5, 6, 7}, s.files)
		for i, op := range batch.Ops {
			require.Equal(t, op.File, outcomes[i].File)
		}
	}
}

func TestABatchSendsOnlyMatchingBytes(t *testing.T) {
	s, batch := new(store), batchOf(4)
	batch.Read = func(wire.Hash) ([]byte, error) { return []byte("else"), nil }
	_, err := Commit(t.Context(), s, batch)
	require.ErrorIs(t, err, blockcodec.ErrCorrupt)
	require.False(t, s.has(batch.Ops[0].Content.BlockHash(0)))
}
