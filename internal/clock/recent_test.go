package clock_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"vouch/internal/clock"
)

func TestOneAtATimeComesToASpansWorth(t *testing.T) {
	now, recent := time.Unix(1e9, 0), clock.Recent{Span: time.Second}
	for range 1000 {
		now = now.Add(10 * time.Millisecond)
		recent.Add(now, 1)
	}
	require.InDelta(t, 100, recent.Sum(now), 1)
}
