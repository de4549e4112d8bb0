package folder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/rewind"
	"vouch/internal/wire"
)

func (w *world) list(request *wire.RewindRequest) rewind.Plan {
	request.Folder = testFolder
	reply, err := Rewind(w.View(), request, wire.ID(w.id()))
	require.NoError(w.t, err)
	return reply.Steps
}

func (w *world) carryOut(plan rewind.Plan) rewind.Report {
	report, err := plan.Apply(func(ops []*wire.Op) ([]*wire.Outcome, error) { return w.commit("dev1", ops...), nil })
	require.NoError(w.t, err)
	return report
}

func TestARewindKeepsEveryChangeMadeAfterItsList(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(w *world) *wire.Op
		kept      string
	}{
		"a file is moved out":        {func(w *world) *wire.Op { return w.move(w.at("proj/new"), w.place("safe/new")) }, "safe/new"},
		"its directory is moved out": {func(w *world) *wire.Op { return w.move(w.at("proj/shots"), w.place("safe/shots")) }, "safe/shots/a"},
		"all is moved":               {func(w *world) *wire.Op { return w.move(w.at("proj"), w.place("safe/proj")) }, "safe/proj/shots/a"},
		"a file is renamed again":    {func(w *world) *wire.Op { return w.move(w.at("proj/renamed"), w.place("proj/final")) }, "proj/final"},
		"a file is deleted":          {func(w *world) *wire.Op { return w.on(w.at("proj/edited"), wire.Op_DELETE) }, "proj/edited"},
		"a file is edited":           {func(w *world) *wire.Op { return w.write(w.at("proj/edited"), "3") }, "proj/edited"},
		"a directory is deleted":     {func(w *world) *wire.Op { return w.on(w.at("proj/emptied"), wire.Op_DELETE) }, "proj/emptied"},
	} {
		for _, device := range []string{"dev1", "dev2"} {
			w := newWorld(t)
			w.put("proj")
			w.put("safe")
			w.put("proj/emptied")
			w.put("proj/emptied/gone", "gone")
			edited, plan := w.put("proj/edited", "1"), w.put("proj/plan", "plan")
			before := w.mark()
			w.put("proj/new", "new")
			w.put("proj/shots")
			w.put("proj/shots/a", "a")
			w.remove("proj/emptied/gone")
			w.commit("dev1", w.write(edited, "2"), w.move(plan, w.place("proj/renamed")))

			listed := w.list(&wire.RewindRequest{Path: []byte("proj"), ToTimeNs: before})
			w.do(device, c.meanwhile(w), wire.Outcome_APPLIED)
			want := w.tree()[c.kept]
			require.NotEmpty(t, w.carryOut(listed).Setbacks, name)
			require.Equal(t, want, w.tree()[c.kept], name)
		}
	}
}

func TestTheSecondOfTwoListsOfOneRewindAddsNothing(t *testing.T) {
	w := newWorld(t)
	d, gone, edited, moved := w.put("d"), w.put("d/gone", "a"), w.put("edited", "b"), w.put("moved", "c")
	before := w.mark()
	w.commit("sick", w.on(gone, wire.Op_DELETE), w.on(d, wire.Op_DELETE), w.write(edited, "junk"), w.move(moved, w.place("x")), w.create(w.place("new"), "n"))
	first, second := w.list(&wire.RewindRequest{ToTimeNs: before}), w.list(&wire.RewindRequest{ToTimeNs: before})
	require.Equal(t, rewind.Report{Planned: 5, Made: 5}, w.carryOut(first))
	revisions := len(w.log)
	require.Equal(t, rewind.Report{Planned: 5, Already: 5}, w.carryOut(second))
	require.Len(t, w.log, revisions)
}

func TestWhatARewindMovesAsideIsBuriedUnderItsOwnName(t *testing.T) {
	w := newWorld(t)
	old, a := w.put("proj"), w.put("proj/a", "a")
	before := w.mark()
	w.apply(w.move(old, w.place("old")))
	fresh := w.put("proj")
	w.apply(w.move(a, w.place("proj/a")))
	w.put("proj/b", "b")
	w.undo("", before)

	w.apply(w.create(in(fresh.File, "offline"), "c"))
	w.rewind(&wire.RewindRequest{Path: []byte("proj/b")})
	require.Equal(t, map[string]string{"proj": "/", "proj/a": "a", "proj/b": "b", "proj/offline": "c"}, w.tree())
}
