package syncer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func TestACallOutlastsAnOverloadButNotTheLackOfALeader(t *testing.T) {
	for name, c := range map[string]struct {
		refusal *rpc.Error
		after   time.Duration
		ends    bool
	}{
		"an overload":                 {&rpc.Error{Code: rpc.Overloaded}, 0, false},
		"no leader":                   {&rpc.Error{Code: rpc.Overloaded, Reason: wire.Leaderless}, 0, true},
		"failures":                    {&rpc.Error{Code: rpc.Unavailable}, 0, true},
		"a failure after a long wait": {&rpc.Error{Code: rpc.Unavailable}, time.Minute, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var p patience
				time.Sleep(c.after)
				ends := p.endsWith(c.refusal)
				for range (time.Minute - c.after) / time.Second {
					time.Sleep(time.Second)
					ends = p.endsWith(c.refusal)
				}
				require.Equal(t, c.ends, ends)
			})
		})
	}
}
