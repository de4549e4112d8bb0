package desktop_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/desktop"
	"vouch/internal/device/rules/report"
)

func held(count int) (all []report.Problem) {
	for i := range count {
		all = append(all, report.Problem{Kind: report.Held, Path: fmt.Sprint("shared/", i)})
	}
	return all
}

func TestAThousandFilesMakeOneNotice(t *testing.T) {
	var board desktop.Board
	notices := board.Update(held(1000), time.Time{})
	require.Len(t, notices, 1)
	require.Equal(t, "1,000 files are held on this device", notices[0].Summary())
	require.Equal(t, "shared/0\nshared/1\nshared/2\nand 997 more", notices[0].Body(true))
	require.Len(t, slices.Concat(notices[0].Buttons()[0].Commands("/m", notices[0].Problems)...), 1000+10)
	require.Empty(t, board.Update(held(1000), time.Time{}))
}

func TestANoticeFollowsItsFilesUntilItIsDismissed(t *testing.T) {
	var board desktop.Board
	now := time.Unix(1, 0)
	shown := func(count int) (sizes []int) {
		for _, notice := range board.Update(held(count), now) {
			sizes = append(sizes, len(notice.Problems))
		}
		return sizes
	}
	for _, count := range []int{2, 3, 1, 0, 2} {
		require.Equal(t, []int{count}, shown(count))
	}
	board.Closed(report.Held, now)
	require.Empty(t, shown(3), "a job that goes on failing")
	now = now.Add(time.Minute)
	require.Equal(t, []int{3}, shown(3))

	board.Closed(report.Held, now)
	now = now.Add(time.Hour)
	require.Empty(t, shown(2), "nothing is new")
	require.Equal(t, []int{3}, shown(3))
	board.Closed(report.Held, now)
	require.Empty(t, shown(0))
	require.Equal(t, []int{1}, shown(1), "all had been settled")
}

func TestAButtonSettlesOnlyWhatWasShownAndStillStands(t *testing.T) {
	var board desktop.Board
	board.Update(held(3), time.Time{})
	now := held(4)[1:]
	now[0].Message = "held anew, for another reason"
	require.Equal(t, now[1:2], board.Pressed(report.Held, now))
}

func TestASaveWithNothingBeforeItCannotBeUndone(t *testing.T) {
	notice := desktop.Notice{Kind: report.Doubted, Problems: []report.Problem{{Path: "shared/new"}}}
	require.Len(t, notice.Buttons(), 1)
	notice.Problems = append(notice.Problems, report.Problem{Path: "shared/old", Before: "ab12"})
	require.Equal(t, [][]string{{"restore", "--revision", "ab12", "/m/shared/old"}}, notice.Buttons()[1].Commands("/m", notice.Problems))
}

func TestANoticeKeepsItsCommandsUnlessButtonsStandForThem(t *testing.T) {
	problems := held(1)
	problems[0].Message = "It waits. Run `vouch accept`"
	require.NotContains(t, desktop.Notice{Kind: report.Held, Problems: problems}.Body(true), "vouch accept")
	require.Contains(t, desktop.Notice{Kind: report.Held, Problems: problems}.Body(false), "vouch accept")
}
