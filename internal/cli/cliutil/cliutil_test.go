package cliutil

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAListInPagesReadsAsOne(t *testing.T) {
	show := func(asJSON bool, pages ...[]string) string {
		var out strings.Builder
		list := NewList(&out, asJSON, []string{"A", "B"}, func(item string) []string { return []string{item, "."} })
		for _, page := range pages {
			require.NoError(t, list.Add(page))
		}
		require.NoError(t, list.End())
		return out.String()
	}
	pages := [][]string{nil, {"é\t", "x"}, nil, {"y"}}
	require.Equal(t, "[\n  \"é\\t\",\n  \"x\",\n  \"y\"\n]\n", show(true, pages...))
	require.Equal(t, "A      B\n\"é\\t\"  .\nx      .\ny      .\n", show(false, pages[1:]...))
	require.Equal(t, "[]\n", show(true))
	require.Equal(t, "A  B\n", show(false))
}
