package files_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/timings"
	"vouch/internal/testbed/known"
)

func TestAMarkerDoesNotShowBesideASaveThatIsKnownToHaveLost(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("doc", "first")
		settle(b, a)
		editor := a.as(newEditor())
		editor.read("doc")
		b.write("doc", "second")
		settle(b, a)
		editor.replace("doc", "stale")
		time.Sleep(timings.LostRace / 8)
		require.Len(t, s.story(), 3, "it has become a conflict copy")
		b.write("doc", "third")
		b.write("DONE", "saved")
		time.Sleep(timings.LostRace / 8)
		var fault error
		if a.program().finds("DONE") && a.program().read("doc") != "third" {
			fault = errors.New("the marker shows beside the lost save")
		}
		known.Fails(t, "beside the lost save", fault)
		require.Equal(t, "third", requireSame(a, b)["doc"])
	})
}
