package seen_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/seen"
)

func TestAShellThatHoldsAPipeHasReadOnlyIfItComesToReadThat(t *testing.T) {
	const script, reader, writer = 20, 21, 22
	for name, c := range map[string]struct{ keepsPipe, reads, hasRead bool }{
		"v=$(cat f)":      {true, true, true},
		"cat f | wc":      {false, false, false},
		"cat f | wc &":    {false, true, false},
		"diff <(cat f) g": {true, false, false},
	} {
		m := newMachine()
		held := map[int]string{1: "/dev/null", 3: "pipe:[2]"}
		m.processes[script] = seen.ProcessInfo{Stamp: 1, IsShell: true, Descriptors: holding(held), ComesToRead: func() bool {
			if !c.keepsPipe {
				delete(held, 3)
			}
			return c.reads
		}}
		m.processes[reader] = seen.ProcessInfo{Stamp: 1, Parent: script, Descriptors: holding(map[int]string{1: "pipe:[2]"})}
		m.processes[writer] = seen.ProcessInfo{Stamp: 1, Parent: script}
		m.Program(reader).Read(theirs)
		require.Equal(t, c.hasRead, m.Program(writer).HasRead(theirs), name)
	}
}

func TestACountBringsUpToDateOnlyAShellThatHasNoText(t *testing.T) {
	const script, writer = 20, 21
	next := theirs
	next.Version = seen.Version{Content: 77, Theirs: 77}
	for first, isStale := range map[string]bool{"wc f": false, "wc <f": false, "cat f": true, "cat <f": true, "wc f, and sort f >g": true} {
		m := newMachine()
		m.processes[script] = seen.ProcessInfo{Stamp: 1, IsShell: true, Descriptors: holding(map[int]string{3: "pipe:[2]"})}
		m.processes[writer] = seen.ProcessInfo{Stamp: 1, Parent: script}
		command := seen.ProcessInfo{Stamp: 1, Parent: script, Descriptors: holding(map[int]string{1: "pipe:[2]"})}
		command.Summarises = strings.HasPrefix(first, "wc")
		if m.processes[30] = command; strings.Contains(first, "<") {
			m.processes[30] = seen.ProcessInfo{Stamp: 1, Parent: script, IsShell: true, Descriptors: command.Descriptors}
		}
		reader := m.Program(30)
		reader.Read(theirs)
		if m.processes[30] = command; reader.AwaitsCommand() {
			reader.NoteCommand(theirs)
		}
		if m.processes[32] = m.processes[writer]; strings.Contains(first, "sort") {
			m.Program(32).Read(theirs)
		}
		command.Summarises = true
		m.processes[31] = command
		m.Program(31).Read(next)
		require.Equal(t, isStale, m.Program(writer).Stale(next, seen.Replace), first)
	}
}
