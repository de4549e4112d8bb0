package process

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"vouch/internal/device/rules/finished"
)

func TestOnlyALongRunOfCallsByOneProgramIsSparedItsLooks(t *testing.T) {
	const image, step = 7, 100 * time.Microsecond
	for name, c := range map[string]struct {
		last   finished.Status
		image  uint64
		pause  time.Duration
		serves bool
	}{
		"it goes on":           {image: image, serves: true},
		"the look is old":      {image: image, pause: routineLasts},
		"it has paused":        {image: image, pause: 2 * routineGap},
		"it has become others": {image: image + 1},
		"it is hidden":         {},
		"it is a fork":         {last: finished.Status{Forked: true}, image: image},
		"it is ending":         {last: finished.ExitedWith(1), image: image},
	} {
		t.Run(name, func(t *testing.T) {
			r, now := routine{}, time.Unix(1, 0)
			r.note(finished.Status{Catches: setOf(unix.SIGINT)}, image, now)
			for range routineCalls {
				require.False(t, r.call(now))
				now = now.Add(step)
				r.note(finished.Status{}, image, now)
			}
			r.note(c.last, c.image, now)
			require.Equal(t, c.serves, r.call(now.Add(c.pause)))
			if c.serves {
				require.Equal(t, setOf(unix.SIGINT), r.status.Catches, "a handler that it sets only now and then")
			}
		})
	}
}
