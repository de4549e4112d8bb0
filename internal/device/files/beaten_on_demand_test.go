package files_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALostEditOfAFileOnDemandStepsAside(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b, first := s.join("a"), s.join("b"), noise(1, 9*megabyte)
			b.write("log", first)
			settle(b, a)
			a.keepOnDemand("log")
			a.disconnect()
			a.connectWithoutUploads()
			a.write("render", noise(2, 6*megabyte))
			a.open("log", os.O_WRONLY|os.O_APPEND).seek(int64(len(first))).write("mine").close()
			time.Sleep(time.Second)
			b.open("log", os.O_WRONLY|os.O_APPEND).seek(int64(len(first))).write("theirs").close()
			b.wait()
			time.Sleep(6 * time.Second)
			if restarts {
				a.kill()
				a.start()
				a.connectWithoutUploads()
			}
			require.Equal(t, briefly(first+"theirs"), briefly(a.read("log")))
			require.Contains(t, brieflyAll(a.tree()), briefly(first+"mine"))
			a.resumeUploads()
			settle(a, b)
			shown := b.tree()
			require.Equal(t, brief(shown), brief(a.tree()))
			delete(shown, "render")
			require.ElementsMatch(t, []string{briefly(first + "theirs"), briefly(first + "mine")}, brieflyAll(shown))
			require.Empty(t, a.quarantined())
			require.NoError(t, a.Audit())
		})
	}
}
