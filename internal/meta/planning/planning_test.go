package planning

import (
	"context"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/meta/folder"
	"vouch/internal/meta/kv"
	"vouch/internal/rewind"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

// fill has a device make some files in a folder.
func fill(m *folder.Memory, id uint64, files int) {
	var ops []*wire.Op
	for i := range uint64(files) {
		op := &wire.Op{Id: binary.BigEndian.AppendUint64(make([]byte, 8), i), File: i + 2, Kind: wire.Kind_SYMLINK, Content: &wire.Content{LinkTarget: []byte("x")}}
		op.Place = &wire.Place{Directory: wire.RootDirectory, Name: fmt.Appendf(nil, "frame.%07d.exr", i)}
		if ops = append(ops, op); len(ops) == wire.MaxCommitOps || int(i) == files-1 {
			m.Commit(id, "sick", ops...)
			ops = nil
		}
	}
}

// slowReader takes a simulated time over each key that it looks up.
type slowReader struct {
	kv.Reader
	reads *atomic.Int64
}

func (s slowReader) Get(key []byte) ([]byte, error) {
	if s.reads.Add(1)%1000 == 0 {
		time.Sleep(10 * time.Second)
	}
	return s.Reader.Get(key)
}

func TestALargeRewindOutlastsItsRequestsAndHoldsUpNoOther(t *testing.T) {
	m := folder.NewMemory()
	fill(m, 1, lightFiles+1)
	fill(m, 2, 1)
	synctest.Test(t, func(t *testing.T) {
		term, resign := context.WithCancel(t.Context())
		defer resign()
		var jobs Jobs
		var reads atomic.Int64
		view := m.View()
		slow := Shard{term, func(read func(kv.Reader) error) error { return read(slowReader{view, &reads}) }}
		quick := Shard{term, func(read func(kv.Reader) error) error { return read(view) }}

		began := time.Now()
		waiting, err := jobs.Ask(t.Context(), slow, &wire.RewindRequest{Folder: 1, Device: "sick"})
		require.NoError(t, err)
		require.Empty(t, waiting.Steps)
		require.NotZero(t, waiting.Done)
		other, err := jobs.Ask(t.Context(), quick, &wire.RewindRequest{Folder: 2, Device: "sick"})
		require.NoError(t, err)
		require.Len(t, other.Steps, 1)
		require.Equal(t, patience, time.Since(began))

		var list rewind.List
		require.NoError(t, rewind.Fetch(t.Context(), func(ctx context.Context, request *wire.RewindRequest) (*wire.RewindReply, error) {
			ctx, cancel := context.WithTimeout(ctx, 2*patience)
			defer cancel()
			return jobs.Ask(ctx, quick, request)
		}, &wire.RewindRequest{Folder: 1, Page: waiting.NextPage}, list.Add, nil))
		require.Equal(t, lightFiles+1, list.Changes)

		time.Sleep(abandoned + time.Second)
		_, err = jobs.Ask(t.Context(), quick, &wire.RewindRequest{Folder: 1, Page: waiting.NextPage})
		require.Equal(t, rpc.NotFound, rpc.CodeOf(err))
		require.Empty(t, jobs.jobs)
	})
}

func TestAPlanTakesLittleMemoryForEachFile(t *testing.T) {
	const files = 30_000
	m := folder.NewMemory()
	fill(m, 1, files)
	live := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	view, request := m.View(), &wire.RewindRequest{Folder: 1, Device: "sick"}
	before := live()
	plan, err := folder.PlanRewind(view, request, wire.ID{}, folder.Effort{Files: files, Revisions: files})
	require.NoError(t, err)
	require.Less(t, (live()-before)/files, int64(200))
	require.Equal(t, files, plan.Size())

	_, err = folder.PlanRewind(view, request, wire.ID{}, folder.Effort{Files: files - 1, Revisions: files})
	require.ErrorIs(t, err, folder.ErrTooLarge)
}
