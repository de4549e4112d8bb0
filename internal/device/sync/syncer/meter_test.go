package syncer

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/rules/fetch"
	"vouch/internal/wire"
)

func TestALargeBlockThatAProgramWaitsForPassesTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const others, perSecond = 32, 3 << 20
		var down meter
		var background sync.WaitGroup
		down.setLimit(perSecond)
		for range others {
			background.Go(func() { _ = down.pass(t.Context(), wire.BlockSize, false) })
		}
		began := time.Now()
		require.NoError(t, down.pass(fetch.Awaited(t.Context()), wire.BlockSize, false))
		require.Less(t, time.Since(began), 2*time.Second)
		background.Wait()
		require.InDelta(t, float64((others+1)*wire.BlockSize)/perSecond, time.Since(began).Seconds(), 0.1, "the limit holds")
	})
}
