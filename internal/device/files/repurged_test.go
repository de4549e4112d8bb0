package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARepeatedPurgeSetsAsideOnlyWhatWasSavedSinceTheFirst(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("early", "secret 1")
		a.write("late", "secret 2")
		settle(a)
		a.disconnect()
		a.write("early", "secret 1, edited")
		time.Sleep(time.Minute)
		early, late := a.purgeOf("early"), a.purgeOf("late")
		time.Sleep(time.Minute)
		a.write("late", "new work")
		early.Repeated, late.Repeated = true, true
		s.purge(early)
		s.purge(late)
		a.connect()
		settle(a)
		require.Empty(t, requireSame(a))
		require.EqualValues(t, 1, a.Status().Quarantined)
		require.NoError(t, a.Audit())
	})
}
