package files_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/report"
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

func TestASaveByRenameGoesOnWaitingForRoom(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a, b := s.join("a"), s.join("b")
		a.write("cut", "small at first")
		settle(a, b)
		s.defers.Store(&wire.Deferral{Reason: wire.OverQuota})
		a.write("export", "too large")
		time.Sleep(time.Minute)
		a.rename("export", "cut")
		time.Sleep(time.Hour)
		require.Zero(t, a.Status().Quarantined)
		require.Contains(t, a.problemPaths(), "cut")
		require.NotContains(t, a.problemPaths(), "export")
		s.defers.Store(nil)
		require.Equal(t, tree{"cut": "too large"}, requireSame(a, b))
	})
}

func TestAWaitStopsAtOnceIfSavesAreFrozenOrLackRoom(t *testing.T) {
	for _, reason := range []string{wire.Frozen, wire.OverQuota} {
		inBubble(t, func(t *testing.T, s *servers) {
			a := s.join("a")
			wait := func() []report.Problem {
				ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
				defer cancel()
				stopped, err := a.WaitOrStop(ctx)
				require.NoError(t, err)
				return stopped
			}
			s.defers.Store(&wire.Deferral{Reason: reason, Message: "the cause"})
			a.write("work", "kept")
			began, stopped := time.Now(), wait()
			require.Less(t, time.Since(began), 5*time.Second)
			require.Len(t, stopped, 1)
			require.Contains(t, stopped[0].Path, "work")
			require.Contains(t, stopped[0].Message, "the cause")

			time.AfterFunc(500*time.Millisecond, func() { s.defers.Store(nil) }) // A gateway hears a moment after the administrator's command.
			require.Empty(t, wait())
			require.Equal(t, []string{"work=kept"}, s.story())
		})
	}
}

func TestAWaitOutlastsADeletedSaveThatLacksRoom(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		s.defers.Store(&wire.Deferral{Reason: wire.OverQuota})
		a.write("large", "too large")
		time.Sleep(time.Second)
		a.remove("large")
		stopped, err := a.WaitOrStop(t.Context())
		require.NoError(t, err)
		require.Empty(t, stopped)
	})
}
