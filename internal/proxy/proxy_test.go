package proxy

import (
	"io"
	"net"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Nothing is dialled here.
func TestWhichProxyIsChosen(t *testing.T) {
	for _, c := range []struct{ variables, address, want string }{
		{"", "gateway:7600", ""},
		{"HTTP_PROXY=127.0.0.1:1", "gateway:7600", ""},
		{"HTTPS_PROXY=http://127.0.0.1:1 ALL_PROXY=127.0.0.1:2", "gateway:7600", "127.0.0.1:1"},
		{"all_proxy=127.0.0.1:2", "gateway:7600", "127.0.0.1:2"},
		{"https_proxy=127.0.0.1:1 no_proxy=other,gateway", "gateway:7600", ""},
		{"https_proxy=127.0.0.1:1", "127.0.0.1:7600", "127.0.0.1:1"},
		{"https_proxy=127.0.0.1:1 NO_PROXY=127.0.0.0/8", "127.0.0.1:7600", ""},
		{"https_proxy=127.0.0.1:1 NO_PROXY=*", "127.0.0.1:7600", ""},
		{"https_proxy=http://ana:a/b@127.0.0.1:1", "gateway:7600", "127.0.0.1:1"},
		{"https_proxy=elsewhere:1", "127.0.0.1:7600", ""},
	} {
		variables := map[string]string{}
		for pair := range strings.FieldsSeq(c.variables) {
			name, value, _ := strings.Cut(pair, "=")
			variables[name] = value
		}
		proxy, err := choose(func(name string) string { return variables[name] }, c.address)
		require.NoError(t, err)
		if require.Equal(t, c.want == "", proxy == nil, c); proxy != nil {
			require.Equal(t, c.want, proxy.Host, c)
		}
	}
}

func proxyNamed(text string) (*url.URL, error) {
	return choose(func(name string) string { return map[string]string{"HTTPS_PROXY": text}[name] }, "gateway:7600")
}

func FuzzAnyPasswordIsReadEscapedOrBare(f *testing.F) {
	for _, password := range []string{"a/b", "12#3", "a?b@c:d", "100%", "é ^", "//x"} {
		f.Add(password)
	}
	f.Fuzz(func(t *testing.T, password string) {
		texts := []string{"http://" + url.UserPassword("ana", password).String()}
		if plain, err := url.PathUnescape(password); err != nil || plain == password {
			texts = append(texts, "http://ana:"+password)
		}
		for _, text := range texts {
			proxy, err := proxyNamed(text + "@127.0.0.1:1/")
			require.NoError(t, err)
			require.Equal(t, &url.URL{Scheme: "http", User: url.UserPassword("ana", password), Host: "127.0.0.1:1", Path: "/"}, proxy)
		}
	})
}

func TestAMalformedProxyIsNamedWithoutItsPassword(t *testing.T) {
	_, err := proxyNamed("http://ana:secret@127.0.0.1:port")
	require.ErrorContains(t, err, "the proxy is not an address")
	require.NotContains(t, err.Error(), "secret")
}

type answering struct {
	net.Conn
	answer io.Reader
}

func (a answering) Read(p []byte) (int, error) { return a.answer.Read(p) }
func (answering) Write(p []byte) (int, error)  { return len(p), nil }

func FuzzOnlyAWholeSuccessOpensATunnel(f *testing.F) {
	f.Add("HTTP/1.1 200 OK\r\nVia: x\r\n\r\n")
	f.Add("HTTP/1.0 407 Who\r\n\r\n")
	f.Fuzz(func(t *testing.T, answer string) {
		if connect(answering{answer: strings.NewReader(answer)}, nil, "gateway:7600") == nil {
			require.Regexp(t, `(?s)^HTTP/[^ \n]* 2.*\n\r?\n`, answer)
		}
	})
}
