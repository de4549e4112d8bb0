package folder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

// after says how much of the log an op's author had.
func after(seq int, op *wire.Op) *wire.Op {
	op.SavedAfter = uint64(seq)
	return op
}

func TestADeletionIsDroppedIfItMissedAMoveAbove(t *testing.T) {
	for format, missed := range map[uint32]wire.Outcome_Result{4: wire.Outcome_APPLIED, 5: wire.Outcome_DROPPED} {
		w := newWorld(t)
		w.Format = format
		top, inner, file, empty := w.put("top"), w.put("top/d"), w.put("top/d/f", "0"), w.put("top/empty")
		other, had := w.put("top/other", "1"), len(w.log)
		w.apply(w.move(top, w.place("kept")))
		w.do("dev2", after(had, w.move(top, w.place("renamed"))), wire.Outcome_APPLIED)
		w.do("dev2", after(had, w.on(file, wire.Op_DELETE)), missed)
		w.do("dev2", after(had, w.on(empty, wire.Op_DELETE)), missed)
		w.do("dev2", after(had, w.on(inner, wire.Op_DELETE)), missed)
		w.do("dev2", after(had+1, w.on(other, wire.Op_DELETE)), wire.Outcome_APPLIED)
	}
}

func TestAMoveUndoesADeletionThatCameFirst(t *testing.T) {
	w := newWorld(t)
	d, file, twin, gone := w.put("d"), w.put("d/f", "0"), w.put("twin", "1"), w.put("gone", "2")
	w.remove("gone")
	w.Expire()
	w.now = w.now.Add(365 * day)
	w.Expire()
	w.remove("d/f", "d", "twin")
	w.put("same", "1")
	w.Format = 4
	w.do("dev2", w.move(d, w.place("kept")), wire.Outcome_DROPPED)
	w.Format = 5
	w.do("dev2", w.move(d, w.place("kept")), wire.Outcome_APPLIED)
	w.do("dev2", w.move(file, file.Place), wire.Outcome_APPLIED)
	w.do("dev2", w.move(twin, w.place("same")), wire.Outcome_MERGED)
	w.do("dev2", w.move(gone, w.place("expired")), wire.Outcome_DROPPED)
	require.Equal(t, map[string]string{"kept": "/", "kept/f": "0", "same": "1"}, w.tree())
	w.Expire()
	w.now = w.now.Add(365 * day)
	w.Expire()
	require.Equal(t, set("0", "1"), w.retained())
}

func TestAFileCannotBecomeALink(t *testing.T) {
	w := newWorld(t)
	op := w.on(w.put("f", "0"), wire.Op_WRITE)
	op.Kind, op.Content = wire.Kind_SYMLINK, &wire.Content{LinkTarget: []byte("elsewhere")}
	w.do("dev1", op, wire.Outcome_REFUSED)
}

func TestAnOpWhoseParentHasExpiredUndoesNoMoveOrAttribute(t *testing.T) {
	w := newWorld(t)
	plan, script := w.put("plan", "0"), w.put("script", "1")
	had, tagged := len(w.log), w.on(script, wire.Op_SET_ATTRIBUTES)
	tagged.Attributes = &wire.Attributes{Mode: 0o700, Xattrs: []*wire.Xattr{{Name: []byte("user.tag")}}}
	w.apply(tagged)
	w.apply(w.move(plan, w.place("kept")))
	w.Expire()
	w.now = w.now.Add(365 * day)
	w.Expire()
	w.do("dev2", after(had, w.on(plan, wire.Op_DELETE)), wire.Outcome_DROPPED)
	w.do("dev2", after(had, w.write(script, "2")), wire.Outcome_APPLIED)
	require.True(t, w.at("script").Attributes.EqualVT(tagged.Attributes))
}
