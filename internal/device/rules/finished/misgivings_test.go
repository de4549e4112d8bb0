package finished

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func init() {
	ends["unwatched"] = Status{State: Unknown, Missed: true, Unwatched: true}
	ends["missed"], ends["codeless"] = Status{State: Unknown, Missed: true}, Status{State: Exited, Missed: true, Provisional: true}
	ends["beside1"], ends["beside18"] = Status{State: Exited, Code: 1, Overlapped: true}, Status{State: Exited, Code: 18, Overlapped: true}
}

// In these stories, the program 0 is Presumed.
func TestWhatMarksASave(t *testing.T) {
	for story, want := range map[string]string{
		"size 1, a writes, a closes, a drops 0":                                     "",
		"a writes, a closes, a drops missed":                                        endMissed,
		"a writes, a ends codeless, a drops missed":                                 endMissed,
		"a writes, a ends codeless, a drops 0":                                      "",
		"synced, a writes, a closes, a drops missed":                                "",
		"a writes, a closes, a moves on, a drops missed":                            "",
		"named a.log, a writes, a closes, a drops missed":                           "",
		"size 1, 0 feeds, 0 drops unknown, a writes, a ends 0":                      "",
		"size 1, 0 feeds, 0 drops missed, a writes, a ends 0":                       producerMissed,
		"0 feeds, 0 drops missed, a writes, a ends 0":                               "",
		"size 1, 0 feeds, 0 drops 1, a writes, a ends 0":                            producerFailed,
		"size 1, 0 feeds, 0 drops beside1, a writes, a ends 0":                      producerFailed,
		"0 feeds, 0 drops 1, a writes, a ends 0":                                    "",
		"0 feeds, 0 drops beside18, a writes, a ends 0":                             producerFailed,
		"size 1, p feeds, a writes, p drops missed, a ends 0":                       producerMissed,
		"size 1, p runs make, p feeds, a writes, p drops 2, a ends 0":               stepFailed,
		"size 1, p runs make, p merges, p feeds, a writes, p drops 2, a ends 0":     "",
		"p runs make, p feeds, a writes, p drops 2, a ends 0":                       stepFailed,
		"size 1, p runs grep, p feeds, a writes, p drops 1, a ends 0":               "",
		"size 1, p runs bash, p forked, p feeds, a writes, p drops 1, a ends 0":     stepFailed,
		"size 1, a runs flake8, a writes, a ends 1":                                 "",
		"size 1, p feeds, p drops 2, ab writes, ab ends 0, a closes, a drops 0":     stepFailed,
		"size 1, ab writes, ab ends 1, ac writes, ac ends 0, a ends 0":              stepFailed,
		"size 1, ab writes, ab closes, ab drops 1, ac writes, ac ends 0, a ends 0":  stepFailed,
		"ab writes, ab ends 1, ac writes, ac ends 0, a ends 0":                      stepFailed,
		"size 1, a writes, ab runs test, ab ends 1, ac writes, ac ends 0, a ends 0": "",
	} {
		leavesWith(t, want, story)
	}
}

func TestAnEndThatWasMissedMarksAFileThatShrank(t *testing.T) {
	const presumes = "0 feeds, 0 drops unknown, "
	for story, want := range map[string]string{
		"size 1, " + presumes + "ap runs perl, ap feeds, ap drops missed, ab writes, ab ends 0, a writes, a ends 0":        producerMissed,
		"size 1, " + presumes + "p feeds, a writes, p drops missed, a ends 0":                                              producerMissed,
		"size 1, " + presumes + "p feeds, p drops unwatched, a writes, a ends 0":                                           "",
		"size 1, p feeds, p drops unwatched, a writes, a ends 0":                                                           producerMissed,
		"size 1, 0 feeds, 0 drops missed, ab writes, ab ends 0, 0 starts, 0 drops unknown, ac writes, ac ends 0, a ends 0": producerMissed,
		"size 1, ab writes, ab closes, ab drops missed, ac writes, ac ends 0, a ends 0":                                    producerMissed,
		"size 1, ab writes, ab closes, ab drops 0, ac writes, ac ends 0, a ends 0":                                         "",
		"ab writes, ab closes, ab drops missed, ac writes, ac ends 0, a ends 0":                                            "",
	} {
		leavesWith(t, want, story)
	}
}

func TestWhatAProducerThatWasNeverSeenHolds(t *testing.T) {
	for story, want := range map[string]Verdict{
		"size 1, 0 feeds, 0 drops KILL, a writes, a ends 0":                 starved,
		"size 1, 0 feeds, 0 drops beside18, a writes, a ends 0":             starved,
		"size 1, named a.log, 0 feeds, 0 drops KILL, a writes, a ends 0":    finished,
		"size 1, 0 feeds, 0 drops unknown, a writes, a ends 0":              undecided,
		"size 1, 0 feeds, 0 drops unknown, a writes, a ends 0, waited 50ms": finished,
		"0 feeds, 0 drops unknown, a writes, a ends 0":                      finished,
	} {
		w := play(t, story)
		assert.Equal(t, want, w.use.Judge(w.save, w.now), story)
	}
}

func TestAParentThatLacksAProcessorIsAwaited(t *testing.T) {
	const fed = "p adopts, p feeds, a writes, a ends 0, p busy, waited 1s"
	for story, want := range map[string]Verdict{fed: undecided, fed + ", p computes": finished} {
		w := play(t, story)
		assert.Equal(t, want, w.use.Judge(w.save, w.now), story)
	}
}

func TestWhatMarksASaveLate(t *testing.T) {
	for story, want := range map[string]bool{
		"a writes, a closes; a drops 0":                           false,
		"a writes, a closes; a drops 1":                           true,
		"a writes, a closes; a drops KILL":                        false,
		"synced, a writes, a closes; a drops 1":                   false,
		"a runs ruff, a writes, a closes; a drops 1":              false,
		"size 1, a runs bash, a writes, a closes; a drops 143":    false,
		"a catches INT, a writes, a closes; a drops INT":          false,
		"a catches INT, a writes, a closes, a calls; a drops INT": true,
		"size 1, a catches INT, a writes, a closes; a drops INT":  true,
		"a writes, a closes; a drops missed":                      true,
		"p adopts, p feeds, a writes, a ends 0; p drops 2":        true,
	} {
		before, after, _ := strings.Cut(story, "; ")
		w := play(t, before+", waited 2s, release, later")
		require.Equal(t, finished, w.use.Judge(w.save, w.now), story)
		var aftermath Aftermath
		marked := false
		aftermath.Follow(w.use, w.save, w.now, func(string) { marked = true })
		w.use.End()
		aftermath.Look(w.now)
		w.step(strings.Fields(after))
		assert.False(t, aftermath.Poll(w.now.Add(time.Second)), story)
		assert.Equal(t, want, marked, story)
		assert.Zero(t, w.watching, story)
	}
}

func leavesWith(t *testing.T, misgiving, story string) {
	t.Helper()
	w := play(t, story+", waited 2s")
	assert.Equal(t, finished, w.use.Judge(w.save, w.now), story)
	assert.Equal(t, misgiving, w.use.Misgiving(w.save), story)
}
