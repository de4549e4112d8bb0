package seen_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/seen"
)

// The processes of a machine: a shell, which started the client and an editor, which has two children and a plug-in.
const (
	shell seen.Process = iota + 1
	client
	editor
	child
	otherChild
	grandchild
	plugIn
	otherPlugIn
	hidden
)

type machine struct {
	*seen.Table
	processes map[seen.Process]seen.ProcessInfo
	now       int64
	logged    []seen.Entry
}

func newMachine() *machine {
	m := &machine{now: 100, processes: map[seen.Process]seen.ProcessInfo{
		shell: {Stamp: 1}, client: {Stamp: 1, Parent: shell}, editor: {Stamp: 1, Parent: shell},
		child: {Stamp: 1, Parent: editor}, otherChild: {Stamp: 1, Parent: editor}, grandchild: {Stamp: 1, Parent: child},
		plugIn: {Stamp: 1, Parent: editor, IsPlugIn: true}, otherPlugIn: {Stamp: 1, Parent: editor, IsPlugIn: true},
		hidden: {},
	}}
	m.restart(nil)
	return m
}

func (m *machine) restart(entries []seen.Entry) {
	describe := func(p seen.Process) (seen.ProcessInfo, bool) { info, alive := m.processes[p]; return info, alive }
	m.Table = seen.NewTable(describe, func() int64 { return m.now }, func(e seen.Entry) { m.logged = append(m.logged, e) })
	m.Load(entries)
}

func (m *machine) fill(read bool) {
	for i := range uint64(seen.MaxRecords) {
		if t := (seen.Target{Path: 1000 + i, File: 1000 + i}); read {
			m.Program(editor).Read(t)
		} else {
			m.Program(editor).Save(t, t)
		}
	}
}

func file(path, id uint64, content, theirs seen.Sum) seen.Target {
	return seen.Target{Path: path, File: id, Version: seen.Version{Content: content, Theirs: theirs}, Arrived: 50}
}

var (
	first      = file(1, 1, 10, 10)
	theirs     = file(1, 1, 20, 20) // A colleague's edit of first.
	ownOnFirst = file(1, 1, 30, 10)
	ownOnTop   = file(1, 1, 40, 20)
	onlyOwn    = file(1, 1, 50, 0)
	successor  = file(1, 2, 60, 60) // Another file at that path.
	moved      = file(2, 1, 20, 20)
	unrelated  = file(3, 3, 70, 70)
	recent     = seen.Target{Path: 4, File: 4, Version: seen.Version{Content: 80, Theirs: 80}, Arrived: 200}
)

type step func(m *machine)

func reads(p seen.Process, t seen.Target) step { return func(m *machine) { m.Program(p).Read(t) } }
func glances(p seen.Process, t seen.Target) step {
	return func(m *machine) { m.Program(p).Glance(t) }
}

func saves(p seen.Process, replaced, saved seen.Target) step {
	return func(m *machine) { m.Program(p).Save(replaced, saved) }
}

func editorTakes(t seen.Target) step {
	return func(m *machine) { m.Program(editor).Take(t) }
}

// renamesIntoPlace has the editor save a temporary file, and move it to the path of first, which has gone.
func renamesIntoPlace(m *machine) {
	p, temporary, placed := m.Program(editor), file(9, 2, 50, 0), file(1, 2, 50, 0)
	p.Save(seen.Target{Path: 9, File: 2}, temporary)
	p.Save(seen.Target{Path: 1}, placed)
	p.Move(temporary, placed, true)
}

func losesRecords(m *machine) {
	m.LoseRecords([]seen.Process{shell, client, editor}, client)
	m.logged = m.Entries()
}

