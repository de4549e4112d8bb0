package seen_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/seen"
)

func TestAChildsFailedReadingLeavesItsParentStale(t *testing.T) {
	const parent, loader, reloader, size = 20, 21, 22, 1 << 30
	for _, isShell := range []bool{false, true} {
		m := newMachine()
		m.processes[parent] = seen.ProcessInfo{Stamp: 1, IsShell: isShell, Descriptors: holding(map[int]string{1: "pipe:[1]", 3: "pipe:[2]"})}
		child := seen.ProcessInfo{Stamp: 1, Parent: parent, Descriptors: holding(map[int]string{1: "pipe:[2]"})}
		m.processes[loader], m.processes[reloader] = child, child
		m.Program(loader).Read(first)
		reading := m.Program(reloader).Reread(theirs, "f", size)
		reading.Reach(theirs.Version, size/2, false)
		require.False(t, m.Program(parent).Stale(theirs, seen.Replace))
		reading.NoteFailure()
		require.True(t, m.Program(parent).Stale(theirs, seen.Replace))
	}
}

func TestAShellLacksNoInputThoughItHasEndedSince(t *testing.T) {
	const process = 20
	for _, isShell := range []bool{true, false} {
		m := newMachine()
		m.processes[process] = seen.ProcessInfo{Stamp: 1, IsShell: isShell}
		m.Program(process).FailToRead(theirs, seen.Name{})
		m.processes[process] = seen.ProcessInfo{Stamp: 1}
		require.Equal(t, !isShell, m.Program(process).Lacks(seen.Name{}))
	}
}
