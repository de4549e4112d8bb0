package desktop_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/desktop"
	"vouch/internal/device/rules/report"
)

func TestAButtonNamesItsFileAsItWasFirstShown(t *testing.T) {
	var board desktop.Board
	first, later := held(1), held(2)
	first[0].Tag, later[0].Tag, later[1].Tag = "a1", "a2", "b1"
	board.Update(first, time.Time{})
	require.Empty(t, board.Update(later[:1], time.Time{}), "a file that keeps changing does not nag")
	publish := board.Update(later, time.Time{})[0].Buttons()[0]
	require.Equal(t, [][]string{{"accept", "/m/shared/0", "/m/shared/1", "--if=a1,b1"}}, publish.Commands("/m", board.Pressed(report.Held, later)))
	board.Closed(report.Held, time.Time{})
	board.Answered(report.Held)
	require.Equal(t, later[:1], board.Update(later[:1], time.Unix(1, 0))[0].Problems)
}
