package held

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/database"
	"vouch/internal/device/rules/entry"
)

const size = 100

type step func(*Record)

func edit(e Edit) step { return func(r *Record) { e.Size = size; r.NoteEdit(e) } }

func open(journal database.Journal) step {
	return func(r *Record) {
		if o := (Opening{journal, r.Recovery == entry.Recovery_NEEDS_JOURNAL}); o.Matters() {
			r.NoteOpening(o)
		}
	}
}

func kill(journal database.Journal) step {
	return func(r *Record) { r.NoteLeft(journal); r.Hold("its writer was killed") }
}

func powerCut(synced bool) step {
	return func(r *Record) { r.NoteInterrupted(database.None, synced); r.Hold("the device stopped") }
}

func stopAsACheckpointEnds(r *Record) {
	r.NoteInterrupted(database.Applied, false)
	r.Hold("the device stopped")
}

func restart(r *Record) { *r = Record{Draft: r.Draft} }

var (
	extend      = edit(Edit{Span: Span{size, size + 1}, Alone: true})
	patch       = edit(Edit{Span: Span{10, 20}, Alone: true, ReadWrite: true})
	transaction = edit(Edit{Span: Span{10, 20}, Alone: true, ReadWrite: true, InTransaction: true})
	shrink      = edit(Edit{Kind: Resize, Span: Span{50, 50}, ReadWrite: true, Continues: true})
	killed      = kill(database.None)
)

func play(steps []step) *Record {
	r := &Record{Draft: new(entry.Draft)}
	for _, do := range steps {
		do(r)
	}
	return r
}

func TestWhatReleasesAHeldDraft(t *testing.T) {
	for name, c := range map[string]struct {
		steps    []step
		released bool
	}{
		"a resumed download":             {[]step{extend, killed, extend}, true},
		"another program's append":       {[]step{extend, killed, edit(Edit{Span: Span{size, size + 1}, Alone: true, Writer: "other"})}, false},
		"a touch of a preallocated file": {[]step{shrink, killed, open(database.None)}, false},
		"one that is killed again":       {[]step{extend, killed, extend, killed}, false},
		"an append, then a patch":        {[]step{extend, killed, extend, patch}, false},
		"a patch, then an append":        {[]step{extend, killed, patch, edit(Edit{Span: Span{size, size + 1}})}, false},
		"an open of a plain file":        {[]step{patch, killed, open(database.None)}, false},
		"a kill between transactions":    {[]step{transaction, shrink, killed, open(database.None)}, true},
		"a hot journal, found":           {[]step{transaction, kill(database.Own), open(database.Own), patch}, true},
		"a hot journal, taken away":      {[]step{transaction, kill(database.Own), open(database.None)}, false},
		"and put back":                   {[]step{transaction, kill(database.Own), open(database.None), open(database.Own)}, true},
		"and put back after an edit":     {[]step{transaction, kill(database.Own), open(database.None), patch, open(database.Own)}, false},
		"an append for want of it":       {[]step{transaction, kill(database.Own), extend}, false},
		"a journal that missed an edit":  {[]step{patch, transaction, kill(database.Own), open(database.Own), transaction}, false},
		"another database's journal":     {[]step{open(database.Stray), transaction, extend}, false},
		"a power cut after a sync":       {[]step{transaction, powerCut(true)}, true},
		"a power cut without one":        {[]step{transaction, powerCut(false)}, false},
		"a checkpoint without a sync":    {[]step{transaction, stopAsACheckpointEnds, restart, open(database.Applied), transaction}, true},
		"whose log is taken away":        {[]step{transaction, stopAsACheckpointEnds, restart, open(database.None)}, false},
		"a log that the client applied":  {[]step{transaction, kill(database.Own), (*Record).NoteCheckpoint}, true},
		"an append after a restart":      {[]step{extend, killed, restart, extend}, true},
		"a transaction on a plain draft": {[]step{patch, killed, restart, transaction}, false},
	} {
		r := play(c.steps)
		require.Equal(t, c.released, !r.StaysHeld() && !r.Lacks(database.None), name)
	}
}

func TestWhatDestroysASave(t *testing.T) {
	save := func(r *Record) { patch(r); r.NoteSave(Span{10, 20}) }
	copied := func(r *Record) { r.NoteCopy(size) }
	over, beside := Edit{Span: Span{19, 30}}, Edit{Span: Span{20, 30}}
	for name, c := range map[string]struct {
		steps []step
		next  Edit
		want  bool
	}{
		"a write over it":            {[]step{patch, killed, save}, over, true},
		"a write beside it":          {[]step{patch, killed, save}, beside, false},
		"a cut before it":            {[]step{patch, killed, save}, Edit{Kind: Resize, Span: Span{5, 5}}, true},
		"a cut after it":             {[]step{patch, killed, save}, Edit{Kind: Resize, Span: Span{20, 20}}, false},
		"zeros over it":              {[]step{patch, killed, save}, Edit{Kind: Allocate, Span: Span{0, 11}}, true},
		"only a killed write":        {[]step{patch, killed}, over, false},
		"a file that is not held":    {[]step{patch, save}, over, false},
		"one made before the kill":   {[]step{patch, save, killed}, over, true},
		"one that has been copied":   {[]step{patch, killed, save, copied}, over, false},
		"anywhere, after a restart":  {[]step{patch, killed, save, restart}, beside, true},
		"and after a later append":   {[]step{patch, killed, save, restart, extend}, beside, true},
		"but only until it's copied": {[]step{patch, killed, save, restart, copied}, beside, false},
		"SQLite's recovery":          {[]step{transaction, kill(database.Own), open(database.Own), save}, Edit{Span: Span{10, 20}, ReadWrite: true}, false},
	} {
		c.next.Size = size
		require.Equal(t, c.want, play(c.steps).Destroys(c.next), name)
	}
}

func TestEvenALargeFileIsCopiedOnceBeforeEditsAreRefused(t *testing.T) {
	r := play([]step{patch, killed})
	require.False(t, r.RefusesEdits())
	r.NoteCopy(1 << 30)
	require.True(t, r.RefusesEdits())
	require.Contains(t, r.Advice(database.None), "cannot open it to edit")
}
