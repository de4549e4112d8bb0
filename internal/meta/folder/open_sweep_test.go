package folder

import (
	"errors"
	"testing"
	"time"

	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

func TestAPausedDeletionIsRestoredOrNamedThoughAColleagueSavedMeanwhile(t *testing.T) {
	w := newWorld(t)
	remove := func(path string) {
		op := w.on(w.at(path), wire.Op_DELETE)
		op.Job = 7
		w.apply(op)
	}
	w.put("d")
	w.put("d/first", "1")
	w.put("d/second", "2")
	w.now = w.now.Add(time.Hour)
	remove("d/first")
	w.now = w.now.Add(time.Minute)
	w.commit("colleague", w.write(w.at("d/second"), "3"))
	w.now = w.now.Add(sweepGap)
	remove("d/second")
	remove("d")
	var fault error
	if left := reasons(w.rewind(&wire.RewindRequest{Path: []byte("d")})); w.tree()["d/first"] == "" && left["d/first"] == "" {
		fault = errors.New("only a part came back, and nothing said so")
	}
	known.Fails(t, "only a part", fault)
}
