package seen

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestACopyOfOneFileIsToldFromThatOfATree(t *testing.T) {
	copiesOnly := func(to string, from ...string) bool {
		return (&Program{named: Operands{From: from, To: to}, isNamed: true}).CopiesOnlyTo("film/data/data")
	}
	require.True(t, copiesOnly("/mount/film/data/data", "/card/clip"))
	require.True(t, copiesOnly("/mount/film/data", "/card/data"))
	require.False(t, copiesOnly("/mount/film", "/card/data"))
	require.False(t, copiesOnly("/mount/film/data", "/card/data", "/card/.vouchignore"))
}