func TestWhoIsStale(t *testing.T) {
	const fresh, stale = false, true
	for name, c := range map[string]struct {
		steps  []step
		who    seen.Process
		target seen.Target
		harm   seen.Harm
		want   bool
	}{
		"a job that never knew the file":       {nil, editor, theirs, seen.Replace, fresh},
		"one that knew only another":           {[]step{reads(editor, unrelated)}, editor, theirs, seen.Replace, fresh},
		"an editor, on what it read":           {[]step{reads(editor, first)}, editor, first, seen.Replace, fresh},
		"an editor, on a colleague's edit":     {[]step{reads(editor, first)}, editor, theirs, seen.Replace, stale},
		"its patch":                            {[]step{reads(editor, first)}, editor, theirs, seen.Patch, stale},
		"its append":                           {[]step{reads(editor, first)}, editor, theirs, seen.Append, fresh},
		"one that has read again":              {[]step{reads(editor, first), reads(editor, theirs)}, editor, theirs, seen.Replace, fresh},
		"and then the colleague reverts":       {[]step{reads(editor, first), reads(editor, theirs)}, editor, first, seen.Replace, stale},
		"one that only saved":                  {[]step{saves(editor, onlyOwn, onlyOwn)}, editor, theirs, seen.Replace, stale},
		"on another local program's save":      {[]step{reads(editor, first)}, editor, ownOnFirst, seen.Replace, fresh},
		"on one that builds on a colleague's":  {[]step{reads(editor, first)}, editor, ownOnTop, seen.Replace, stale},
		"having read that one":                 {[]step{reads(editor, first), reads(editor, ownOnTop)}, editor, file(1, 1, 41, 20), seen.Replace, fresh},
		"on what no colleague wrote":           {[]step{reads(editor, first)}, editor, onlyOwn, seen.Replace, fresh},
		"on its own save, taken for another's": {[]step{saves(editor, first, ownOnFirst)}, editor, file(1, 1, 30, 30), seen.Replace, fresh},
		"after its own stale save":             {[]step{reads(editor, first), saves(editor, theirs, onlyOwn), reads(editor, onlyOwn)}, editor, theirs, seen.Replace, stale},

		"a job, on what it began to destroy": {[]step{editorTakes(first)}, editor, first, seen.Replace, fresh},
		"on a file at a path that it wrote":  {[]step{editorTakes(file(9, 1, 10, 10)), editorTakes(first), saves(editor, moved, moved)}, editor, successor, seen.Replace, stale},
		"on a colleague's edit of that":      {[]step{editorTakes(first)}, editor, theirs, seen.Replace, stale},

		"on another file at its path":      {[]step{reads(editor, first)}, editor, successor, seen.Replace, stale},
		"though it read that elsewhere":    {[]step{reads(editor, first), reads(editor, file(2, 2, 60, 60))}, editor, successor, seen.Replace, stale},
		"on its file at another path":      {[]step{reads(editor, first)}, editor, moved, seen.Replace, stale},
		"having read it there, and back":   {[]step{reads(editor, first), reads(editor, moved)}, editor, theirs, seen.Replace, fresh},
		"a glance, and a patch":            {[]step{reads(editor, first), glances(editor, theirs)}, editor, theirs, seen.Patch, fresh},
		"a glance, and a whole save":       {[]step{reads(editor, first), glances(editor, theirs)}, editor, theirs, seen.Replace, stale},
		"a glance at an earlier revision":  {[]step{reads(editor, first), glances(editor, theirs)}, editor, file(1, 1, 21, 21), seen.Patch, stale},
		"a child of a stale reader":        {[]step{reads(editor, first)}, child, theirs, seen.Replace, stale},
		"after a save to the free name":    {[]step{reads(editor, first), renamesIntoPlace}, child, successor, seen.Replace, stale},
		"after a save by another path":     {[]step{reads(editor, first), saves(editor, file(9, 0, 0, 0), file(9, 1, 10, 10))}, child, theirs, seen.Replace, stale},
		"its grandchild":                   {[]step{reads(editor, first)}, grandchild, theirs, seen.Replace, stale},
		"a child of one that only saved":   {[]step{saves(editor, onlyOwn, onlyOwn)}, child, theirs, seen.Replace, fresh},
		"a child that has read for itself": {[]step{reads(editor, first), reads(child, theirs)}, child, theirs, seen.Replace, fresh},
		"its parent":                       {[]step{reads(editor, first), reads(child, theirs)}, editor, theirs, seen.Replace, stale},
		"its sibling":                      {[]step{reads(editor, first), reads(child, theirs)}, otherChild, theirs, seen.Replace, stale},
		"a shell whose command read":       {[]step{reads(editor, first)}, shell, theirs, seen.Replace, fresh},
		"an editor whose shell has read":   {[]step{reads(editor, first), reads(shell, theirs)}, editor, theirs, seen.Replace, stale},
		"a child of a reader, not a shell": {[]step{reads(shell, first), reads(editor, theirs)}, child, theirs, seen.Replace, fresh},
		"a child that saves again":         {[]step{reads(editor, first), saves(child, first, ownOnFirst), reads(editor, theirs)}, child, theirs, seen.Replace, fresh},
		"a plug-in, after another's read":  {[]step{reads(plugIn, first)}, otherPlugIn, theirs, seen.Replace, stale},
		"and after another's reload":       {[]step{reads(editor, first), reads(plugIn, theirs)}, otherPlugIn, theirs, seen.Replace, fresh},
		"one that cannot be described":     {nil, hidden, theirs, seen.Replace, stale},
		"unless it has read":               {[]step{reads(hidden, theirs)}, hidden, theirs, seen.Replace, fresh},

		"with its records lost":         {[]step{losesRecords}, editor, theirs, seen.Replace, stale},
		"and its child":                 {[]step{losesRecords}, child, theirs, seen.Replace, stale},
		"and after it has deleted":      {[]step{losesRecords, func(m *machine) { m.Program(editor).Delete(theirs) }}, child, theirs, seen.Replace, stale},
		"on this device's own content":  {[]step{losesRecords}, editor, onlyOwn, seen.Replace, fresh},
		"until it reads":                {[]step{losesRecords, reads(editor, theirs)}, child, theirs, seen.Replace, fresh},
		"the client's launcher":         {[]step{losesRecords}, shell, theirs, seen.Replace, stale},
		"a new command of the launcher": {[]step{losesRecords, func(m *machine) { m.processes[99] = seen.ProcessInfo{Stamp: 1, Parent: shell} }}, 99, theirs, seen.Replace, fresh},

		"past the limit, on what was there":  {[]step{func(m *machine) { m.fill(true) }, reads(editor, first)}, editor, unrelated, seen.Replace, fresh},
		"past the limit, on what came since": {[]step{func(m *machine) { m.fill(true) }, reads(editor, first)}, child, recent, seen.Replace, stale},
		"past the limit, having read that":   {[]step{func(m *machine) { m.fill(true) }, reads(editor, first), reads(editor, recent)}, editor, recent, seen.Replace, fresh},
		"a child of one that saved too many": {[]step{func(m *machine) { m.fill(false) }, saves(editor, onlyOwn, onlyOwn)}, child, recent, seen.Replace, fresh},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine()
			for _, do := range c.steps {
				do(m)
			}
			require.Equal(t, c.want, m.Program(c.who).Stale(c.target, c.harm))
			for _, entries := range [][]seen.Entry{m.logged, m.Entries()} {
				m.restart(entries)
				require.Equal(t, c.want, m.Program(c.who).Stale(c.target, c.harm), "after a restart")
			}
		})
	}
}

