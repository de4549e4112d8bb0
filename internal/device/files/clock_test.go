package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/files"
)

func TestWhatArrivesAfterARestartIsNewerThanAnEarlierSaveThoughTheClockWentBack(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		b.write("doc", "first")
		b.wait()
		a.wait()
		time.Sleep(time.Minute)
		a.program().write("doc.tmp", "mine")
		a.stop()

		var err error
		a.fs = a.disk.Boot()
		a.Core, err = files.Open(files.Config{
			Disk: a.fs, Memory: a.disk.Shm(), Remote: a, Processes: editors{&s.editors}, Device: a.name,
			Clock: func() time.Time { return time.Now().Add(-time.Hour) },
		})
		require.NoError(t, err)
		a.connect()
		b.write("doc", "second")
		b.wait()
		a.wait()
		a.program().rename("doc.tmp", "doc")
		a.wait()
		require.Equal(t, "second", a.read("doc"))
	})
}
