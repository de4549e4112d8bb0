package process

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAProcessThatIsBeingCollectedCountsAsGone(t *testing.T) {
	const rest = " 0 81234 0 0 0 0 0 0 0 0 0 0 0 0 0 0 0 17 3 0 0 0 0 0 0 0 0 0 0 0 0 0\n"
	zombie, isThere := parseStat([]byte("3301 (sort) Z 2651 2651 900 0 -1 4227084 120 0 0 0 0 0 0 0 20 0 1" + rest))
	require.True(t, isThere)
	require.EqualValues(t, 2651, zombie.group)
	_, isThere = parseStat([]byte("3301 (sort) X 0 -1 -1 0 -1 4227084 120 0 0 0 0 0 0 0 20 0 0" + rest))
	require.False(t, isThere)
}
