package folder

import (
	"errors"
	"fmt"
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

func TestARewindFindsItsMomentAfterMostClocksHaveJumped(t *testing.T) {
	w := newWorld(t)
	w.put("doc", "first")
	w.put("other", "1") // The search by time then starts at the next entry.
	w.now = w.now.Add(day)
	w.put("during the jump", "1")
	w.now = w.now.Add(-day + time.Minute)
	w.apply(w.write(w.at("doc"), "good"))
	moment := w.now.Add(time.Minute)
	w.now = w.now.Add(time.Hour)
	w.apply(w.write(w.at("doc"), "bad"))
	w.rewind(&wire.RewindRequest{ToTimeNs: moment.UnixNano()})
	var fault error
	if got := w.tree(); got["doc"] != "good" || got["during the jump"] == "" {
		fault = fmt.Errorf("it undid work from before the moment: %v", got)
	}
	known.Fails(t, "before the moment", fault)
}
