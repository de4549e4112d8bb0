package order

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/entry"
	"vouch/internal/wire"
)

func in(directory uint64, name string) *wire.Place {
	return &wire.Place{Directory: directory, Name: []byte(name)}
}

func queued(verb wire.Op_Verb, id uint64, place, from *wire.Place) *entry.Queued {
	return &entry.Queued{Op: &wire.Op{Verb: verb, Place: place}, Entry: id, From: from}
}

func TestNothingLeavesFromTheFirstTurnThatIsKept(t *testing.T) {
	first, second := After(7), After(After(7))
	var w Waiting
	w.Hold(0)
	require.False(t, w.Blocks(second))
	w.Hold(second)
	w.Hold(first)
	w.Hold(first)
	require.False(t, w.Blocks(7))
	w.Release(first)
	require.True(t, w.Blocks(first))
	w.Release(first)
	require.False(t, w.Blocks(first+1))
	require.True(t, w.Blocks(second))
	w.Release(second)
	require.False(t, w.Blocks(After(second)))
}

func TestAnOpTakesItsTurnUnlessItCouldDependOnALaterOne(t *testing.T) {
	const turn, later, file, directory = 2 * opsInTurn, 3 * opsInTurn, 10, 20
	save, unrelated := queued(wire.Op_CREATE, file, in(directory, "a"), nil), queued(wire.Op_WRITE, 11, in(directory, "b"), nil)
	removal := queued(wire.Op_DELETE, directory, in(1, "d"), in(1, "d"))
	for name, c := range map[string]struct {
		op    *entry.Queued
		queue []Placed
		want  uint64
	}{
		"alone":                      {save, nil, turn},
		"between others":             {save, []Placed{{save, 5}, {unrelated, later}}, turn},
		"second in its turn":         {save, []Placed{{save, turn}, {unrelated, later}}, turn + 1},
		"its turn is full":           {save, []Placed{{unrelated, later - 1}}, 0},
		"its directory moves":        {save, []Placed{{queued(wire.Op_MOVE, directory, in(1, "e"), in(1, "d")), later}}, turn},
		"its directory is made":      {save, []Placed{{queued(wire.Op_CREATE, directory, in(1, "d"), nil), later}}, 0},
		"its name is freed":          {save, []Placed{{queued(wire.Op_MOVE, 11, in(directory, "b"), in(directory, "a")), later}}, 0},
		"its file has an op":         {save, []Placed{{queued(wire.Op_WRITE, file, in(directory, "c"), nil), later}}, 0},
		"what was in it moves out":   {removal, []Placed{{queued(wire.Op_MOVE, file, in(1, "a"), in(directory, "a")), later}}, 0},
		"what is beside it is saved": {removal, []Placed{{queued(wire.Op_WRITE, file, in(1, "a"), nil), later}}, turn},
	} {
		got, fits := Position(c.queue, new(Ties), turn, c.op, func(p Placed) Placed { return p })
		if require.Equal(t, c.want != 0, fits, name); fits {
			require.Equal(t, c.want, got, name)
		}
	}
}

func TestACommitEndsAtTheFirstOpThatIsNotReady(t *testing.T) {
	save := func(id uint64) *entry.Queued { return queued(wire.Op_WRITE, id, in(1, "f"), nil) }
	ready, uploading, answered := Candidate{Queued: save(2), Ready: true}, Candidate{Queued: save(3)}, Candidate{Queued: save(4), Answered: true}
	large := Candidate{Queued: save(5), Ready: true, InlineBytes: 900}
	aside := Candidate{Queued: queued(wire.Op_MOVE, 6, in(1, AsideName(6)), nil), Ready: true}
	sequel := Candidate{Queued: queued(wire.Op_MOVE, 6, in(1, "g"), nil), Ready: true}
	for name, c := range map[string]struct{ queue, want []Candidate }{
		"behind an upload": {[]Candidate{answered, ready, uploading, ready}, []Candidate{ready}},
		"too much":         {[]Candidate{large, large}, []Candidate{large}},
		"half an exchange": {[]Candidate{ready, aside, ready, uploading, sequel}, []Candidate{ready}},
		"a whole exchange": {[]Candidate{aside, ready, sequel}, []Candidate{aside, ready, sequel}},
		"nothing is ready": {[]Candidate{uploading, ready}, nil},
	} {
		require.Equal(t, c.want, Commit(c.queue, 1000, func(c Candidate) Candidate { return c }), name)
	}
}

func TestWhatGoesBackOffline(t *testing.T) {
	whole := func(arrived int64) *entry.Stored { return &entry.Stored{ArrivedNs: arrived} }
	type step func(e *entry.Entry)
	comes := func(arrived int64) step {
		return func(e *entry.Entry) { e.Saved = &entry.Stored{ArrivedNs: arrived, Partial: true, Coming: true} }
	}
	opened := func(e *entry.Entry) { NoteOpened(e, e.Saved) }
	lands := func(arrived int64) step { return func(e *entry.Entry) { NoteWhole(e, whole(arrived), e.Place) } }
	for name, c := range map[string]struct {
		steps []step
		want  bool
	}{
		"nobody has opened it":             {nil, true},
		"it is a new file":                 {[]step{func(e *entry.Entry) { e.Earlier = nil }}, true},
		"the old one was on demand":        {[]step{func(e *entry.Entry) { e.Earlier[0].Partial = true }}, false},
		"opened":                           {[]step{opened}, false},
		"linked here":                      {[]step{func(e *entry.Entry) { e.Link = 1 }, func(e *entry.Entry) { e.Link = 0 }, comes(3)}, false},
		"touched here":                     {[]step{func(e *entry.Entry) { e.Saved.CtimeNs = 1 }}, true},
		"being written":                    {[]step{func(e *entry.Entry) { e.Draft = new(entry.Draft) }}, false},
		"opened, and replaced":             {[]step{opened, comes(3)}, false},
		"opened, replaced, and then whole": {[]step{opened, comes(3), lands(2)}, true},
		"a later one than that was opened": {[]step{comes(3), opened, lands(2)}, false},
		"opened, whole, and then replaced": {[]step{opened, func(e *entry.Entry) { e.Saved = whole(2) }, comes(3)}, true},
	} {
		e := &entry.Entry{Agreed: new(entry.Agreed), Earlier: []*entry.Stored{whole(1)}}
		for _, step := range append([]step{comes(2)}, c.steps...) {
			step(e)
			Review(e)
		}
		require.Equal(t, c.want, MayGoBack(e), name)
	}
}
