package rpc_test

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/identity"
	"vouch/internal/rpc"
	"vouch/internal/rpc/rpctest"
	"vouch/internal/wire"
)

// clientHello returns the first thing that a device sends.
func clientHello(t testing.TB, trust rpctest.Trust) []byte {
	near, far := net.Pipe()
	defer far.Close()
	config := trust.Dialer(identity.Device, "d").Credentials.ClientTLS(identity.Gateway)
	config.NextProtos = []string{rpc.Protocol}
	go func() { _ = tls.Client(near, config).Handshake() }()
	hello := make([]byte, 16<<10)
	n, err := far.Read(hello)
	require.NoError(t, err)
	return hello[:n]
}

func sayHello(t testing.TB, address net.Addr, hello []byte) *net.TCPConn {
	conn, err := net.DialTCP("tcp", nil, address.(*net.TCPAddr))
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	_, err = conn.Write(hello)
	require.NoError(t, err)
	return conn
}

const handshakeRecord = 22

func TestAPeerThatHasGivenUpCostsNoKeyExchange(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("the kernel is not asked")
	}
	trust, listener := rpctest.NewTrust(t), rpctest.Listen(t)
	conn := sayHello(t, listener.Addr(), clientHello(t, trust))
	require.NoError(t, conn.CloseWrite())
	time.Sleep(100 * time.Millisecond)
	rpctest.Serve(t, listener, trust.Dialer(identity.Gateway, "g").Credentials, nil)
	answer, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Less(t, len(answer), 10, "more than an alert")
}

func TestStalledAndBrokenHandshakesHoldUpNoOther(t *testing.T) {
	trust, listener := rpctest.NewTrust(t), rpctest.Listen(t)
	rpctest.Serve(t, listener, trust.Dialer(identity.Gateway, "g").Credentials, nil)
	hello := clientHello(t, trust)
	for range runtime.GOMAXPROCS(0) {
		sayHello(t, listener.Addr(), hello[:len(hello)/2])
		_, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{MaxVersion: tls.VersionTLS12})
		require.Error(t, err)
		var first [1]byte
		_, err = sayHello(t, listener.Addr(), hello).Read(first[:])
		require.NoError(t, err)
		require.EqualValues(t, handshakeRecord, first[0])
	}
}

// BenchmarkCallAmongHandshakes gives the slowest call on an open connection while a crowd arrives.
func BenchmarkCallAmongHandshakes(b *testing.B) {
	const crowd = 3000
	var mux rpc.Mux
	echo.Handle(&mux, func(_ context.Context, _ *rpc.Conn, block *wire.Block) (*wire.Block, error) { return block, nil })
	trust, usual, crowded := rpctest.NewTrust(b), rpctest.Listen(b), rpctest.Listen(b)
	gateway := trust.Dialer(identity.Gateway, "g").Credentials
	rpctest.Serve(b, usual, gateway, &mux)
	conn, err := trust.Dialer(identity.Device, "d").Dial(b.Context(), usual.Addr().String(), identity.Gateway, nil)
	require.NoError(b, err)
	defer conn.Close()
	hello := clientHello(b, trust)
	var arriving []net.Conn
	for range crowd {
		arriving = append(arriving, sayHello(b, crowded.Addr(), hello))
	}
	answered, began := make(chan time.Duration, 1), time.Now()
	rpctest.Serve(b, crowded, gateway, &mux)
	go func() {
		for _, c := range arriving {
			_, _ = c.Read(make([]byte, 1))
		}
		answered <- time.Since(began)
	}()
	var slowest time.Duration
	for len(answered) == 0 {
		due := time.Now().Add(time.Millisecond)
		time.Sleep(time.Millisecond)
		_, err := echo.Do(b.Context(), conn, nil)
		require.NoError(b, err)
		slowest = max(slowest, time.Since(due))
	}
	b.ReportMetric(slowest.Seconds()*1e3, "slowest-call-ms")
	b.ReportMetric((<-answered).Seconds()*1e3, "crowd-ms")
}
