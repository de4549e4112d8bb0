package finished

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyOneProgramsBurstIsLookedAtSeldom(t *testing.T) {
	looksInASecond := func(gap time.Duration, awaited int) (looks int) {
		var pace Pace
		for now := time.Duration(0); now < time.Second; looks++ {
			pause, _ := pace.Next(awaited, 1+int(now/gap))
			now += pause
		}
		return looks
	}
	require.Less(t, looksInASecond(time.Millisecond, 1), 170)
	require.Greater(t, looksInASecond(time.Millisecond, 3), 990)
	require.Greater(t, looksInASecond(50*time.Millisecond, 1), 990)
}
