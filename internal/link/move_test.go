package link

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSlowGreetingsMakeADeviceStayPutUntilAQuickOne(t *testing.T) {
	const quick, slow = 60 * time.Millisecond, 2 * time.Second
	p := pace{quickest: greetTimeout}.after(quick, true)
	require.Equal(t, firstSettle, p.settle())
	for range 20 {
		p = p.after(slow, true).after(slow, false)
	}
	require.Greater(t, p.settle(), time.Minute)
	require.Greater(t, p.patience(), slow, "it can still move in the end")
	require.Equal(t, p, p.after(quick, false), "an attempt that was called off shows nothing")
	require.Equal(t, firstSettle, p.after(quick, true).settle())
}
