package habits

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWhichDirstatesOnlyRefresh(t *testing.T) {
	of := func(parent, state byte, size, time int32, name string) []byte {
		text, _ := binary.Append(append(make([]byte, 39), parent, state), binary.BigEndian, []int32{0o644, size, time, int32(len(name))})
		return append(text, name...)
	}
	old := of(1, 'n', 5, 100, "f")
	require.True(t, OnlyRefreshes(old, of(1, 'n', 5, 200, "f")))
	require.True(t, OnlyRefreshes(of(1, 'n', -1, -1, "f"), old))
	for change, next := range map[string][]byte{
		"a commit": of(2, 'n', 5, 100, "f"), "a removal": of(1, 'r', 5, 100, "f"), "a merge": of(1, 'n', -2, 100, "f"), "another size": of(1, 'n', 6, 100, "f"),
		"a doubt": of(1, 'n', 5, -1, "f"), "a copy": of(1, 'n', 5, 100, "f\x00g"), "no files": old[:40], "a cut": old[:50],
	} {
		require.False(t, OnlyRefreshes(old, next), change)
	}
}
