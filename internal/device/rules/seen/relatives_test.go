package seen_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/seen"
)

func holding(descriptors map[int]string) func() map[int]string {
	return func() map[int]string { return descriptors }
}

func TestWhoAnOrphanWorksFor(t *testing.T) {
	const reaper, reader, orphan, leader = 20, 21, 22, 23
	for name, c := range map[string]struct {
		orphan      seen.ProcessInfo
		readerEnded bool
		stale       bool
	}{
		"a fork":                           {seen.ProcessInfo{Started: 9, IsFork: true, Image: 7}, false, true},
		"a fork that outlives it":          {seen.ProcessInfo{Started: 9, IsFork: true, Image: 7}, true, true},
		"another program's fork":           {seen.ProcessInfo{Started: 9, IsFork: true, Image: 8}, false, false},
		"a command of its group":           {seen.ProcessInfo{Started: 9, Group: leader}, false, true},
		"after a command that merely read": {seen.ProcessInfo{Started: 9, Group: leader}, true, false},
		"one that started before it":       {seen.ProcessInfo{Started: 1, Group: leader}, false, false},
		"one of another group":             {seen.ProcessInfo{Started: 9, Group: 99}, false, false},
	} {
		m := newMachine()
		c.orphan.Stamp, c.orphan.Parent = 1, reaper
		m.processes[reaper], m.processes[orphan] = seen.ProcessInfo{Stamp: 1, Image: 1, Group: reaper}, c.orphan
		m.processes[reader] = seen.ProcessInfo{Stamp: 1, Started: 5, Image: 7, Group: leader}
		if m.Program(reader).Read(first); c.readerEnded {
			delete(m.processes, reader)
		}
		require.Equal(t, c.stale, m.Program(orphan).Stale(theirs, seen.Replace), name)
	}
}

func TestWhatAShellKnows(t *testing.T) {
	const script, substituted, shown, becomesEditor = 20, 21, 22, 23
	execs := func(m *machine) { m.processes[becomesEditor] = seen.ProcessInfo{Stamp: 1} }
	for name, c := range map[string]struct {
		steps []step
		who   seen.Process
		stale bool
	}{
		"what it only wrote":          {[]step{func(m *machine) { m.Program(script).Take(first) }, saves(script, first, ownOnFirst)}, script, false},
		"what it took in":             {[]step{reads(substituted, first)}, script, true},
		"and then saved":              {[]step{reads(substituted, first), saves(script, first, ownOnFirst)}, script, true},
		"and took in again":           {[]step{reads(script, first), reads(substituted, theirs)}, script, false},
		"and only showed again":       {[]step{reads(substituted, first), reads(shown, theirs)}, script, true},
		"its other commands":          {[]step{reads(substituted, first)}, shown, true},
		"a fork that is no shell now": {[]step{reads(becomesEditor, unrelated), execs, saves(becomesEditor, onlyOwn, onlyOwn)}, becomesEditor, true},
	} {
		m := newMachine()
		m.processes[script] = seen.ProcessInfo{Stamp: 1, IsShell: true, Descriptors: holding(map[int]string{1: "pipe:[1]", 3: "pipe:[2]"})}
		m.processes[substituted] = seen.ProcessInfo{Stamp: 1, Parent: script, Descriptors: holding(map[int]string{1: "pipe:[2]"})}
		m.processes[shown] = seen.ProcessInfo{Stamp: 1, Parent: script, Descriptors: holding(map[int]string{1: "pipe:[1]"})}
		m.processes[becomesEditor] = seen.ProcessInfo{Stamp: 1, IsShell: true}
		for _, do := range c.steps {
			do(m)
		}
		require.Equal(t, c.stale, m.Program(c.who).Stale(theirs, seen.Replace), name)
	}
}

