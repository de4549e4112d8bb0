package seen_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/seen"
)

func TestAPersonWhoHasViewedAFileMayReplaceIt(t *testing.T) {
	const shell, substituted, viewer, command = 20, 21, 22, 23
	for name, c := range map[string]struct {
		isViewer bool
		group    seen.Process
		output   string
		stale    bool
	}{
		"on a terminal": {true, viewer, "/dev/pts/1", false},
		"into a file":   {true, viewer, "/tmp/copy", true},
		"in a script":   {true, shell, "/dev/pts/1", true},
		"by a checksum": {false, viewer, "/dev/pts/1", true},
	} {
		m := newMachine()
		m.processes[shell] = seen.ProcessInfo{Stamp: 1, IsShell: true, Group: shell, Descriptors: holding(map[int]string{1: "/dev/pts/1", 3: "pipe:[2]"})}
		m.processes[substituted] = seen.ProcessInfo{Stamp: 1, Parent: shell, Group: shell, Descriptors: holding(map[int]string{1: "pipe:[2]"})}
		m.processes[viewer] = seen.ProcessInfo{Stamp: 1, Parent: shell, IsViewer: c.isViewer, Group: c.group, Descriptors: holding(map[int]string{1: c.output})}
		m.processes[command] = seen.ProcessInfo{Stamp: 1, Parent: shell, Group: command}
		m.Program(substituted).Read(first)
		m.Program(viewer).Read(theirs)
		require.Equal(t, c.stale, m.Program(command).Stale(theirs, seen.Replace), name)
		require.True(t, m.Program(shell).Stale(theirs, seen.Replace), name)
	}
}

func TestOnlyShowingAFileEndsTheHoldOfAnOldCopy(t *testing.T) {
	const copier, typed, restorer = 21, 22, 23
	for _, showsText := range []bool{true, false} {
		m := newMachine()
		m.processes[copier] = seen.ProcessInfo{Stamp: 1, Group: copier, Copies: true}
		m.processes[typed] = seen.ProcessInfo{Stamp: 1, Group: typed, HasTerminal: true, ShowsText: showsText}
		m.processes[restorer] = seen.ProcessInfo{Stamp: 1, Group: restorer}
		m.Program(copier).Read(first)
		theirs := theirs
		theirs.Arrived = math.MaxInt64
		m.Program(typed).Read(theirs)
		m.Program(restorer).BeginOverwrite(theirs)
		require.Equal(t, !showsText, m.Program(restorer).Stale(theirs, seen.Replace))
	}
}
