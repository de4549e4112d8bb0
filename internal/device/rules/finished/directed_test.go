package finished

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAParentsHeldInputCountsOnlyIfItEndedTheInput(t *testing.T) {
	for story, want := range map[string]bool{
		"p directs, a writes, a closes":                false,
		"p directs, a writes, p disconnects, a closes": true,
	} {
		w := play(t, "p feeds")
		w.statuses[idOf("a")].Parent = idOf("p")
		w.use.NoteHeldInput(idOf("p"))
		for step := range strings.SplitSeq(story, ", ") {
			w.step(strings.Fields(step))
		}
		require.Equal(t, want, w.use.IsMadeFromHeld(w.save), story)
	}
}

func TestAParentThatEndsItsChildsInputMustNotFail(t *testing.T) {
	const fed = "p feeds, p adopts, opens, a writes, "
	const lent = "a runs python3, a feeds, ab forked, ab closes, a closes, "
	for story, want := range map[string]Verdict{
		fed + "a ends 0":                                                                                     undecided,
		fed + "a ends 0, release, p drops 2":                                                                 starved,
		fed + "journaled, a ends 0, release, p drops 2":                                                      finished,
		fed + "a ends 0, release, p drops 0":                                                                 finished,
		fed + "a ends 0, waited 250ms":                                                                       finished,
		fed + "a ends 0, release, p moves, p drops 2":                                                        finished,
		fed + "p runs sshd, a ends 0, release, p drops 255":                                                  finished,
		fed + "p directs, a ends 0, release, p drops 2":                                                      finished,
		fed + "a closes, a moves on":                                                                         finished,
		fed + "synced, a closes":                                                                             finished,
		"p feeds, p adopts, opens, unfed, ab writes, ab ends 0, a closes, release, p drops 1":                starved,
		"p feeds, p adopts, opens, unfed, ab writes, ab ends 0, a closes":                                    undecided,
		"p feeds, a runs tar, a forked, opens, a writes, a ends 0, waited 1s":                                starved,
		"p feeds, p adopts, opens, unfed, p directs, p drops 2, a closes, p disconnects, a writes, a ends 0": starved,
		"p feeds, p runs tar, a runs tar, a forked, opens, a writes, p drops 0, a ends 0":                    finished,

		lent + "ab writes, later, a drops KILL, ab ends 0":                    starved,
		lent + "a drops KILL, unfed, ab writes, ab ends 0":                    starved,
		lent + "unfed, abc writes, abc ends 0, ab ends 0, release, a drops 1": starved,
		lent + "ab writes, ab ends 0, release, a drops 1":                     starved,
		lent + "ab writes, ab ends 0, a closes, a drops 1":                    brokeOff,
		lent + "ab writes, ab ends 0, a closes, a drops KILL":                 finished,
		lent + "ab writes, ab ends 0, synced, a closes, a drops 1":            finished,
		lent + "ab writes, a drops 0, ab ends 0":                              finished,
		lent + "ab logs, ab writes, a drops 1, ab ends 0":                     finished,
		lent + "ab writes, a directs, ab ends 0, a closes, a drops 1":         finished,
		lent + "unfed, ac writes, a drops KILL, ac ends 0":                    finished,
	} {
		w := play(t, story)
		require.Equal(t, want, w.judge(want), story)
		w.use.End()
		require.Zero(t, w.watching, story)
	}
}

func TestAnFsyncByDdIsNoSaveAtOnceIfThatHasReportedAnError(t *testing.T) {
	for story, want := range map[string]bool{
		"said 100, emptied, a writes, said 107, a closes": true,
		"said 100, emptied, a writes, said 140, a closes": false,
		"said 100, emptied, said 140, a closes":           false,
	} {
		w := play(t, "a runs dd, "+story)
		require.Equal(t, want, w.use.Commits(idOf("a")), story)
	}
}
