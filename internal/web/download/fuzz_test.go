package download

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func FuzzARangeHasTheBytesThatItNames(f *testing.F) {
	f.Add("bytes=2-5")
	f.Add("Bytes=-0, 3-99999999999999999999")
	f.Fuzz(func(t *testing.T, header string) {
		const content = "0123456789"
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, "/", nil)
		r.Header.Set("Range", tidyRange(r.Method, header, uint64(len(content))))
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader(content))
		first, last := 0, len(content)-1
		if _, err := fmt.Sscanf(w.Header().Get("Content-Range"), "bytes %d-%d/10", &first, &last); err == nil || w.Code == http.StatusOK {
			require.Equal(t, content[first:last+1], w.Body.String())
		}
	})
}
