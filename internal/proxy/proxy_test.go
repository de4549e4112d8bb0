package proxy

import (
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
