package folder

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// mark returns a time between what came before and what comes next.
func (w *world) mark() int64 {
	w.now = w.now.Add(time.Hour)
	return w.now.Add(-time.Hour / 2).UnixNano()
}

func (w *world) undo(device string, to int64) []*wire.RewindStep {
	return w.rewind(&wire.RewindRequest{ToTimeNs: to, Device: device})
}

func reasons(steps []*wire.RewindStep) map[string]string {
	left := map[string]string{}
	for _, step := range steps {
		if step.Left != "" {
			left[string(step.Path)] = step.Left
		}
	}
	return left
}

func arrivedLater(step *wire.RewindStep) bool { return strings.Contains(step.Left, "arrived later") }

func TestARewindUndoesWhatAnEarlierOneBroughtBack(t *testing.T) {
	for _, runner := range []string{"dev1", "sick", "admin"} {
		w := newWorld(t)
		a, b := w.put("a", "a"), w.put("b", "b")
		before := w.mark()
		w.commit("sick", w.write(a, "junk"), w.move(b, w.place("b.locked")), w.create(w.place("ransom"), "pay"))
		between := w.mark()
		w.commit("sick", w.on(w.at("a"), wire.Op_DELETE), w.on(w.at("b.locked"), wire.Op_DELETE), w.on(w.at("ransom"), wire.Op_DELETE))
		w.rewindOn(runner, &wire.RewindRequest{ToTimeNs: between, Device: "sick"})
		require.Equal(t, map[string]string{"a": "junk", "b.locked": "b", "ransom": "pay"}, w.tree())
		require.Empty(t, reasons(w.undo("sick", before)))
		require.Equal(t, map[string]string{"a": "a", "b": "b"}, w.tree())
		require.Empty(t, w.undo("sick", before))
	}
}

func TestARewindUndoesWhatRestoringATreeBroughtBack(t *testing.T) {
	w := newWorld(t)
	a := w.put("a", "a")
	before := w.mark()
	w.commit("sick", w.write(a, "junk"))
	w.commit("sick", w.on(w.at("a"), wire.Op_DELETE))
	w.rewindOn("dev1", &wire.RewindRequest{Path: []byte("a")})
	w.undo("sick", before)
	require.Equal(t, map[string]string{"a": "a"}, w.tree())
}

func TestARewindNamesEachFileThatItLeaves(t *testing.T) {
	w := newWorld(t)
	for _, name := range []string{"edited", "deleted", "moved", "mended", "touched", "replaced", "put back", "honest"} {
		w.put(name, name)
	}
	w.put("outer")
	w.put("outer/inner")
	before := w.mark()
	for _, name := range []string{"edited", "deleted", "mended"} {
		w.commit("sick", w.write(w.at(name), "junk"))
	}
	w.commit("sick", w.move(w.at("moved"), w.place("moved.locked")), w.write(w.at("touched"), "touched"), w.create(w.place("new")),
		w.on(w.at("replaced"), wire.Op_DELETE), w.on(w.at("put back"), wire.Op_DELETE), w.move(w.at("outer/inner"), w.place("inner")))
	w.commit("dev1", w.write(w.at("edited"), "junk and more"), w.on(w.at("deleted"), wire.Op_DELETE), w.write(w.at("mended"), "mended"),
		w.move(w.at("moved.locked"), w.place("elsewhere")), w.write(w.at("touched"), "work"), w.write(w.at("honest"), "work"),
		w.create(w.place("replaced"), "another"), w.create(w.place("put back"), "put back"), w.create(w.place("new/work"), "work"),
		w.move(w.at("outer"), w.place("inner/outer")))

	const beside = "replaced (conflict from dev1 2027-01-05 1412)"
	for range 2 {
		require.Equal(t, map[string]string{
			"edited":    "dev1 saved it on top of a change that is undone",
			"deleted":   "dev1 deleted it on top of a change that is undone",
			"elsewhere": "dev1 moved it on top of a change that is undone",
			"new":       "it holds files that stay",
			"inner":     "moving it back would put it inside itself",
			beside:      `another file has the name "replaced"`,
		}, reasons(w.undo("sick", before)))
		require.Equal(t, map[string]string{
			"edited": "junk and more", "elsewhere": "moved", "mended": "mended", "touched": "work", "honest": "work", "put back": "put back",
			"replaced": "another", beside: "replaced", "new": "/", "new/work": "work", "inner": "/", "inner/outer": "/",
		}, w.tree())
	}
}

