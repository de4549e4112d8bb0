package rpc

import (
	"bytes"
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAShortQueueGivesTheKernelLittleAndLosesNothing(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	reader, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer reader.Close()
	conn, err := ShortQueues(listener, topUpTime).Accept()
	require.NoError(t, err)
	writer, all, written := conn.(*shortConn), bytes.Repeat([]byte("0123456789"), 100_000), 0
	writer.allowed = 0 // A busy machine can lengthen the first round trip.
	for n := 1; n > 0; written += n {
		n = writer.WriteAtOnce(all[written:])
		require.LessOrEqual(t, max(n, unacknowledged(writer)), leastUnacknowledged)
	}
	go func() {
		defer writer.Close()
		_, err := writer.Write(all[written:])
		assert.NoError(t, err)
	}()
	got, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.True(t, bytes.Equal(all, got))
}
