package files_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAHeldFileThatIsMovedAwayAndBackMakesNoConflict(t *testing.T) {
	for _, pause := range []time.Duration{0, time.Minute} {
		for _, want := range []string{"good", "half"} {
			inBubble(t, func(t *testing.T, s *servers) {
				a, b := s.join("a"), s.join("b")
				b.write("f", "good")
				settle(b, a)
				writer := a.as(newEditor())
				writer.play("r f;rm f")
				writer.open("f", os.O_RDWR|os.O_CREATE).write("half").die()
				a.wait()
				a.rename("f", "aside")
				time.Sleep(pause)
				a.rename("aside", "f")
				time.Sleep(time.Minute)
				require.Equal(t, tree{"f": "good"}, b.tree())
				if want == "half" {
					require.NoError(t, a.Accept("shared/f"))
				} else {
					require.NoError(t, a.Discard("shared/f"))
				}
				require.Equal(t, tree{"f": want}, requireSame(a, b))
			})
		}
	}
}

func TestAWholePictureIsNoMarkerThoughAJobWithAHeldFileMovesIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, _ := withPicture(s)
		a.write("next", "ok")
		a.wait()
		job := a.program()
		job.tool("dump").open("data", overwrite).write(halfWords).closeAndExit(1)
		a.wait()
		for _, name := range []string{"pic", "next"} { // The kernel has a node while it renames it.
			defer a.open(name, os.O_RDONLY).close()
		}
		a.as(job.process).play("mv pic frame;mv next DONE")
		a.wait()
		require.Empty(t, s.markOn("frame"))
		require.Contains(t, s.markOn("DONE"), "data")
	})
}