func TestAModeIsUndoneBeneathAColleaguesEdit(t *testing.T) {
	w := newWorld(t)
	create := w.create(w.place("a"), "a")
	create.Attributes = &wire.Attributes{Mode: 0o644, MtimeNs: 1}
	chmod := w.on(w.apply(create), wire.Op_SET_ATTRIBUTES)
	before := w.mark()
	chmod.Attributes = &wire.Attributes{Mode: 0o777, MtimeNs: 1}
	w.commit("sick", chmod)
	edit := w.write(w.at("a"), "work")
	edit.Attributes = &wire.Attributes{Mode: 0o777, MtimeNs: 2}
	w.apply(edit)
	require.Empty(t, reasons(w.undo("sick", before)))
	require.Equal(t, map[string]string{"a": "work"}, w.tree())
	require.True(t, w.at("a").Attributes.EqualVT(&wire.Attributes{Mode: 0o644, MtimeNs: 2}))
}

func TestADeletedTreeComesBackIntoADirectoryOfItsName(t *testing.T) {
	w := newWorld(t)
	d, a := w.put("d"), w.put("d/a", "a")
	before := w.mark()
	w.commit("sick", w.on(a, wire.Op_DELETE), w.on(d, wire.Op_DELETE))
	w.put("d")
	w.put("d/b", "b")
	require.Empty(t, reasons(w.undo("sick", before)))
	require.Equal(t, map[string]string{"d": "/", "d/a": "a", "d/b": "b"}, w.tree())
	require.Empty(t, w.undo("sick", before))
}

func TestAnOfflineDayIsRewoundByWhenItWasSaved(t *testing.T) {
	for _, device := range []string{"", "dev2"} {
		w := newWorld(t)
		a, b := w.put("a", "yesterday"), w.put("b", "yesterday")
		w.now = w.now.Add(day)
		w.apply(w.write(b, "afternoon"))
		morning := savedEarlier(w.write(a, "morning"), 8*time.Hour, 2)
		w.commit("dev2", morning, savedEarlier(w.write(queued(morning), "junk"), 4*time.Hour, 2))
		evening, want := w.mark(), w.tree()

		w.undo(device, evening-int64(6*time.Hour))
		require.Equal(t, "morning", w.tree()["a"])
		require.Equal(t, device == "", w.tree()["b"] == "yesterday")
		w.undo("", evening)
		require.Equal(t, want, w.tree())

		// What only arrived after the time stays, but that is not "nothing to undo".
		steps := w.undo("dev2", evening-int64(time.Hour))
		require.Equal(t, map[string]string{"a": "dev2 saved it before that time, though the change arrived later"}, reasons(steps))
	}
}

func TestRestoringATreeTellsOfflineDeletionsApart(t *testing.T) {
	w := newWorld(t)
	d, old, a, b := w.put("d"), w.put("d/old", "old"), w.put("d/a", "a"), w.put("d/b", "b")
	w.now = w.now.Add(day)
	w.apply(w.on(b, wire.Op_SET_ATTRIBUTES)) // Its deletion cannot be dated before this.
	w.mark()
	remove := func(r *wire.Revision, age time.Duration) *wire.Op {
		return savedEarlier(w.on(r, wire.Op_DELETE), age, 4)
	}
	w.commit("dev2", remove(old, 8*time.Hour), remove(a, 4*time.Hour), remove(b, 4*time.Hour), remove(d, 4*time.Hour))
	w.rewind(&wire.RewindRequest{Path: []byte("d")})
	require.Equal(t, map[string]string{"d": "/", "d/a": "a", "d/b": "b"}, w.tree())
}

func TestARewoundFileIsNewerThanWhatItReplaces(t *testing.T) {
	w := newWorld(t)
	at := func(op *wire.Op, mtimeNs int64) *wire.Op {
		op.Attributes = &wire.Attributes{Mode: 0o644, MtimeNs: mtimeNs}
		return op
	}
	for _, name := range []string{"edited", "touched", "deleted"} {
		w.apply(at(w.create(w.place(name), name), 1))
	}
	before := w.mark()
	w.apply(at(w.write(w.at("edited"), "bad"), 2))
	w.apply(at(w.on(w.at("touched"), wire.Op_SET_ATTRIBUTES), 2))
	w.remove("deleted")
	w.undo("", before)
	require.Equal(t, w.at("edited").TimeNs, w.at("edited").Attributes.MtimeNs)
	require.EqualValues(t, 1, w.at("touched").Attributes.MtimeNs)
	require.EqualValues(t, 1, w.at("deleted").Attributes.MtimeNs)
	require.Empty(t, w.undo("", before), "a second rewind has nothing to do")
}
