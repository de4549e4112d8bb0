package console

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestARewindThatIsStillBeingPlannedCannotBeMade(t *testing.T) {
	p := &preview{Folder: &wire.Folder{Name: "art"}, planned: make(chan struct{})}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	planned, err := p.isPlanned(ctx)
	require.NoError(t, err)
	require.False(t, planned)
	var page strings.Builder
	require.NoError(t, pages().ExecuteTemplate(&page, "rewind", view{"Preview": p, "Planning": true}))
	require.Contains(t, page.String(), `http-equiv="refresh"`)
	require.NotContains(t, page.String(), `id="apply"`)
	require.NotContains(t, page.String(), "nothing to undo")
}
