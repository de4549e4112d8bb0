package identity

import (
	"crypto/x509"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/testbed/known"
)

func TestADeviceThatMissedARemovalDoesNotTrustThatGateway(t *testing.T) {
	authority := newAuthority(t)
	gateway, err := authority.Issue(Gateway, "gone", time.Now())
	require.NoError(t, err)
	trusts := func(lists ...ServerList) bool {
		laptop, err := authority.Issue(Device, "laptop", time.Now())
		require.NoError(t, err)
		for _, list := range lists {
			laptop.ConfirmServers(list, nil)
		}
		return laptop.verifyServer([]*x509.Certificate{gateway.held.Load().current.Leaf}, Gateway) == nil
	}
	before, after := ServerList{Version: 1, Servers: []ListedServer{{Role: Gateway, Name: "gone"}}}, ServerList{Version: 2}
	require.False(t, trusts(before, after))
	var fault error
	if trusts(before) {
		fault = errors.New("the gateway's key alone was enough")
	}
	known.Fails(t, "was enough", fault)
}
