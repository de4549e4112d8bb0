package guess

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestWrongPasswordsAreLimitedAndRightOnesAreNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, link := NewPasswords(), &wire.Link{Secret: "a"}
		p.isRight = func(_ *wire.Link, password string) bool { return password == "right" }
		for range 100 {
			require.NoError(t, p.Check("home", link, "right"))
		}
		answered := 0
		guessFrom := func(source int) {
			for errors.Is(p.Check(fmt.Sprint(source), link, "wrong"), ErrWrong) {
				answered++
			}
			require.ErrorIs(t, p.Check(fmt.Sprint(source), link, "right"), ErrTooMany)
		}
		guessFrom(0)
		require.Equal(t, 10, answered)
		for source := range 9 {
			guessFrom(source)
			require.NoError(t, p.Check(fmt.Sprint("newcomer", source), link, "right"))
		}
		for source := range 100 {
			guessFrom(source)
		}
		require.Equal(t, 30, answered)
		require.NoError(t, p.Check("home", link, "right"))
		require.NoError(t, p.Check("0", &wire.Link{Secret: "b"}, "right"))
		time.Sleep(time.Minute)
		require.NoError(t, p.Check("0", link, "right"))
	})
}

func TestUnknownSecretsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := NewSecrets(), time.Now()
		for i := range 299 {
			source := Source(fmt.Sprintf("[2001:db8::%x]:%d", i, i))
			require.NoError(t, s.Try(t.Context(), source, "good", func() error { return nil }))
			require.ErrorIs(t, s.Try(t.Context(), source, "guess", func() error { return io.EOF }), io.EOF)
		}
		require.InDelta(t, 10, time.Since(began).Seconds(), 0.01)
	})
}

func TestOnlyAProxyOnThisMachineNamesAVisitor(t *testing.T) {
	for _, c := range []struct{ peer, forwarded, want string }{
		{"127.0.0.1:1", "192.0.2.1, 192.0.2.2", "192.0.2.2/32"},
		{"[::1]:1", "2001:db8::1", "2001:db8::/64"},
		{"127.0.0.1:1", "192.0.2.1, unknown", "127.0.0.1/32"},
		{"192.0.2.3:1", "192.0.2.1", "192.0.2.3/32"},
	} {
		var source string
		BehindProxy(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { source = Source(r.RemoteAddr) })).
			ServeHTTP(nil, &http.Request{RemoteAddr: c.peer, Header: http.Header{"X-Forwarded-For": {"192.0.2.9", c.forwarded}}})
		require.Equal(t, c.want, source)
	}
}
