package link

import (
	"testing"
	"testing/synctest"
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

func TestOnlyGreetingsThatStayEvenlySlowAreTheLinksOwnPace(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		pause     time.Duration
		greetings []time.Duration
		eager     bool
	}{
		"far":              {20 * time.Second, []time.Duration{1800 * ms, 1900 * ms, 1850 * ms, 1800 * ms, 2000 * ms}, true},
		"far, after a lag": {20 * time.Second, []time.Duration{900 * ms, 1900 * ms, 1850 * ms, 1800 * ms, 2000 * ms}, true},
		"a short jam":      {5 * time.Second, []time.Duration{1800 * ms, 1900 * ms, 1850 * ms, 1800 * ms, 2000 * ms}, false},
		"a long jam":       {20 * time.Second, []time.Duration{900 * ms, 4000 * ms, 2500 * ms, 1200 * ms, 6000 * ms}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				client := New(Config{})
				client.timeGreeting(5*ms, true)
				time.Sleep(time.Hour)
				for _, greeting := range c.greetings {
					client.timeGreeting(greeting, true)
					time.Sleep(c.pause)
				}
				require.Equal(t, c.eager, client.currentPace().urges(reason{}, true))
				require.Equal(t, c.eager, client.currentPace().settle() == firstSettle)
			})
		})
	}
}
