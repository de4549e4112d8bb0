package quiethttp

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/quiet"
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

// A reader of 10 KB a second needs most of the limit for each write, and far longer for all that is queued.
func TestQueuedRecordsWaitForASlowPeerButNotForAStalledOne(t *testing.T) {
	certified := httptest.NewTLSServer(nil)
	certified.Close()
	const piece, pieces = 256 << 10, 12
	for _, stalls := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			near, far := net.Pipe()
			listener, content, failed := make(oneConnection, 1), make([]byte, piece*pieces+1), make(chan error, 1)
			listener <- far
			rand.Read(content)
			go func() {
				_ = Serve(t.Context(), WithTLS(listener, certified.TLS), http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
					var err error
					for part := range slices.Chunk(content, piece) {
						if _, err = w.Write(part); err != nil {
							break
						}
					}
					failed <- err
				}))
			}()
			peer := tls.Client(near, &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // The simulated clock is before its certificate.
			defer near.Close()
			_, err := io.WriteString(peer, get)
			require.NoError(t, err)
			response, err := http.ReadResponse(bufio.NewReader(peer), nil)
			require.NoError(t, err)
			defer response.Body.Close()
			var read bytes.Buffer
			if stalls {
				time.Sleep(quiet.Limit + time.Second)
			}
			for err == nil {
				_, err = io.CopyN(&read, response.Body, 10_000)
				time.Sleep(time.Second)
			}
			require.Equal(t, stalls, <-failed != nil)
			require.Equal(t, stalls, !errors.Is(err, io.EOF), err)
			require.True(t, bytes.HasPrefix(content, read.Bytes()) && stalls == (read.Len() < len(content)))
		})
	}
}
