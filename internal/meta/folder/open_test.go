package folder

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

func TestARewindBringsBackATreeWhoseDeletionPaused(t *testing.T) {
	w := newWorld(t)
	w.put("d")
	w.put("d/first", "1")
	w.put("d/second", "2")
	w.now = w.now.Add(time.Hour)
	w.remove("d/first")
	w.now = w.now.Add(sweepGap + time.Minute)
	w.remove("d/second", "d")
	w.rewind(&wire.RewindRequest{Path: []byte("d")})
	require.Equal(t, "2", w.tree()["d/second"])
	var fault error
	if w.tree()["d/first"] == "" {
		fault = errors.New("only a part came back")
	}
	known.Fails(t, "only a part", fault)
}

func TestRacingMovesThatTogetherGoTooDeepBothStand(t *testing.T) {
	w := newWorld(t)
	chain := func(name string) (top, bottom *wire.Revision) {
		top = w.put(name)
		bottom = top
		for range wire.MaxDepth/3 + 1 {
			bottom = w.apply(w.create(in(bottom.File, "d")))
		}
		return top, bottom
	}
	_, underA := chain("a")
	b, underB := chain("b")
	c, _ := chain("c")
	w.apply(w.move(b, in(underA.File, "b")))
	outcome := w.commit("dev2", w.move(c, in(underB.File, "c")))[0]
	var fault error
	if outcome.Result != wire.Outcome_APPLIED {
		fault = errors.New(outcome.Reason)
	}
	known.Fails(t, "levels deep", fault)
}
