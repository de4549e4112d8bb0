package folder

import (
	"errors"
	"testing"

	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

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
