package files_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestALateFailureFollowsItsBytes(t *testing.T) {
	acrossInterruptions(t, func(t *testing.T, s *servers, interrupt func(*member)) {
		a := s.join("a")
		var writers []*member
		for _, name := range []string{"appended", "replaced"} {
			a.program().open(name, overwrite).write(goodWords).closeAndExit(0)
			a.wait()
			writers = append(writers, a.program())
			writers[len(writers)-1].open(name, overwrite).write(halfWords + name).close()
			time.Sleep(3 * time.Second)
		}
		a.program().open("appended", os.O_WRONLY|os.O_APPEND).write("end").closeAndExit(0)
		a.program().open("copy", overwrite).write(halfWords + "replaced").closeAndExit(0)
		filter := a.program()
		filter.read("copy")
		filter.open("derived", overwrite).write("a digest").closeAndExit(0)
		a.program().open("replaced", overwrite).write("whole").closeAndExit(0)
		a.wait()
		interrupt(a)
		require.Zero(t, a.Status().Doubted)
		for _, writer := range writers {
			writer.exitWith(1)
		}
		time.Sleep(5 * time.Minute)
		a.wait()
		require.NotEmpty(t, s.markOn("appended"))
		require.NotEmpty(t, s.markOn("copy"))
		require.NotEmpty(t, s.markOn("derived"))
		require.Empty(t, s.markOn("replaced"))
	})
}
