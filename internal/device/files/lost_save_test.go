package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/timings"
)

// editorBehind has read a's doc, which b has saved since.
func editorBehind(s *servers) (a, b, editor *member) {
	a, b = s.join("a"), s.join("b")
	b.write("doc", "first")
	settle(b, a)
	editor = a.as(newEditor())
	editor.read("doc")
	b.write("doc", "second")
	settle(b, a)
	return a, b, editor
}

func TestAMarkerDoesNotShowBesideASaveThatIsKnownToHaveLost(t *testing.T) {
	for _, after := range []time.Duration{0, timings.Yield / 2, timings.LostRace / 8} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b, editor := editorBehind(s)
			editor.replace("doc", "stale")
			time.Sleep(after)
			b.write("doc", "third")
			b.write("DONE", "saved")
			for began := time.Now(); !a.program().finds("DONE"); time.Sleep(time.Millisecond) {
				require.LessOrEqual(t, time.Since(began), timings.Yield+timings.ShortStep, "the marker is late")
			}
			require.Equal(t, "third", a.program().read("doc"))
			require.Subset(t, contents(requireSame(a, b)), []string{"third", "stale"})
		})
	}
}

func TestALostSaveKeepsItsNameForItsProgramsLastSteps(t *testing.T) {
	for name, c := range map[string]struct {
		isInOffice, isFollowed bool
		kept                   time.Duration
	}{
		"in a quiet folder":     {false, false, timings.LostRace},
		"in a busy one":         {false, true, timings.Yield},
		"in an office document": {true, true, timings.LostRace},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b, editor := editorBehind(s)
				if c.isInOffice {
					editor.write(".~lock.doc#", "a")
				}
				editor.replace("doc", "stale")
				if c.isFollowed {
					b.write("DONE", "saved")
				}
				time.Sleep(c.kept - timings.ShortStep)
				require.Equal(t, "stale", a.program().read("doc"))
				require.False(t, a.program().finds("DONE"))
				time.Sleep(2 * timings.ShortStep)
				require.Equal(t, "second", a.program().read("doc"))
				require.Equal(t, c.isFollowed, a.program().finds("DONE"))
			})
		})
	}
}

func TestAnOfficeSaveThatHasNotLostHoldsUpNoArrival(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b, editor := editorBehind(s)
		editor.read("doc")
		editor.write(".~lock.doc#", "a")
		editor.replace("doc", "third")
		b.write("DONE", "saved")
		time.Sleep(2 * timings.ShortStep)
		require.True(t, a.program().finds("DONE"))
	})
}
