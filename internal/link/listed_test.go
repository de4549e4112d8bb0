package link

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestOnlyTheAuthorityCanTurnADeviceAgainstAGateway(t *testing.T) {
	trust := rpctest.NewTrust(t)
	device, other := trust.Dialer(identity.Device, "ana").Credentials, trust.Dialer(identity.Gateway, "gateway2").Credentials.Peer()
	alone := &wire.ClusterMap{Version: 9, Servers: []*wire.Server{{Name: "gateway1", Role: string(identity.Gateway)}}}
	signedBy := func(a *identity.Authority, m *wire.ClusterMap) *wire.SignedList {
		list, err := m.MarshalVT()
		require.NoError(t, err)
		return &wire.SignedList{List: list, Signature: a.Attest(wire.ListSubject, list)}
	}
	confirmGateways(device, &wire.Welcome{Listed: alone})
	require.NotNil(t, device.Removal(other), "servers of an earlier release sign nothing")
	both := alone.CloneVT()
	both.Servers = append(both.Servers, &wire.Server{Name: other.Name, Role: string(other.Role), PublicKey: other.Key})
	confirmGateways(device, &wire.Welcome{Signed: signedBy(trust.Authority, both)})
	confirmGateways(device, &wire.Welcome{Listed: alone})
	confirmGateways(device, &wire.Welcome{Listed: alone, Signed: signedBy(rpctest.NewTrust(t).Authority, alone)})
	require.Nil(t, device.Removal(other))
	confirmGateways(device, &wire.Welcome{Signed: signedBy(trust.Authority, alone)})
	require.NotNil(t, device.Removal(other))
}