func TestAMoveIsJudgedByWhoeverHasKnownTheFile(t *testing.T) {
	const early, late = 10, 90
	for name, c := range map[string]struct {
		steps         []step
		author, mover seen.Process
		began         int64
		stale         bool
	}{
		"a job that began after the arrival":  {nil, child, otherChild, late, false},
		"one that began before it":            {nil, child, otherChild, early, true},
		"though its parent has read it since": {[]step{reads(editor, theirs)}, child, otherChild, early, true},
		"unless the mover has":                {[]step{reads(editor, theirs)}, child, editor, early, false},
		"a file that is no save":              {nil, child, child, 0, false},
		"a stale author":                      {[]step{reads(editor, first), reads(shell, theirs)}, editor, shell, late, true},
		"a stale author's child":              {[]step{reads(editor, first)}, child, client, late, true},
		"a stale mover":                       {[]step{reads(editor, first)}, client, editor, late, true},
		"whose child has read and written":    {[]step{reads(editor, first), reads(child, theirs)}, child, editor, late, false},
	} {
		m := newMachine()
		for _, do := range c.steps {
			do(m)
		}
		require.Equal(t, c.stale, seen.StaleMove(m.Program(c.author), m.Program(c.mover), theirs, c.began), name)
	}
}

func TestADeletionIsUndoneOnceForEachContentAndSave(t *testing.T) {
	m := newMachine()
	require.False(t, m.Program(editor).Delete(first))
	m.Program(editor).Read(first)
	require.True(t, m.Program(child).Delete(theirs))
	m.Program(editor).Save(theirs, onlyOwn)
	require.True(t, m.Program(editor).Delete(theirs))
	require.True(t, m.Program(editor).Delete(successor))
	require.False(t, m.Program(otherChild).Delete(successor))
}

func TestAProcessInheritsNothingFromOneThatHadItsID(t *testing.T) {
	m := newMachine()
	m.Program(editor).Read(first)
	m.processes[editor] = seen.ProcessInfo{Stamp: 2}
	m.now += int64(time.Second)
	require.False(t, m.Program(editor).Stale(theirs, seen.Replace))
	m.restart(m.logged)
	require.False(t, m.Program(editor).Stale(theirs, seen.Replace))
	require.Empty(t, m.Entries())
}

func TestAnOwnSaveThatComesBySyncKeepsWhatItWasBuiltOn(t *testing.T) {
	m := newMachine()
	m.Sent(ownOnTop.File, ownOnTop.Version)
	m.Program(editor).Read(ownOnTop)
	m.restart(m.logged)
	require.Equal(t, ownOnTop.Version, m.Arriving(ownOnTop.File, ownOnTop.Content))
	require.Equal(t, theirs.Version, m.Arriving(theirs.File, theirs.Content))
	m.Program(child).Read(first) // As an old index shows it.
	require.Equal(t, ownOnTop.Content, m.Arriving(ownOnTop.File, ownOnTop.Content).Theirs)
}
