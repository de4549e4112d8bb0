package syncer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestTheLastContactIsByTheGatewaysClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var s Syncer
		s.contact.lost()
		require.Zero(t, s.LastContact())
		s.contact.made(&wire.Welcome{TimeNs: int64(time.Hour)})
		time.Sleep(time.Hour)
		require.EqualValues(t, 2*time.Hour, s.LastContact())
		for range 2 {
			s.contact.lost()
			time.Sleep(time.Hour)
			require.EqualValues(t, 2*time.Hour, s.LastContact())
		}
	})
}
