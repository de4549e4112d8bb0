package rewind

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func pageOf(plan, page, steps int) (p Plan) {
	for i := range steps {
		p = append(p, &wire.RewindStep{Path: fmt.Appendf(nil, "%d/%d/%0200d", plan, page, i), Ops: []*wire.Op{{File: uint64(page*steps + i)}}})
	}
	return p
}

func TestALongListIsNotKeptInMemory(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	const pages, steps = 20, 4000
	var list List
	for page := range pages {
		require.NoError(t, list.Add(pageOf(1, page, steps), false))
	}
	held := 0
	for _, page := range list.pages {
		held += len(page.held)
	}
	require.LessOrEqual(t, held, heldBytes)

	next := uint64(steps + 7)
	for page, err := range list.From(steps + 7) {
		require.NoError(t, err)
		for _, step := range page {
			require.True(t, step.Ops[0].File == next)
			next++
		}
	}
	require.EqualValues(t, pages*steps, next)

	_, err := list.file.WriteAt([]byte("rot"), list.size-100)
	require.NoError(t, err)
	report, err := list.Apply(func(page Plan, last bool) (Report, error) {
		require.False(t, last)
		return Report{Made: len(page)}, nil
	}, nil)
	require.ErrorContains(t, err, "stopped with 76000 of 80000 changes known to be made")
	require.Equal(t, (pages-1)*steps, report.Made)
}

func TestAPlanThatIsLostIsFetchedAnew(t *testing.T) {
	const pages = 10
	var plans atomic.Int32
	ask := func(_ context.Context, request *wire.RewindRequest) (*wire.RewindReply, error) {
		if request.Page == nil {
			return &wire.RewindReply{NextPage: []byte{byte(plans.Add(1)), 0}, Done: 1, Total: 2}, nil
		}
		plan, page := request.Page[0], request.Page[1]
		if plan == 1 && page == 6 {
			return nil, rpc.Errorf(rpc.NotFound, "lost")
		}
		reply := &wire.RewindReply{Steps: pageOf(int(plan), int(page), 1)}
		for later := byte(pages - 1); later > page; later-- {
			if reply.NextPage = []byte{plan, later}; plan == 1 { // The second server is of an earlier release.
				reply.LaterPages = append([][]byte{reply.NextPage}, reply.LaterPages...)
			}
		}
		return reply, nil
	}
	var list List
	require.NoError(t, Fetch(t.Context(), ask, &wire.RewindRequest{}, list.Add, nil))
	got := 0
	for page, err := range list.From(0) {
		require.NoError(t, err)
		require.Equal(t, pageOf(2, got, 1)[0].Path, page[0].Path)
		got++
	}
	require.Equal(t, []int{pages, pages}, []int{got, list.Changes})
}
