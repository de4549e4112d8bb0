package devicecmd

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/report"
)

func TestTheConflictsThatAPathNames(t *testing.T) {
	all := []report.Conflict{
		{Path: "f/a copy", Original: "f/a"}, {Path: "f/a/x copy", Original: "f/a/x"}, {Path: "f/ab/y copy"}, {Path: "g/z copy", Original: "g/z"},
	}
	for path, want := range map[string][]string{
		"f/a/x": {"f/a/x copy"}, "f/a": {"f/a copy"}, "f/ab": {"f/ab/y copy"}, "f/a/x c": nil,
		"f": {"f/a/x copy", "f/ab/y copy", "f/a copy"}, "": {"f/a/x copy", "f/ab/y copy", "f/a copy", "g/z copy"},
	} {
		var got []string
		for _, c := range conflictsAt(slices.Clone(all), path) {
			got = append(got, c.Path)
		}
		require.Equal(t, want, got, path)
	}
}
