package folder

import (
	"fmt"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

const copyOfDev2 = " (conflict from dev2 2027-01-05 1412)"

func TestFiftyRacersLeaveOneChainAndFortyNineCopies(t *testing.T) {
	w := newWorld(t)
	base := w.put("cover.psd", "base")
	results, want := map[wire.Outcome_Result]int{}, map[string]bool{}
	for i := range 50 {
		text := fmt.Sprint("edit ", i)
		want[text] = true
		// Two devices, so that many copies compete for one name.
		results[w.commit(fmt.Sprint("dev", i%2), w.write(base, text))[0].Result]++
	}
	require.Equal(t, map[wire.Outcome_Result]int{wire.Outcome_APPLIED: 1, wire.Outcome_CONFLICT_COPY: 49}, results)
	got := map[string]bool{}
	for name, text := range w.tree() {
		got[text] = true
		require.Regexp(t, `^cover( \(conflict from dev\d 2027-01-05 1412( \d+)?\))?\.psd$`, name)
	}
	require.Equal(t, want, got)
	require.Equal(t, "edit 0", w.tree()["cover.psd"])
}

func TestReplayGetsTheOriginalOutcome(t *testing.T) {
	w := newWorld(t)
	base := w.put("a", "0")
	ops := []*wire.Op{w.write(base, "1"), w.write(base, "2"), w.write(base, "1"), w.on(base, wire.Op_DELETE), w.create(in(99, "orphan"), "x")}
	first := w.commit("dev2", ops...)
	for i, want := range []wire.Outcome_Result{wire.Outcome_APPLIED, wire.Outcome_CONFLICT_COPY, wire.Outcome_MERGED, wire.Outcome_DROPPED, wire.Outcome_REFUSED} {
		require.Equal(t, want, first[i].Result)
	}
	w.remove("a")
	length := len(w.log)
	require.Equal(t, first, w.commit("dev2", ops...))
	require.Len(t, w.log, length)
}

func TestQueuedSavesFollowIntoTheConflictCopy(t *testing.T) {
	w := newWorld(t)
	base := w.put("a.txt", "0")
	w.apply(w.write(base, "theirs"))
	first := w.write(base, "mine 1")
	copied := w.do("dev2", first, wire.Outcome_CONFLICT_COPY)
	require.Equal(t, copied.File, w.do("dev2", w.write(queued(first), "mine 2"), wire.Outcome_APPLIED).File)
	require.Equal(t, map[string]string{"a.txt": "theirs", "a" + copyOfDev2 + ".txt": "mine 2"}, w.tree())
	require.Equal(t, base.File, w.heads[copied.File].ConflictOf)
}

func TestAnOpThatCarriedUnseenContentIsNoLicenceToOverwriteIt(t *testing.T) {
	for _, verb := range []wire.Op_Verb{wire.Op_MOVE, wire.Op_SET_ATTRIBUTES, wire.Op_DELETE} {
		t.Run(verb.String(), func(t *testing.T) {
			w := newWorld(t)
			base := w.put("a", "0")
			w.apply(w.write(base, "theirs"))
			op := w.on(base, verb)
			op.Place = w.place("b")
			w.commit("dev2", op)
			w.do("dev2", w.on(queued(op), wire.Op_DELETE), wire.Outcome_DROPPED)
			w.do("dev2", w.write(queued(op), "mine"), wire.Outcome_CONFLICT_COPY)
			w.apply(w.write(w.heads[base.File], "written by one who saw it"))
		})
	}
}

func TestEditsFollowMovesAndKeepOthersAttributes(t *testing.T) {
	w := newWorld(t)
	base := w.put("a", "0")
	chmod := w.on(w.apply(w.move(base, w.place("b"))), wire.Op_SET_ATTRIBUTES)
	chmod.Attributes = &wire.Attributes{Mode: 0o755}
	w.apply(w.write(w.apply(chmod), "0")) // A touch.
	edit := w.write(base, "1")
	edit.Attributes = &wire.Attributes{MtimeNs: 7}
	w.do("dev2", edit, wire.Outcome_APPLIED)
	require.Equal(t, map[string]string{"b": "1"}, w.tree())
	require.True(t, w.at("b").Attributes.EqualVT(&wire.Attributes{Mode: 0o755, MtimeNs: 7}))
}

func TestEqualNamesMerge(t *testing.T) {
	w := newWorld(t)
	w.put("d")
	w.put("d/same", "s")
	w.put("d/other", "1")
	directory := w.create(w.place("d"))
	same := w.create(in(directory.File, "same"), "s")
	w.do("dev2", directory, wire.Outcome_MERGED)
	w.do("dev2", same, wire.Outcome_MERGED)
	w.do("dev2", w.create(in(directory.File, "other"), "2"), wire.Outcome_CONFLICT_COPY)
	w.do("dev2", w.write(queued(same), "edited"), wire.Outcome_APPLIED)
	w.do("dev2", w.create(w.place("d"), "a file"), wire.Outcome_CONFLICT_COPY)
	require.Equal(t, map[string]string{
		"d": "/", "d/same": "edited", "d/other": "1", "d/other" + copyOfDev2: "2", "d" + copyOfDev2: "a file",
	}, w.tree())
}

func TestWorkInADeletedTreeBringsItBack(t *testing.T) {
	for name, tc := range map[string]struct {
		then func(w *world)
		top  string
	}{
		"name free":             {func(*world) {}, "shots"},
		"a directory stands in": {func(w *world) { w.put("shots") }, "shots"},
		"a file has the name":   {func(w *world) { w.put("shots", "f") }, "shots" + copyOfDev2},
		"a year later":          {func(w *world) { w.Expire(); w.now = w.now.Add(365 * day); w.Expire() }, "shots"},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.put("shots")
			inner := w.put("shots/day1")
			old := w.put("shots/day1/old", "0")
			w.put("shots/day1/untouched", "u")
			w.remove("shots/day1/old", "shots/day1/untouched", "shots/day1", "shots")
			tc.then(w)
			w.do("dev2", w.create(in(inner.File, "new"), "n"), wire.Outcome_APPLIED)
			w.do("dev2", w.write(old, "1"), wire.Outcome_APPLIED)
			tree := w.tree()
			require.Equal(t, "n", tree[tc.top+"/day1/new"])
			require.Equal(t, "1", tree[tc.top+"/day1/old"])
			require.NotContains(t, tree, tc.top+"/day1/untouched")
		})
	}
}

