package history

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAWitnessKeepsTheMarkOfTheHistoryThatGoesOn(t *testing.T) {
	const grown = 1 << 24
	fork, group := &wire.HistoryMark{Reign: 1, Index: 90, Term: 5}, &wire.HistoryMark{Reign: 3, Index: 20, Term: grown}
	next, restored := &wire.HistoryMark{Reign: 5, Index: 21, Term: grown + 1}, &wire.HistoryMark{Reign: 7, Index: 3, Term: 2, Restore: 1}
	require.True(t, Excuses(group, fork))
	require.False(t, Excuses(fork, group))
	require.False(t, Excuses(next, group))
	require.Same(t, group, Later(fork, group))
	require.Same(t, group, Later(group, fork))
	require.Same(t, next, Later(group, next))
	require.Same(t, next, Later(next, group))
	require.Same(t, restored, Later(next, restored))
	require.Nil(t, Later(nil, &wire.HistoryMark{Index: 4}), "an earlier format has no reign")
}
