package watch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/entry"
	"vouch/internal/wire"
)

func TestAnEntryThatAnotherGoesOnFromEndsWithNoLine(t *testing.T) {
	before := State{Place: &wire.Place{Directory: 1, Name: []byte("a")}, Succeeded: true}
	require.Empty(t, Between(before, State{}, wire.Kind_FILE))
}

func TestWhatAChangeToAnEntryIs(t *testing.T) {
	here, there := &wire.Place{Directory: 1, Name: []byte("a")}, &wire.Place{Directory: 1, Name: []byte("b")}
	type step = func(*entry.Entry)
	edit := func(e *entry.Entry) { e.Saved.Content = &wire.Content{Size: 2} }
	chmod := func(e *entry.Entry) { e.Saved.Attributes = &wire.Attributes{Mode: 0o755} }
	agree := func(e *entry.Entry) {
		e.Agreed, e.Unsent, e.AttributesUnsent = &entry.Agreed{Parent: append(e.Agreed.GetParent(), 1), Place: e.Place}, nil, false
	}
	save := func(e *entry.Entry) { edit(e); e.Unsent = &entry.Unsent{} }
	withdraw := func(e *entry.Entry) { e.Place, e.Agreed, e.Saved = nil, nil, nil }
	for name, c := range map[string]struct {
		steps []step
		want  []Verb
	}{
		"a colleague's save":  {[]step{func(e *entry.Entry) { edit(e); chmod(e); agree(e) }}, []Verb{Write}},
		"a colleague's chmod": {[]step{func(e *entry.Entry) { chmod(e); agree(e) }}, []Verb{Attributes}},
		"an equal revision":   {[]step{agree}, nil},
		"a save":              {[]step{save, agree}, []Verb{Write}},
		"one that settles":    {[]step{save}, nil},
		"a chmod":             {[]step{func(e *entry.Entry) { chmod(e); e.AttributesUnsent = true }, agree}, []Verb{Attributes}},
		"delete, then save":   {[]step{func(e *entry.Entry) { e.Place = nil }, func(e *entry.Entry) { e.Place = here; save(e) }, agree}, []Verb{Write}},
		"a move and a save":   {[]step{func(e *entry.Entry) { e.Place = there }, save, agree}, []Verb{Move, Write}},
		"a deletion":          {[]step{withdraw}, []Verb{Delete}},
		"gone before a merge": {[]step{func(e *entry.Entry) { e.Landed = 9 }, withdraw}, []Verb{Delete}},
		"a refusal":           {[]step{func(e *entry.Entry) { e.Agreed = nil }}, nil},
	} {
		e := &entry.Entry{Place: here, Saved: &entry.Stored{Content: &wire.Content{Size: 1}}}
		agree(e)
		require.Equal(t, []Verb{Write}, Between(StateOf(nil), StateOf(e), wire.Kind_FILE))
		var got []Verb
		for _, step := range c.steps {
			before := StateOf(e)
			step(e)
			got = append(got, Between(before, StateOf(e), wire.Kind_FILE)...)
		}
		require.Equal(t, c.want, got, name)
	}
}

func TestAQueueTakesWhatConcernsItsPath(t *testing.T) {
	for change, want := range map[Change]bool{
		{Verb: Write, Path: "f/d/e"}: true, {Verb: Write, Path: "f/d/e/a"}: true, {Verb: Write, Path: "f/d/ee"}: false, {Verb: Attributes, Path: "f/d"}: false,
		{Verb: Move, Path: "f/x", From: "f/d/e/a"}: true, {Verb: Move, Path: "f/x", From: "f/d"}: true, {Verb: Move, Path: "f/d", From: "f/x"}: true,
		{Verb: Move, Path: "f/x", From: "f/y"}: false,
	} {
		require.Equal(t, want, NewQueue("f/d/e").concerns(change), change)
		require.True(t, NewQueue("").concerns(change))
	}
}

func TestASlowReaderGetsAnUnbrokenRunAndThenAnError(t *testing.T) {
	q, added, read := NewQueue(""), 0, 0
	add := func(n int) {
		for ; n > 0; n, added = n-1, added+1 {
			q.Add(Change{Verb: Write, Path: fmt.Sprint(added)})
		}
	}
	add(2 * MaxBytes / changeBytes)
	require.LessOrEqual(t, q.bytes, MaxBytes)
	for {
		batch, err := q.Next(t.Context())
		if err != nil {
			require.ErrorIs(t, err, ErrOverflow)
			break
		}
		for _, change := range batch {
			require.Equal(t, fmt.Sprint(read), change.Path)
			read++
		}
		add(1) // There is room again, but it would follow a gap.
	}
	require.Greater(t, read, 100_000)
}