func TestWhatAProgramKnowsThroughItsChildren(t *testing.T) {
	const program, piped, unpiped, shell, inShell = 20, 21, 22, 23, 24
	for name, c := range map[string]struct {
		steps []step
		who   seen.Process
		stale bool
	}{
		"what it took in":               {[]step{reads(piped, first)}, program, true},
		"through a shell":               {[]step{reads(inShell, first)}, program, true},
		"and then saved":                {[]step{reads(piped, first), saves(program, first, ownOnFirst)}, program, true},
		"and took in again":             {[]step{reads(piped, first), saves(program, first, ownOnFirst), reads(piped, theirs)}, program, false},
		"what it did not take in":       {[]step{reads(unpiped, first)}, program, false},
		"its other children":            {[]step{reads(piped, first)}, unpiped, false},
		"a diff of what it has read":    {[]step{reads(program, first), reads(piped, theirs)}, program, true},
		"and had taken in before":       {[]step{reads(piped, first), reads(program, first), reads(piped, theirs)}, program, true},
		"a diff of what it has written": {[]step{saves(program, first, ownOnFirst), reads(piped, theirs)}, program, true},
	} {
		m := newMachine()
		m.processes[program] = seen.ProcessInfo{Stamp: 1, Descriptors: holding(map[int]string{1: "pipe:[1]", 3: "pipe:[2]"})}
		m.processes[piped] = seen.ProcessInfo{Stamp: 1, Parent: program, Descriptors: holding(map[int]string{1: "pipe:[2]"})}
		m.processes[unpiped] = seen.ProcessInfo{Stamp: 1, Parent: program, Descriptors: holding(map[int]string{1: "pipe:[1]"})}
		m.processes[shell] = seen.ProcessInfo{Stamp: 1, Parent: program, IsShell: true, Descriptors: holding(map[int]string{1: "pipe:[2]"})}
		m.processes[inShell] = seen.ProcessInfo{Stamp: 1, Parent: shell, Descriptors: holding(map[int]string{1: "pipe:[3]"})}
		for _, do := range c.steps {
			do(m)
		}
		require.Equal(t, c.stale, m.Program(c.who).Stale(theirs, seen.Replace), name)
	}
}

func TestWhatAShellWithHiddenDescriptorsKnows(t *testing.T) {
	const script, command, job = 20, 21, 22
	for name, c := range map[string]struct {
		steps []step
		stale bool
	}{
		"what a command read":            {[]step{reads(command, first)}, true},
		"and read again":                 {[]step{reads(command, first), reads(command, theirs)}, true},
		"what a job read":                {[]step{reads(job, first)}, false},
		"what a job read again":          {[]step{reads(command, first), reads(job, theirs)}, true},
		"its own reading before a guess": {[]step{reads(script, first), reads(command, theirs)}, true},
	} {
		m := newMachine()
		m.processes[script] = seen.ProcessInfo{Stamp: 1, IsShell: true, Group: script}
		m.processes[command] = seen.ProcessInfo{Stamp: 1, Parent: script, Group: script}
		m.processes[job] = seen.ProcessInfo{Stamp: 1, Parent: script, Group: job}
		for _, do := range c.steps {
			do(m)
		}
		require.Equal(t, c.stale, m.Program(script).Stale(theirs, seen.Replace), name)
	}
}

func TestReadingForABackupIsNoReading(t *testing.T) {
	for open, stale := range map[string]bool{
		"/b/a.txt~": true, "/b/%home%a.txt~": true, "/b/!home!a.txt.~3~": true, "/b/a.txt.bak": true, "/b/a.txt-2027-01-05~": true,
		"/f/a.txt": false, "/f/.a.txt.swp": false, "/f/a.txt.tmp": false, "/b/b.txt~": false, "/b/a.txt.un~": false, "/a.txt~/log": false,
	} {
		m := newMachine()
		m.processes[editor] = seen.ProcessInfo{Stamp: 1, Descriptors: holding(map[int]string{4: open})}
		p := m.Program(editor)
		p.Read(first)
		p.Reread(theirs, "a.txt", 5).Reach(theirs.Version, 5, false)
		require.Equal(t, stale, p.Stale(theirs, seen.Replace), open)
	}
}

func TestAChildReadsForAParentThatMayHoldItsSocket(t *testing.T) {
	for output, stale := range map[string]bool{"socket:[3]": true, "socket:[1]": false, "/dev/null": false} {
		m := newMachine()
		m.processes[editor] = seen.ProcessInfo{Stamp: 1, Descriptors: holding(map[int]string{1: "socket:[1]", 3: "socket:[2]"})}
		m.processes[child] = seen.ProcessInfo{Stamp: 1, Parent: editor, Descriptors: holding(map[int]string{1: output})}
		m.Program(child).Read(first)
		require.Equal(t, stale, m.Program(editor).Stale(theirs, seen.Replace), output)
	}
}

func TestAForkedWorkerReadsForItsProgram(t *testing.T) {
	m := newMachine()
	m.processes[child] = seen.ProcessInfo{Stamp: 1, Parent: editor, IsFork: true}
	m.Program(child).Read(first)
	require.True(t, m.Program(editor).Stale(theirs, seen.Replace))
}
