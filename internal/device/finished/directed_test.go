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
