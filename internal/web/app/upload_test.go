package app

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestAnUploadIsAWholeFileAsItIs(t *testing.T) {
	for name, value := range map[string]string{"Content-Range": "bytes 5-9/10", "Content-Encoding": "gzip", "If-Match": `"a"`, "If-None-Match": "*"} {
		r := httptest.NewRequest(http.MethodPut, "/f/shared/a", nil)
		r.Header.Set(name, value)
		require.ErrorContains(t, new(App).upload(t.Context(), nil, r, &person{Login: &wire.Login{}}), name)
	}
}

func FuzzOwnPageStaysOnTheSite(f *testing.F) {
	f.Add("/f/a%20b/../c?d=e")
	f.Add(`https://b//c\d`)
	f.Fuzz(func(t *testing.T, address string) {
		w := httptest.NewRecorder()
		require.NoError(t, goTo(w, httptest.NewRequest(http.MethodGet, "/enter", nil), ownPage(address)))
		require.Regexp(t, `^/($|[^/\\\s])`, w.Header().Get("Location"))
	})
}
