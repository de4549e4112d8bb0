package store

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheLastLevelsFiltersAreUsedOnlyWhileTheyFit(t *testing.T) {
	room, all := filterRoom(20e9)
	require.True(t, all)
	require.EqualValues(t, 250e6, room)
	room, all = filterRoom(1e12)
	require.False(t, all)
	require.EqualValues(t, mostFilterBytes, room)
}
