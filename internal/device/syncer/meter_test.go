package syncer

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/device/fetch"
	"vouch/internal/testbed/known"
	"vouch/internal/wire"
)

func TestALargeBlockThatAProgramWaitsForPassesTheOthers(t *testing.T) {
	var fault error
	synctest.Test(t, func(t *testing.T) {
		var down meter
		down.setLimit(3 << 20)
		for range 32 {
			go func() { _ = down.pass(t.Context(), wire.BlockSize, false) }()
		}
		began := time.Now()
		require.NoError(t, down.pass(fetch.Awaited(t.Context()), wire.BlockSize, false))
		if took := time.Since(began); took > 10*time.Second {
			fault = fmt.Errorf("it shared the link with them for %v", took)
		}
	})
	known.Fails(t, "shared the link", fault)
}
