package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAWipeEndsThoughAnUnsentSaveWasDeleted(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("draft", "first")
		a.wait()
		a.disconnect()
		a.write("draft", "second")
		time.Sleep(time.Minute)
		a.remove("draft")
		time.Sleep(time.Minute)
		report := a.obeyWipe(&wire.Wipe{}, true)
		require.Empty(t, report.Failure)
		require.Equal(t, [][]byte{[]byte("shared/draft")}, report.Paths)
	})
}
