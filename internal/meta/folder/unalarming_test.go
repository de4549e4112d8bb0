package folder

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestFinishingANewEntryIsNoChange(t *testing.T) {
	touch := func(w *world, r *wire.Revision) *wire.Op {
		op := w.on(r, wire.Op_SET_ATTRIBUTES)
		op.Attributes = &wire.Attributes{Mode: r.Attributes.GetMode(), MtimeNs: 77}
		return op
	}
	chmod := func(w *world, r *wire.Revision) *wire.Op {
		op := touch(w, r)
		op.Attributes.Mode = 0o500
		return op
	}
	for name, c := range map[string]struct {
		path, device string
		after        time.Duration
		op           func(*world, *wire.Revision) *wire.Op
		counts       bool
	}{
		"its own new directory's mode":   {"d", "dev1", time.Minute, chmod, false},
		"its own new file's time":        {"f", "dev1", time.Minute, touch, false},
		"a colleague's directory's time": {"d", "dev2", day, touch, false},
		"its own old file's mode":        {"f", "dev1", day, chmod, true},
		"a colleague's new file's time":  {"f", "dev2", time.Minute, touch, true},
		"a colleague's directory's mode": {"d", "dev2", time.Minute, chmod, true},
		"a move":                         {"d", "dev1", time.Minute, func(w *world, r *wire.Revision) *wire.Op { return w.move(r, w.place("e")) }, true},
		"a save":                         {"f", "dev1", time.Minute, func(w *world, r *wire.Revision) *wire.Op { return w.write(r, "2") }, true},
		"a deletion":                     {"f", "dev1", time.Minute, func(w *world, r *wire.Revision) *wire.Op { return w.on(r, wire.Op_DELETE) }, true},
	} {
		w := newWorld(t)
		w.commit("dev1", w.create(w.place("d")), w.create(w.place("f"), "1"))
		w.now = w.now.Add(c.after)
		w.do(c.device, c.op(w, w.at(c.path)), wire.Outcome_APPLIED)
		rest, err := WithoutFinishing(w.View(), &wire.FolderCommit{Folder: testFolder, Revisions: w.log})
		require.NoError(t, err)
		require.Equal(t, c.counts, len(rest.Revisions) == 3, name)
	}
}

func TestReplacingAnUnpackersPlaceholderIsNoChange(t *testing.T) {
	for mode, want := range map[uint32]int{0: 1, 0o644: 2} {
		w := newWorld(t)
		op := w.create(w.place("link"), "")
		op.Content, op.Attributes = &wire.Content{}, &wire.Attributes{Mode: mode}
		w.apply(w.on(w.apply(op), wire.Op_DELETE))
		rest, err := WithoutFinishing(w.View(), &wire.FolderCommit{Folder: testFolder, Revisions: w.log})
		require.NoError(t, err)
		require.Len(t, rest.Revisions, want)
	}
}

func TestAnApprovalIsRememberedThroughALaterStop(t *testing.T) {
	w := brakeWorld(t)
	deletions := w.deletions()
	require.Equal(t, wire.Braked, w.sending(w.now, deletions...))
	w.decide(&wire.BrakeRequest{Verb: wire.BrakeRequest_APPROVE})
	require.Empty(t, w.sending(w.now.Add(-time.Second), deletions...))
	approved := w.now.UnixNano()
	w.now = w.now.Add(time.Minute)
	var more []*wire.Op
	for i := range brakeFiles {
		w.looking("dev1", textLook, w.create(w.place(fmt.Sprint("g", i)), "old"))
		more = append(more, w.on(w.at(fmt.Sprint("g", i)), wire.Op_DELETE))
	}
	require.Equal(t, wire.Braked, w.sending(w.now, more...))
	w.decide(&wire.BrakeRequest{Verb: wire.BrakeRequest_DISCARDED})
	until, err := ApprovedUntil(w.View(), testFolder, "dev2")
	require.NoError(t, err)
	require.InDelta(t, approved, until, float64(time.Second))
}