func TestLosingMovesAndDeletes(t *testing.T) {
	w := newWorld(t)
	a, b, f := w.put("a"), w.put("b"), w.put("f", "0")
	w.apply(w.move(a, in(b.File, "a")))
	w.do("dev2", w.move(b, in(a.File, "b")), wire.Outcome_DROPPED)
	w.do("dev2", w.move(b, in(b.File, "b")), wire.Outcome_DROPPED)
	w.do("dev2", w.on(b, wire.Op_DELETE), wire.Outcome_DROPPED)
	moved, deletion := w.move(f, w.place("b")), w.on(f, wire.Op_DELETE)
	deletion.Parent, deletion.Place = moved.Id, moved.Place
	w.do("dev2", moved, wire.Outcome_CONFLICT_COPY)
	require.Equal(t, map[string]string{"b": "/", "b/a": "/", "b" + copyOfDev2: "0"}, w.tree())
	w.do("dev2", deletion, wire.Outcome_APPLIED)
	w.do("dev3", w.on(f, wire.Op_DELETE), wire.Outcome_MERGED)
	w.do("dev3", w.move(f, w.place("g")), wire.Outcome_APPLIED)
	require.Equal(t, "0", w.tree()["g"])
}

func TestDepthLimit(t *testing.T) {
	w := newWorld(t)
	chain := []*wire.Revision{w.put("top")}
	for len(chain) < wire.MaxDepth {
		chain = append(chain, w.apply(w.create(in(chain[len(chain)-1].File, "d"))))
	}
	deepest, other := chain[len(chain)-1], w.put("other")
	w.do("dev1", w.create(in(deepest.File, "f"), "x"), wire.Outcome_REFUSED)
	w.do("dev1", w.move(chain[0], in(other.File, "top")), wire.Outcome_REFUSED)
	w.apply(w.on(deepest, wire.Op_DELETE))
	w.apply(w.move(chain[0], in(other.File, "top")))
	w.do("dev1", w.create(in(deepest.File, "f"), "x"), wire.Outcome_REFUSED)
}

func TestBadOpsChangeNothing(t *testing.T) {
	w := newWorld(t)
	d, f := w.put("d"), w.put("f", "0")
	ontoDirectory, ownParent, shortID := w.write(f, "x"), w.write(f, "x"), w.write(f, "x")
	ontoDirectory.Parent, ownParent.Parent, shortID.Id = d.Id, ownParent.Id, []byte{1}
	for _, op := range []*wire.Op{
		{}, {Id: w.id()}, ontoDirectory, ownParent, shortID,
		w.create(in(wire.RootDirectory, ".."), "x"), w.create(in(f.File, "below a file"), "x"),
	} {
		require.NotEmpty(t, w.do("dev2", op, wire.Outcome_REFUSED).Reason)
	}
	require.Len(t, w.log, 2)
}

func TestConflictNamesFitAndKeepTheExtension(t *testing.T) {
	for _, stem := range []string{strings.Repeat("é", 125) + "x", "x" + strings.Repeat("語", 83), strings.Repeat("🎬", 62)} {
		w := newWorld(t)
		base := w.put(stem+".psd", "0")
		for i := range 30 {
			w.commit(strings.Repeat("d", 1+i%4*20), w.write(base, fmt.Sprint("edit ", i)))
		}
		require.Len(t, w.tree(), 30)
		for name := range w.tree() {
			require.True(t, utf8.ValidString(name) && strings.HasSuffix(name, ".psd"), name)
		}
	}
	now := newWorld(t).now
	require.Equal(t, ".bashrc"+copyOfDev2, string(ConflictName([]byte(".bashrc"), wire.Kind_FILE, "dev2", now, 1)))
	require.Equal(t, "v1.2"+copyOfDev2, string(ConflictName([]byte("v1.2"), wire.Kind_DIRECTORY, "dev2", now, 1)))
	require.NoError(t, wire.CheckName(ConflictName([]byte("a."+strings.Repeat("\x80", 253)), wire.Kind_FILE, "a/b", now, 1)))
}
