package rpc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

func TestStartedCallsAreAnsweredInAnyOrderOrEndWithTheConnection(t *testing.T) {
	trust, listener, mux := rpctest.NewTrust(t), rpctest.Listen(t), &rpc.Mux{}
	held := make(chan func(error), 3)
	sum.HandleLater(mux, func(_ *rpc.Conn, b *wire.Block, reply func(*wire.Block, error)) {
		held <- func(err error) { reply(&wire.Block{Hash: append([]byte{}, b.Data...)}, err) }
	})
	rpctest.Serve(t, listener, trust.Dialer(identity.Gateway, "g").Credentials, mux)
	client := trust.Dialer(identity.Device, "d").Client(listener.Addr().String(), identity.Gateway, nil)
	defer client.Close()
	require.Nil(t, client.Connected())
	conn, err := client.Connect(t.Context())
	require.NoError(t, err)
	require.Same(t, conn, client.Connected())

	type outcome struct {
		name, echo string
		code       rpc.Code
	}
	ended := make(chan outcome, 4)
	begin := func(name string) {
		sum.Start(conn, &wire.Block{Data: []byte(name)}, func(reply *wire.Block, err error) {
			ended <- outcome{name, string(reply.GetHash()), rpc.CodeOf(err)}
		})
	}
	begin("a")
	begin("b")
	begin("c")
	first, second := <-held, <-held
	second(nil)
	require.Equal(t, outcome{"b", "b", rpc.OK}, <-ended)
	require.Positive(t, conn.Received())
	first(rpc.Errorf(rpc.NoSpace, "full"))
	require.Equal(t, outcome{"a", "", rpc.NoSpace}, <-ended)
	conn.Close()
	require.Equal(t, outcome{"c", "", rpc.Unavailable}, <-ended)
	begin("d")
	require.Equal(t, outcome{"d", "", rpc.Unavailable}, <-ended)
	require.Nil(t, client.Connected())
}
