package rpc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func TestABusyReaderDoesNotCallItsPeerSilent(t *testing.T) {
	t.Parallel()
	trust, address, conns := accepted(t)
	var mux rpc.Mux
	read, resume := make(chan struct{}, 2), make(chan struct{})
	defer close(resume)
	tick.Handle(&mux, func(*rpc.Conn, *wire.Cursor) { read <- struct{}{}; <-resume })
	dialer := trust.Dialer(identity.Device, "d")
	dialer.KeepAlive = 4 * watchTick
	conn, err := dialer.Dial(t.Context(), address, identity.Gateway, &mux)
	require.NoError(t, err)
	defer conn.Close()
	gateway := <-conns
	require.NoError(t, tick.Send(gateway, nil))
	<-read
	require.NoError(t, tick.Send(gateway, nil))
	time.Sleep(11 * dialer.KeepAlive)
	require.NoError(t, conn.Context().Err())
}
