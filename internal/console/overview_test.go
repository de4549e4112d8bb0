package console

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

func TestTheOverviewSaysWhichChangesAreYetToBeCounted(t *testing.T) {
	now := time.Now()
	page := func(recent *wire.ActivityReply) string {
		var text strings.Builder
		require.NoError(t, pages().ExecuteTemplate(&text, "live", summarize(&sample{At: now, Recent: recent, Points: []point{{}}}, now)))
		return text.String()
	}
	require.Contains(t, page(&wire.ActivityReply{SinceNs: now.UnixNano()}), "are unknown: a metadata server started then")
	require.NotContains(t, page(&wire.ActivityReply{}), "a metadata server started then")
}
