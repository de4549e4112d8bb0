package e2e

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestASignInsCookieFitsABrowserHoweverLongItsReturnAddress(t *testing.T) {
	t.Parallel()
	s := startStudio(t)
	s.RunAdmin("group", "add", "IT").OK()
	s.setProvider("--administrators", "IT")
	request, err := http.NewRequest(http.MethodGet, s.console+"/signin?next=/device?name="+strings.Repeat("long-", 700), nil)
	require.NoError(t, err)
	response, err := loopback.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, http.StatusSeeOther, response.StatusCode)
	require.Len(t, response.Cookies(), 1)
	require.LessOrEqual(t, len(response.Header.Get("Set-Cookie")), 4096)
}
