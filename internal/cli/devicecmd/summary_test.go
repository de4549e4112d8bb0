package devicecmd

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/report"
)

func TestHundredsOfRepairsDoNotBuryALostSave(t *testing.T) {
	repairs := func(count int) (problems []report.Problem) {
		for i := range count {
			problems = append(problems, report.Problem{Path: fmt.Sprintf("film/shots/%d/a.exr", i), Message: fmt.Sprintf("rot: run `vouch quarantine drop %012x`", 0xabcdef*i)})
		}
		return problems
	}
	lost := report.Problem{Path: "film/shots/7/b.psd", Message: "lost: run `vouch quarantine restore 0123456789ab`"}
	all := repairs(300)
	require.Equal(t, []report.Problem{
		all[0], all[1], all[2], {Path: "film/shots", Message: "and 297 more like that. `vouch status --all` lists them"}, lost,
	}, summarise(append(all, lost)))
	require.Equal(t, repairs(9), summarise(repairs(9)))
	require.Contains(t, summarise(repairs(report.MaxProblems))[examples].Message, "997 or more")
	require.Equal(t, ".", sharedDirectory([]report.Problem{{Path: "film/a"}, {Path: "films/a"}, {}}))
}
