package plan

import (
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/entry"
	"vouch/internal/device/rules/timings"
	"vouch/internal/wire"
)

func place(name string) *wire.Place {
	return &wire.Place{Directory: wire.RootDirectory, Name: []byte(name)}
}

type change func(e *entry.Entry)

func agreedEntry(changes []change) *entry.Entry {
	e := &entry.Entry{
		Place: place("f"), Saved: &entry.Stored{Content: &wire.Content{Size: 1}},
		Agreed: &entry.Agreed{Parent: []byte("5"), Place: place("f")},
		Remote: &wire.Revision{Id: []byte("5"), Place: place("f"), Content: &wire.Content{Size: 1}},
	}
	for _, change := range changes {
		change(e)
	}
	return e
}

func theyEdit(e *entry.Entry) { e.Remote.Id, e.Remote.Content.Size = []byte("6"), 2 }
func theyChmod(e *entry.Entry) {
	e.Remote.Id, e.Remote.Attributes = []byte("6"), &wire.Attributes{Mode: 1}
}
func theyMove(e *entry.Entry)   { e.Remote.Id, e.Remote.Place = []byte("6"), place("g") }
func theyDelete(e *entry.Entry) { e.Remote.Id, e.Remote.Deleted = []byte("6"), true }
func weWrite(e *entry.Entry)    { e.Draft = &entry.Draft{} }
func weSave(e *entry.Entry)     { e.Unsent, e.Saved.Content.Size = &entry.Unsent{}, 3 }
func weEmpty(e *entry.Entry)    { e.Unsent, e.Saved.Content.Size = &entry.Unsent{}, 0 }
func weMove(e *entry.Entry)     { e.Place = place("f.tmp") }
func weDelete(e *entry.Entry)   { e.Place = nil }
func onlyHere(e *entry.Entry)   { e.Agreed, e.Remote = nil, nil }
func onlyThere(e *entry.Entry)  { e.Place, e.Agreed, e.Saved = nil, nil, nil }

// shown has the colleague's edit on show before its bytes are here.
func shown(e *entry.Entry) {
	theyEdit(e)
	e.Earlier, e.Saved = e.Copies(), &entry.Stored{Content: &wire.Content{Size: 2}, Partial: true, Coming: true}
	e.Agreed.Parent = e.Remote.Id
}
func weOpen(e *entry.Entry) { e.OpenedNs = 1 }
func aFile(e *entry.Entry)  { e.Kind = wire.Kind_FILE }

func TestIncoming(t *testing.T) {
	for i, c := range []struct {
		changes []change
		facts   Facts
		want    Step
	}{
		{nil, Facts{}, Done},
		{[]change{onlyHere}, Facts{}, Done},
		{[]change{onlyThere}, Facts{}, Replace},
		{[]change{onlyThere, theyDelete}, Facts{}, Done},
		{[]change{theyEdit}, Facts{}, Replace},
		{[]change{theyEdit}, Facts{Queued: true}, AwaitServers},
		{[]change{theyEdit, weWrite}, Facts{}, AwaitWriter},
		{[]change{theyEdit, weEmpty}, Facts{}, AwaitServers},
		{[]change{theyEdit, weDelete}, Facts{}, AwaitServers},
		{[]change{theyChmod}, Facts{}, Agree},
		{[]change{theyMove, theyEdit, weWrite}, Facts{}, Move},
		{[]change{theyMove, theyEdit}, Facts{}, Replace},
		{[]change{theyMove, theyEdit}, Facts{Queued: true, OnlyEdits: true}, Move},
		{[]change{theyMove}, Facts{Queued: true}, AwaitServers},
		{[]change{theyMove, weMove}, Facts{Queued: true, OnlyEdits: true}, AwaitServers},
		{[]change{theyMove}, Facts{Queued: true, OnlyEdits: true, InUse: true}, AwaitServers},
		{[]change{theyMove}, Facts{InUse: true}, AwaitWriter},
		{[]change{shown}, Facts{}, AwaitBytes},
		{[]change{shown}, Facts{Offline: true}, GoBack},
		{[]change{shown, weOpen}, Facts{Offline: true}, AwaitBytes},
		{[]change{shown, theyChmod}, Facts{}, Agree},
		{[]change{aFile, theyEdit}, Facts{Offline: true}, AwaitBytes},
		{[]change{aFile, onlyThere}, Facts{Offline: true}, AwaitBytes},
		{[]change{aFile, theyMove, theyEdit}, Facts{Offline: true}, AwaitBytes},
		{[]change{aFile, theyMove}, Facts{Offline: true}, Move},
		{[]change{theyDelete}, Facts{}, Remove},
		{[]change{theyDelete, weWrite}, Facts{}, AwaitWriter},
	} {
		require.Equal(t, c.want, Incoming(agreedEntry(c.changes), c.facts), "case %d", i)
	}
}

func TestOutgoing(t *testing.T) {
	type verbs = []wire.Op_Verb
	for i, c := range []struct {
		changes []change
		want    verbs
		settle  time.Duration
	}{
		{[]change{theyEdit, weWrite}, nil, 0},
		{[]change{weSave}, verbs{wire.Op_WRITE}, 0},
		{[]change{weEmpty}, verbs{wire.Op_WRITE}, timings.LongStep},
		{[]change{weEmpty, weWrite}, nil, 0},
		{[]change{weMove}, verbs{wire.Op_MOVE}, timings.LongStep},
		{[]change{weMove, weSave}, verbs{wire.Op_MOVE, wire.Op_WRITE}, 0},
		{[]change{weDelete}, verbs{wire.Op_DELETE}, timings.LongStep},
		{[]change{onlyHere, weSave}, verbs{wire.Op_CREATE}, 0},
		{[]change{onlyHere, weSave, weMove}, verbs{wire.Op_CREATE}, timings.Temporary},
		{[]change{onlyHere, weSave, weDelete}, nil, 0},
	} {
		got, wait := Outgoing(agreedEntry(c.changes))
		require.Equal(t, c.want, got, "case %d", i)
		require.Equal(t, c.settle, wait, "case %d", i)
	}
}

func TestSuffixedNameFits(t *testing.T) {
	name := Suffixed(strings.Repeat("é", 125)+".psd", "conflict")
	require.NoError(t, wire.CheckName([]byte(name)))
	require.True(t, utf8.ValidString(name))
	require.True(t, strings.HasSuffix(name, " (conflict).psd"))
	require.Equal(t, ".profile (x)", Suffixed(".profile", "x"))
}

func TestPortability(t *testing.T) {
	require.Equal(t, Fold("CAFÉ"), Fold("cafe\u0301"))
	require.Empty(t, Unportable("console.txt"))
	for _, name := range []string{"CON", "nul.txt", "a:b", "a.", "\xff", "a\nb"} {
		require.NotEmpty(t, Unportable(name), name)
	}
}
