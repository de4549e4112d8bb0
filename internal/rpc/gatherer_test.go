package rpc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/wire"
)

func TestHeldFramesLeaveTogetherOnFlush(t *testing.T) {
	f := start(t)
	conn, err := f.client(t, f.Dialer(identity.Device, "d"), nil).Connect(t.Context())
	require.NoError(t, err)
	var gatherer rpc.Gatherer
	gatherer.Hold(conn)
	gatherer.Flush() // With nothing sent, it only lets go.

	gatherer.Hold(conn)
	replies, queued := make(chan error, 3), 0
	for range cap(replies) {
		echo.Start(conn, &wire.Block{Data: []byte("x")}, func(_ *wire.Block, err error) { replies <- err })
		require.Greater(t, conn.Backlog(), queued)
		queued = conn.Backlog()
	}
	gatherer.Flush()
	for range cap(replies) {
		require.NoError(t, <-replies)
	}
}
