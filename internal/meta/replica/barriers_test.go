package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestABarrierPassesOnlyWithAnEntryOfItsOwnLeadership(t *testing.T) {
	riding := func() *barriers {
		b := &barriers{term: 2, queued: []*request{{}}}
		b.ride(7)
		require.False(t, b.ask(), "it needs no message")
		return b
	}
	b := riding()
	b.keepTo(2, true)
	require.Empty(t, b.passed(6))
	require.Len(t, b.passed(7), 1)

	for why, end := range map[string]func(*barriers){
		"deposed":       func(b *barriers) { b.keepTo(2, false) },
		"elected again": func(b *barriers) { b.keepTo(4, true) },
		"too slow":      (*barriers).dismount,
	} {
		b := riding()
		end(b)
		require.Empty(t, b.passed(7), why)
		require.True(t, b.ask(), why)
		b.confirm(b.round-1, 5)
		require.Empty(t, b.passed(7), why)
		b.confirm(b.round, 5)
		require.Len(t, b.passed(7), 1, why)
	}
}
