package awaited

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAWaitEndsWithTheArrivalOrThePatience(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Set[string]
		began := time.Now()
		waited := func(key string) time.Duration { s.Wait(t.Context(), key); return time.Since(began) }
		s.Expect("comes", 3*time.Second)
		s.Expect("lost", 2*time.Second)
		s.Expect("lost", time.Hour)
		time.AfterFunc(time.Second, func() { s.End("comes") })
		require.Zero(t, waited("unknown"))
		require.Equal(t, time.Second, waited("comes"))
		s.Expect("comes", 5*time.Second)
		require.Equal(t, 2*time.Second, waited("lost"))
		require.Equal(t, 6*time.Second, waited("comes"), "the first patience is not the second's")
	})
}
