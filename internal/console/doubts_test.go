package console

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestHistoryShowsADoubtAsText(t *testing.T) {
	marked := &wire.Revision{Doubt: &wire.Doubt{Reason: "it is <b>cut", Before: []byte("0123456789abcdef")}}
	page := httptest.NewRecorder()
	render(page, http.StatusOK, "revisions", revisionTable{Rows: []revisionRow{{Revision: new(wire.Revision)}, {Revision: marked}}})
	require.Equal(t, 1, strings.Count(page.Body.String(), ">doubted<"))
	require.Contains(t, page.Body.String(), "it is &lt;b&gt;cut")
	require.Contains(t, page.Body.String(), "Restoring <code>303132333435</code>")
}
