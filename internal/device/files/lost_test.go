package files_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/sim/faultdisk"
)

func TestADraftThatFollowedALostSaveMakesNoConflict(t *testing.T) {
	inBubble(t, func(t *testing.T, s *servers) {
		a := s.join("a")
		a.write("doc", "base")
		time.Sleep(time.Minute)
		a.disconnect()
		a.write("doc", "never synced")
		a.remove("doc")
		a.open("doc", overwrite).write("held").sync()
		a.cutPower(faultdisk.LoseEverything)
		a.comeBack()
		require.NoError(t, a.Accept(t.Context(), a.full("doc")))
		require.Equal(t, tree{"doc": "held"}, requireSame(a))
	})
}
