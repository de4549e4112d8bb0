package console

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestHistoryShowsADoubtAsText(t *testing.T) {
	marked := &wire.Revision{Doubt: &wire.Doubt{Reason: "it is <b>cut", Before: []byte("0123456789abcdef")}}
	var page strings.Builder
	require.NoError(t, pages().ExecuteTemplate(&page, "revisions", revisionTable{Rows: []revisionRow{{Revision: new(wire.Revision)}, {Revision: marked}}}))
	require.Equal(t, 1, strings.Count(page.String(), ">doubted<"))
	require.Contains(t, page.String(), "it is &lt;b&gt;cut")
	require.Contains(t, page.String(), "Restoring <code>303132333435</code>")
}
