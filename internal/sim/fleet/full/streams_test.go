package full

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyARevisionThatStillStreamsOvertakesAnEarlierOne(t *testing.T) {
	s, file := streams{seen: map[stream]furthest{}}, stream{1, 2}
	require.False(t, s.passed(file, 5))
	require.False(t, s.overtaken(file, 3))
	s.advance(file, 5, func() {})
	require.True(t, s.overtaken(file, 4))
	require.False(t, s.overtaken(file, 5))
	require.False(t, s.overtaken(file, 4), "going back from a whole revision is for the checker to see")
}
