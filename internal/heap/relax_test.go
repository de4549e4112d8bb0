package heap

import (
	"context"
	"runtime"
	"runtime/metrics"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRoomLastsAsLongAsTheBusySpell(t *testing.T) {
	percent := func() uint64 {
		sample := []metrics.Sample{{Name: "/gc/gogc:percent"}}
		metrics.Read(sample)
		return sample[0].Value.Uint64()
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	go relaxWhenBusy(ctx)
	require.Eventually(t, func() bool { return percent() > usualPercent }, time.Minute, time.Millisecond, "a start is busy")
	require.Eventually(t, func() bool { return percent() == usualPercent }, time.Minute, 50*time.Millisecond)
	require.Eventually(t, func() bool { runtime.GC(); return percent() > usualPercent }, time.Minute, time.Millisecond)
	require.Eventually(t, func() bool { return percent() == usualPercent }, time.Minute, 50*time.Millisecond)
	require.Equal(t, usualPercent, percentFor(1<<30, busyRoom))
}
