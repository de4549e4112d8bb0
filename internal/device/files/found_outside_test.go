package files_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

func TestWhatWasFetchedBeforeItsCommitOutlastsACrash(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		writer, reader, text := s.join("writer"), s.join("reader"), noise(1, 3*wire.BlockSize)
		announce(reader, text)
		require.EqualValues(t, len(text), reader.fetched.Swap(0))
		reader.kill()
		writer.write("film", text)
		writer.wait()
		reader.comeBack()
		require.True(t, text == reader.read("film"))
		var fault error
		if again := reader.fetched.Load(); again > wire.BlockSize {
			fault = fmt.Errorf("%d bytes came again", again)
		}
		known.Fails(t, "came again", fault)
	})
}

func TestALostStoreQuarantinesNoRevisionInADirectoryThatWasOnItsWay(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		m := s.join("a")
		m.mkdir("dir")
		m.write("dir/file", "saved")
		m.wait()
		time.Sleep(time.Minute)
		// As a crash leaves it, between the two renames that move a directory of plain copies.
		require.NoError(t, errors.Join(m.fs.Mkdir("moving", 0o700), m.fs.Rename("files/shared/dir", "moving/0-1")))
		m.loseStore()
		m.comeBack()
		require.Equal(t, "saved", m.read("dir/file"))
		var fault error
		if m.Status().Quarantined > 0 {
			fault = errors.New("a healthy revision is in quarantine")
		}
		known.Fails(t, "in quarantine", fault)
	})
}
