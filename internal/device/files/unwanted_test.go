package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestADeletedSaveStopsWaitingForRoom(t *testing.T) {
	for _, synced := range []bool{false, true} {
		inBubble(t, func(t *testing.T, s *servers) {
			a, b := s.join("a"), s.join("b")
			if synced {
				a.write("large", "small at first")
				settle(a, b)
			}
			s.defers.Store(&wire.Deferral{Reason: wire.OverQuota})
			for _, save := range [][2]string{{"large", "too large"}, {"large", "larger still"}, {"note", "fits"}} {
				a.write(save[0], save[1])
				time.Sleep(time.Second)
			}
			time.Sleep(time.Hour)
			require.Zero(t, a.Status().Quarantined, "it is still wanted")
			a.remove("large")
			time.Sleep(2 * time.Minute)
			require.Equal(t, 2, a.Status().Quarantined)
			s.defers.Store(nil)
			require.Equal(t, tree{"note": "fits"}, requireSame(a, b))
			require.NotContains(t, s.story(), "large=too large")
			require.Zero(t, a.Status().Pending)
			requireKept(a, tree{"first": "too large", "second": "larger still"})
		})
	}
}
