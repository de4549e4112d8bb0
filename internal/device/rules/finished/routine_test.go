package finished

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

func (w watch) Routine() (Status, bool) {
	status := *w.status
	status.Busy = true
	return status, w.routine && w.status == w.statuses[idOf("a")] && status.State == Running && !status.Forked && !status.Command.IsShell() && !w.hiding
}

// A verdict may come one look later, and is the same.
func TestEveryStoryEndsAlikeForAProgramInARoutine(t *testing.T) {
	for name, c := range stories {
		if strings.Contains(c.story, "a logs") {
			continue // The next two tests have those.
		}
		t.Run(name, func(t *testing.T) {
			w := play(t, "routine, opens, "+strings.Replace(c.story, "release", "release, release", 1))
			w.use.Judge(w.save, w.now)
			require.Equal(t, c.want, w.judge(c.want))
		})
	}
}

func TestARoutineStillFindsItsLog(t *testing.T) {
	w := play(t, "routine, opens, a logs")
	w.use.Signs = SignsOf("render.err", false)
	w.step([]string{"a", "writes"})
	require.True(t, w.use.takesErrors)
}

func TestARoutinesLogOfErrorsIsWholeWhateverItsName(t *testing.T) {
	const story = "opens, size 200, a logs, a writes, a ends 255"
	require.Equal(t, finished, play(t, story).judge(finished))
	var fault error
	if verdict := play(t, "routine, "+story).judge(finished); verdict != finished {
		fault = fmt.Errorf("a whole log is not sent: %+v", verdict)
	}
	known.Fails(t, "a whole log is not sent", fault)
}

func TestARoutineCostsNoLookButThatAtTheClose(t *testing.T) {
	w := play(t, "routine")
	w.looks = 0
	for _, step := range []string{"opens", "a writes", "a writes", "a closes", "release", "a moves on"} {
		w.step(strings.Fields(step))
	}
	require.Equal(t, finished, w.use.Judge(w.save, w.now.Add(time.Microsecond)))
	require.Zero(t, w.looks)
}
