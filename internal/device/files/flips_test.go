package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAnOpThatChangedInMemoryIsMendedAndReported(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.disconnect()
		a.write("cover", "one")
		a.FlipQueuedName("cover", false)
		a.connect()
		a.wait()
		require.Equal(t, []string{"cover=one"}, s.story())
		incidents := a.Incidents()
		require.Len(t, incidents, 1)
		require.Equal(t, "bad memory", incidents[0].Verdict)
		require.Contains(t, a.Status().Problems[0].Message, "Have the memory tested")
	})
}

func TestAnOpThatChangedInMemoryIsMendedThoughLaterWorkAmendsIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.disconnect()
		a.write("cover", "one")
		a.FlipQueuedName("cover", false)
		a.rename("cover", "final")
		time.Sleep(time.Minute)
		a.connect()
		a.wait()
		require.Equal(t, []string{"cover=one", "final=one"}, s.story())
		require.Equal(t, "bad memory", a.Incidents()[0].Verdict)
	})
}

func TestAnOpWithNoGoodCopyStaysAndHoldsUpNoOther(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.disconnect()
		a.write("cover", "one")
		a.write("next", "two")
		a.FlipQueuedName("cover", true)
		a.connect()
		a.wait()
		require.Equal(t, []string{"next=two"}, s.story())
		require.NoError(t, a.Accept("shared/cover"))
		a.wait()
		require.Equal(t, []string{"next=two", "cover=one"}, s.story())
	})
}
