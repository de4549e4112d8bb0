package seen_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/seen"
)

func TestAHiddenEditorsReloadMayHaveBeenABackup(t *testing.T) {
	for name, c := range map[string]struct {
		held              map[int]string
		wasStale, hasRead bool
	}{
		"visible":               {map[int]string{1: "/dev/pts/1"}, true, true},
		"hidden":                {nil, true, false},
		"hidden, and no reload": {nil, false, true},
	} {
		m := newMachine()
		m.processes[editor] = seen.ProcessInfo{Stamp: 1, Descriptors: holding(c.held)}
		if p := m.Program(editor); c.wasStale {
			p.Read(first)
			p.Reread(theirs, "f", 9).Reach(theirs.Version, 9, false)
		} else {
			p.Read(theirs)
		}
		m.restart(m.Entries())
		require.False(t, m.Program(editor).Stale(theirs, seen.Replace), name)
		require.Equal(t, c.hasRead, m.Program(editor).HasRead(theirs), name)
	}
}
