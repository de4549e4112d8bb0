package syncer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestADeviceThatHardlyGetsATurnSaysSoWithNoNewsAndNoLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, turn := New(Config{}), hopelessTurn/2
		s.hunger.turn = func() time.Duration { return turn }
		require.Empty(t, s.Excuse(), "it is only offline")

		link := s.link
		s.link, turn = nil, 3*time.Second
		require.Equal(t, "this device shows others' changes late, because it gets too little processor time for its folders: each step of its work waits 3s", s.Excuse())

		s.link, turn = link, 0
		for range longestRecovery / time.Second {
			time.Sleep(time.Second)
			require.Contains(t, s.Excuse(), "may still be behind", "it has yet to connect again")
		}
		time.Sleep(promptly + time.Second)
		require.Empty(t, s.Excuse(), "by now something else keeps it offline")
	})
}

func TestHungerIsForgottenOnceTheDeviceHasKeptUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var h hunger
		require.False(t, h.lingers(true))
		h.note()
		for _, isBehind := range []bool{true, true, true, false} {
			time.Sleep(promptly - time.Second)
			require.True(t, h.lingers(isBehind))
		}
		time.Sleep(2 * time.Second)
		require.False(t, h.lingers(true), "a new delay needs a new cause")
	})
}
