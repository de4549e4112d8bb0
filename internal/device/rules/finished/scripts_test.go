package finished

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	inAScript    = "p runs bash, p adopts, "
	falseOpener  = "a runs bash, a forked, a writes, a ends 1"
	shellsOutput = "a runs bash, a writes, ab writes, ab ends 0, a closes"
)

func TestAFailureMarksAFileThatIsNoShorter(t *testing.T) {
	const falseFeeder = "q runs bash, q forked, q feeds, a writes, q drops 1, a ends 0"
	for story, want := range map[string]string{
		inAScript + falseOpener:                                              "",
		inAScript + falseOpener + ", p drops 1":                              stepFailed,
		inAScript + falseFeeder:                                              "",
		inAScript + falseFeeder + ", p drops 1":                              stepFailed,
		inAScript + "q feeds, a writes, q drops 0, a ends 0, p drops 1":      "",
		inAScript + "0 feeds, 0 drops missed, a writes, a ends 0, p drops 1": stepFailed,
		inAScript + "0 feeds, 0 drops missed, a writes, a ends 0, p drops 0": "",
		"q runs bash, q forked, q feeds, a writes, q drops 1, a ends 0":      "",
		"0 feeds, 0 orphaned, 0 drops KILL, a writes, a ends 0":              producerFailed,
		"0 feeds, 0 orphaned, 0 drops 2, a writes, a ends 0":                 "",
		shellsOutput + ", a drops 1":                                         stepFailed,
		shellsOutput + ", a drops 0":                                         "",
		shellsOutput + ", a moves on, a drops 1":                             "",
		"a runs bash, a writes, a closes, a drops 1":                         "",
		"a runs bash, a writes, a writes, a closes, a drops 1":               stepFailed,
		"a writes, ab runs rm, ab ends 1, ac writes, ac ends 0, a ends 0":    stepFailed,
	} {
		leavesWith(t, want, story)
	}
}

func TestAScriptIsFollowedUntilItGoesOn(t *testing.T) {
	for story, script := range map[string]string{inAScript + falseOpener: "p", shellsOutput: "a"} {
		for _, meanwhile := range []string{"cleans up", "logs", "writes", "runs on"} {
			w := play(t, story+", waited 2s")
			require.Equal(t, finished, w.use.Judge(w.save, w.now), story)
			var aftermath Aftermath
			marked := false
			aftermath.Follow(w.use, w.save, w.now, func(string) { marked = true })
			w.use.End()
			switch meanwhile {
			case "logs", "writes":
				aftermath.MovedOn(idOf(script), SignsOf(meanwhile, false))
			case "runs on":
				w.now = w.now.Add(3 * time.Second)
			}
			aftermath.Look(w.now)
			w.act(script, "drops", "1")
			assert.False(t, aftermath.Poll(w.now), story)
			assert.Equal(t, meanwhile == "cleans up" || meanwhile == "logs", marked, "%s, and %s", story, meanwhile)
			assert.Zero(t, w.watching, story)
		}
	}
}

func TestALongLoopOfBuiltinsAtAPromptIsMarked(t *testing.T) {
	for story, want := range map[string]string{"later": loopUnseen, "a starts": "", "later, ab ends 0": ""} {
		for _, atPrompt := range []bool{true, false} {
			w := play(t, "a runs bash, "+strings.Repeat("a writes, ", manyWrites)+story)
			w.statuses[idOf("a")].AtPrompt = atPrompt
			w.act("a", "closes", "")
			assert.Equal(t, atPrompt && want != "", w.use.Misgiving(w.save) == loopUnseen, story)
		}
	}
}
