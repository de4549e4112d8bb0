package files_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/upkeep/supply"
)

func TestDamageThatIsMetDuringARebuildIsRepairedAfterIt(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("A")
		a.write("old", "sound")
		a.wait()
		time.Sleep(time.Minute)
		backup, err := a.disk.Snapshot("index")
		require.NoError(t, err)
		a.write("new", "later")
		a.wait()
		a.stop()
		a.flipBit("old", 1)
		require.NoError(t, a.disk.Restore(backup))

		adopting, finish := context.WithCancel(t.Context())
		defer finish()
		a.startWith(slowBodies{a.disk.Boot(), adopting}, a)
		a.connect()
		_, err = a.tryRead("old")
		require.ErrorIs(t, err, supply.ErrRebuilding)
		finish()
		a.wait()
		require.Equal(t, "sound", a.readPlain("files/"+a.full("old")))
	})
}
