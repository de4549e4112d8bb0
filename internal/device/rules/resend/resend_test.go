package resend_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/resend"
	"vouch/internal/wire"
)

// revision is of file 2. Its id follows from its position and time, and it writes its content.
func revision(seq uint64, timeNs int64, name, content string) *wire.Revision {
	id := wire.Sum(fmt.Append(nil, seq, timeNs))
	r := &wire.Revision{File: 2, Seq: seq, TimeNs: timeNs, Id: id[:wire.IDSize], ContentId: id[:wire.IDSize], Place: &wire.Place{Directory: 1, Name: []byte(name)}}
	if r.Deleted = content == ""; !r.Deleted {
		r.Content = &wire.Content{Hashes: []byte(content)}
	}
	return r
}

func TestWhatIsSentAgain(t *testing.T) {
	type chain = []*wire.Revision
	old := revision(5, 50, "a", "old")
	edit, move, deletion := revision(9, 90, "a", "mine"), revision(9, 90, "b", "old"), revision(9, 90, "a", "")
	for name, c := range map[string]struct {
		before, mine, last *wire.Revision // last is mine unless it is set.
		servers            chain
		noBytes            bool
		want               string
	}{
		"an edit":                                {before: old, mine: edit, servers: chain{old}, want: "WRITE after old, "},
		"a new file":                             {mine: edit, want: "CREATE, "},
		"a move":                                 {before: old, mine: move, servers: chain{old}, want: "MOVE after old, "},
		"both":                                   {before: old, mine: revision(9, 90, "b", "mine"), servers: chain{old}, want: "MOVE after old, WRITE after an op, "},
		"a deletion":                             {before: old, mine: deletion, servers: chain{old}, want: "DELETE after old, "},
		"a deletion of a lost file":              {before: old, mine: deletion},
		"what the servers have":                  {before: old, mine: edit, servers: chain{old, edit, revision(12, 500, "a", "later")}},
		"an edit that a colleague replaced":      {before: old, mine: edit, last: revision(10, 99, "a", "theirs"), servers: chain{old}},
		"a move of what a colleague then edited": {before: old, mine: move, last: revision(10, 99, "b", "theirs"), servers: chain{old}, want: "MOVE after old, "},
		"a move of a colleague's lost file":      {before: old, mine: move},
		"an edit that has been evicted":          {before: old, mine: edit, servers: chain{old}, noBytes: true},
		"new work at an earlier position":        {before: old, mine: edit, servers: chain{old, revision(6, 500, "a", "new")}, want: "WRITE after old, "},
		"new work by a slow clock":               {before: old, mine: edit, servers: chain{old, revision(20, 60, "a", "new")}, want: "WRITE after old, "},
		"a move that a newer one beats":          {before: old, mine: move, servers: chain{old, revision(6, 500, "c", "old")}},
		"an edit with no shared revision":        {before: old, mine: edit, servers: chain{revision(6, 500, "a", "new")}, want: "WRITE after mine, "},
		"a deletion with no shared revision":     {before: old, mine: deletion, servers: chain{revision(6, 500, "a", "new")}},
	} {
		t.Run(name, func(t *testing.T) {
			file := &resend.File{ID: 2, Work: resend.Decode(resend.Work{}.After(c.before, c.mine).Encode()), Last: c.last, HasBytes: !c.noBytes}
			if c.last == nil && !c.mine.Deleted {
				file.Last = c.mine
			}
			for _, r := range c.servers {
				file.See(r)
			}
			got, parents := "", map[string]string{"": "", string(old.Id): " after old", string(c.mine.Id): " after mine"}
			for _, step := range resend.Make([]*resend.File{file}, resend.Tree{}).Steps {
				require.NotContains(t, parents, string(step.Op.Id))
				got += fmt.Sprint(step.Op.Verb, parents[string(step.Op.Parent)], ", ")
				parents[string(step.Op.Id)] = " after an op"
			}
			require.Equal(t, c.want, got)
		})
	}
}

func TestWorkOfTheLastReleaseIsSentAgainWithNoMarkerEarly(t *testing.T) {
	job, data, done := revision(5, 50, "working", "job"), revision(6, 60, "frames", "all"), revision(7, 70, "done", "job")
	data.File = 3
	var told []string
	for _, step := range resend.Make([]*resend.File{
		{ID: 2, Work: resend.Work{}.After(nil, job).After(job, done), Last: done, HasBytes: true},
		{ID: 3, Work: resend.Work{}.After(nil, data), Last: data, HasBytes: true},
	}, resend.Tree{Holder: func(*wire.Place) uint64 { return 0 }}).Steps {
		told = append(told, fmt.Sprintf("%s %s", step.Op.Verb, step.Op.Place.Name))
	}
	require.Equal(t, []string{"CREATE moving-2", "CREATE frames", "MOVE done"}, told)
}

func TestAMarkOfDoubtIsSentAgain(t *testing.T) {
	old, saved, marked := revision(5, 50, "a", "old"), revision(6, 60, "a", "half"), revision(7, 70, "a", "half")
	marked.Doubt = &wire.Doubt{Reason: "its program failed"}
	for verb, base := range map[wire.Op_Verb]*wire.Revision{wire.Op_WRITE: old, wire.Op_SET_ATTRIBUTES: saved} {
		file := &resend.File{ID: 2, Work: resend.Work{}.After(old, saved).After(saved, marked), Last: marked, HasBytes: true}
		file.See(base)
		steps := resend.Make([]*resend.File{file}, resend.Tree{}).Steps
		require.Len(t, steps, 1)
		require.Equal(t, verb, steps[0].Op.Verb)
		require.Equal(t, marked.Doubt.Reason, steps[0].Op.Doubt.GetReason())
	}
}
