package files_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/finished"
)

func TestProgramsAreLookedAtWithTheCoreUnlocked(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		before := a.LateLooks()
		for i := range 3 {
			app, name := a.program(), fmt.Sprint("doc", i)
			fates.Store(app.process, finished.Status{Command: finished.Command{Name: "app", Executable: "app"}})
			app.write(name, "a long text")
			time.Sleep(10 * time.Millisecond)
			require.Equal(t, "a long text", app.read(name))
			app.open(name, os.O_WRONLY|os.O_TRUNC).write("less").close()
			app.write("next", "more again")
			app.rename("next", name)
			app.write("empty", "")
			time.Sleep(10 * time.Millisecond)
			app.remove("empty")
			app.write("last"+name, "text")
		}
		for range 300 { // Each is a process, so those that have ended get forgotten.
			a.read("doc0")
		}
		time.Sleep(time.Second)
		require.Equal(t, before, a.LateLooks())
	})
}
