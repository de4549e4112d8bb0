package link

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestCreditIsTheGatewaysLastWord(t *testing.T) {
	n := new(connection)
	lacking := func() [2]bool { return [2]bool{n.credit.lacks(1, false), n.credit.lacks(2, false)} }
	n.HearBeat(0)
	n.credit.hear(1, true)
	require.False(t, n.credit.lacks(1, true), "the seventh release gets no offers")
	n.HearBeat(wire.BeatCredit)
	require.Equal(t, [2]bool{false, false}, lacking())
	require.True(t, n.credit.lacks(1, true))
	n.credit.hear(1, true)
	require.Equal(t, [2]bool{true, false}, lacking())
	n.HearBeat(wire.BeatBusy)
	require.Equal(t, [2]bool{true, true}, lacking())
	n.credit.hear(2, false)
	require.Equal(t, [2]bool{true, false}, lacking())
}

func TestASeriesLeavesInOrderAndOneWayAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d departures
		left := make(chan uint32, 4)
		leave := func(ctx context.Context, number uint32, offers bool) {
			go func() {
				if d.leave(ctx, number, func() bool { return offers }, func() {}) == nil {
					left <- number
				}
			}()
			synctest.Wait()
		}
		leave(t.Context(), 2, true)
		leave(t.Context(), 1, false)
		require.Empty(t, left)
		leave(t.Context(), 0, false)
		for range 2 {
			require.Len(t, left, 2, "an offer would pass content that waits")
			d.arrive()
			synctest.Wait()
		}
		leave(t.Context(), 3, true)
		require.Len(t, left, 4)
		leave(t.Context(), 4, false) // It waits for their turns, until the test ends.
		require.Len(t, d.waiting, 1)
	})
}
