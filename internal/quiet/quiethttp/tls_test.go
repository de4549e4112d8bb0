package quiethttp

import (
	"crypto/rand"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

type countingListener struct {
	net.Listener
	writes atomic.Int64
}

type countingConn struct {
	net.Conn
	writes *atomic.Int64
}

func (l *countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return countingConn{conn, &l.writes}, err
}

func (c countingConn) Write(data []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(data)
}

func TestTheRecordsOfALargeWriteLeaveTogether(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	defer certified.Close()
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener, content := &countingListener{Listener: plain}, make([]byte, 1<<20)
	rand.Read(content)
	go func() {
		_ = Serve(t.Context(), WithTLS(listener, certified.TLS), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			for _, part := range [][]byte{content[:9], content[9 : 1<<19], content[1<<19:]} {
				_, _ = w.Write(part)
			}
		}))
	}()
	response, err := certified.Client().Get("https://" + plain.Addr().String())
	require.NoError(t, err)
	defer response.Body.Close()
	got, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, content, got)
	require.Less(t, listener.writes.Load(), int64(10))
}
