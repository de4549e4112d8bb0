package syncer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/wire"
)

type lagging struct {
	Reporter
	by time.Duration
}

func (l lagging) Lag() *wire.Lag { return &wire.Lag{Files: 1, LongestMs: l.by.Milliseconds()} }

func TestADeviceThatIsItselfTooSlowSaysSo(t *testing.T) {
	s := New(Config{})
	s.reporter = lagging{by: time.Minute}
	require.Empty(t, s.backlog().excuse(), "a large file on a fast link")
	s.SetLimits(0, 64<<10)
	require.Contains(t, s.backlog().excuse(), "is 1m0s behind with others' changes, because its link, or `vouch limit")
	s.reporter = lagging{by: time.Second}
	require.Empty(t, s.backlog().excuse())
	require.Contains(t, backlog{news: time.Minute}.excuse(), "processor")
}
