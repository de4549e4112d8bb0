package files_test

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoggingAFailureIsNotGoingOnFromAFileThatLooksALittleLikeALog(t *testing.T) {
	const appends = os.O_WRONLY | os.O_CREATE | os.O_APPEND
	for name, flags := range map[string]int{"ledger.csv": appends, "error-codes.csv": overwrite} {
		for _, pause := range []time.Duration{0, time.Second} {
			inBubble(t, func(t *testing.T, s *servers) {
				a := s.join("a")
				job := a.program()
				job.open(name, flags).write(halfWords).close()
				time.Sleep(pause)
				job.open("errors.log", appends).write("failed\n").close()
				job.open("run.log", appends).write("failed\n").closeAndExit(1)
				a.wait()
				require.Equal(t, 1, a.Status().Held+a.Status().Doubted, "%s, after %v", name, pause)
			})
		}
	}
}
